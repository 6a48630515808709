package service_test

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
)

// labelling gives a client of an outpost, once that has left the format in which it starts.
func labelling(t *testing.T, n *rig.Network, home entry.Outpost) *client.Client {
	c := n.Client(home, 0, client.Config{})
	labtest.Await(t, "a cursor with a label", func() bool {
		page := rig.Must(c.GetAccountFeed(rig.Context(t), &api.AccountFeedRequest{Account: "earth-1:1"}))(t)
		return rig.Must(base64.RawURLEncoding.DecodeString(page.Cursor))(t)[0] == 'n'
	})
	return c
}

func wantMalformed(t *testing.T, err error, words string) {
	t.Helper()
	if client.Reason(err) != api.ReasonMalformed || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want it malformed, with %q", err, words)
	}
}

func amounts(entries []*api.Entry) string {
	var all []int64
	for _, e := range entries {
		all = append(all, e.AmountMinor)
	}
	return fmt.Sprint(all)
}

// threePayments has earth-1:1 pay 1, 2 and 3 to earth-1:2, and gives their final entries.
func threePayments(t *testing.T, c *client.Client) (paid []*api.Entry) {
	var ids []string
	for amount := range int64(3) {
		ids = append(ids, rig.Must(c.Pay(rig.Context(t), &api.Payment{Key: fmt.Sprint(amount), From: "earth-1:1", To: "earth-1:2", AmountMinor: amount + 1}))(t).Id)
	}
	for _, id := range ids {
		paid = append(paid, rig.Must(c.GetPayment(rig.Context(t), &api.GetPaymentRequest{Id: id, WaitFor: api.StateFinal}))(t).Entry)
	}
	return paid
}

func TestCursorsNameTheirReads(t *testing.T) {
	t.Parallel()
	options := rig.Options{Outposts: 2, Replicas: 1, Node: rig.Real}
	n, ctx := rig.Start(t, options), rig.Context(t)
	home, far, foreign := labelling(t, n, 0), labelling(t, n, 1), labelling(t, rig.Start(t, options), 0)
	paid := threePayments(t, home)
	since := api.AtPosition(paid[1].Position)
	page := rig.Must(home.GetStatement(ctx, &api.GetStatementRequest{Account: "earth-1:2", Since: since, Limit: 1}))(t).NextPage
	cursor := rig.Must(home.GetAccountFeed(ctx, &api.AccountFeedRequest{Account: "earth-1:2", Since: since, Limit: 1}))(t).Cursor
	statement := func(c *client.Client, in *api.GetStatementRequest) (string, error) {
		out, err := c.GetStatement(ctx, in)
		return amounts(out.GetEntries()), err
	}
	feed := func(c *client.Client, account, cursor string) (string, error) {
		out, err := c.GetAccountFeed(ctx, &api.AccountFeedRequest{Account: account, Cursor: cursor, Wait: wait})
		return amounts(out.GetEntries()), err
	}
	refused := func(_ string, err error) func(string) {
		return func(words string) { t.Helper(); wantMalformed(t, err, words) }
	}

	equal(t, "a page with its period", rig.Must(statement(home, &api.GetStatementRequest{Account: "earth-1:2", Page: page, Since: since}))(t), "[2]")
	equal(t, "a page alone", rig.Must(statement(home, &api.GetStatementRequest{Account: "earth-1:2", Page: page}))(t), "[2]")
	refused(statement(home, &api.GetStatementRequest{Account: "earth-1:1", Page: page}))("another account")
	refused(statement(far, &api.GetStatementRequest{Account: "earth-1:2", Page: page}))("another outpost")
	refused(statement(foreign, &api.GetStatementRequest{Account: "earth-1:2", Page: page}))("another network")
	refused(statement(home, &api.GetStatementRequest{Account: "earth-1:2", Page: page, Since: api.AtPosition(1)}))("another period")
	refused(statement(home, &api.GetStatementRequest{Account: "earth-1:2", Page: page, Until: since}))("another period")
	refused(statement(home, &api.GetStatementRequest{Account: "earth-1:2", Page: cursor}))("another kind of call")

	equal(t, "a feed", rig.Must(feed(home, "earth-1:2", cursor))(t), "[3]")
	equal(t, "a feed at another outpost", rig.Must(feed(far, "earth-1:2", cursor))(t), "[3]")
	refused(feed(home, "earth-1:1", cursor))("another account")
	refused(feed(foreign, "earth-1:2", cursor))("another network")
	for cut := 1; cut < len(cursor); cut++ {
		refused(feed(home, "earth-1:2", cursor[:cut]))("invalid cursor")
	}

	// As format 2 wrote them, just after the first payment and just before the second.
	offered := func(_ string, err error) string {
		t.Helper()
		refused("", err)("doesn't say which account")
		return regexp.MustCompile(`use (\S+) in its place`).FindStringSubmatch(err.Error())[1]
	}
	old := rig.Must(home.GetAccountFeed(ctx, &api.AccountFeedRequest{Account: "earth-1:2", Cursor: offered(feed(home, "earth-1:2", "ZgsKCwoA")), Limit: 1}))(t)
	equal(t, "a feed from a cursor with no label", amounts(old.Entries)+rig.Must(feed(home, "earth-1:2", old.Cursor))(t), "[2][3]")
	refused(feed(home, "earth-1:1", old.Cursor))("another account")
	page = offered(statement(home, &api.GetStatementRequest{Account: "earth-1:2", Page: "cwsK__________9_AA"}))
	equal(t, "a page with no label", rig.Must(statement(home, &api.GetStatementRequest{Account: "earth-1:2", Page: page}))(t), "[1 100000]")
}

func TestASearchsPagesNameItsTerms(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	operator, batch := labelling(t, n, 0), &api.PayBatchRequest{}
	for i := range api.MaxPage + 1 {
		batch.Payments = append(batch.Payments, &api.Payment{Key: fmt.Sprint(i), From: "earth-1:1", To: "earth-1:2", AmountMinor: 1})
	}
	rig.Must(operator.PayBatch(ctx, &api.PayBatchRequest{Payments: batch.Payments[1:]}))(t)
	rig.Must(operator.Pay(ctx, batch.Payments[0]))(t)
	search := &api.FindPaymentsRequest{Outpost: "earth-1", Within: durationpb.New(time.Hour), Digests: []uint32{ledger.AnyMemoDigest(entry.NewAccount(0, 2), 1)}}
	search.Page = rig.Must(operator.FindPayments(ctx, search))(t).NextPage
	equal(t, "the second page", amounts(rig.Must(operator.FindPayments(ctx, search))(t).Entries), "[1]")

	_, err := n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, 1)})}).FindPayments(ctx, search)
	wantMalformed(t, err, "another search")
	for _, change := range []func(*api.FindPaymentsRequest){
		func(in *api.FindPaymentsRequest) { in.Digests[0]++ },
		func(in *api.FindPaymentsRequest) { in.Within.Seconds++ },
	} {
		other := proto.CloneOf(search)
		change(other)
		_, err := operator.FindPayments(ctx, other)
		wantMalformed(t, err, "another search")
	}
}
