//go:build slow

package service_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

func TestTheBooksDateACreditAsItsStatementDoes(t *testing.T) {
	t.Parallel()
	c, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{}), rig.Context(t)
	id := payDated(t, c, "earth-1:2", time.Second)
	var stated *api.Entry
	eventually(t, "the time of the release", func() bool { // until the ledger has it, each read gives its own time
		before := rig.Must(c.GetStatus(ctx, &api.GetStatusRequest{}))(t).Clock.AsTime()
		stated = rig.Must(c.GetStatement(ctx, &api.GetStatementRequest{Account: "earth-1:2"}))(t).Entries[0]
		return stated.Id == id && stated.SpendableBy != nil && stated.SpendableBy.AsTime().Before(before)
	})
	booked := map[string]time.Time{}
	for page := (&api.Books{}); page.Progress < 1; {
		page = rig.Must(c.GetBooks(ctx, &api.GetBooksRequest{Page: page.NextPage}))(t)
		for _, e := range page.Entries {
			booked[e.Id] = e.SpendableBy.AsTime()
		}
	}
	equal(t, "spendable_by in the books", booked[id], stated.SpendableBy.AsTime())
}

func TestHiddenDatedPaymentsTakeNoRoomAmongTheIncoming(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Outposts: 3, Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node {
		if r.Home == 2 { // so that nothing becomes final
			return nil
		}
		return rig.Real(t, r)
	}}), rig.Context(t)
	payer, payee := n.Client(0, 0, client.Config{}), n.Client(1, 0, client.Config{})
	for range 3 {
		payDated(t, payer, "earth-2:1", time.Hour)
	}
	plain := rig.Must(payer.Pay(ctx, &api.Payment{Key: "k", From: "earth-1:1", To: "earth-2:1", AmountMinor: 7}))(t).Id
	rig.Must(payee.GetPayment(ctx, &api.GetPaymentRequest{Id: plain, WaitFor: api.StateIncoming}))(t)
	for unreleased, want := range map[bool]string{false: "[7] 3", true: "[7 5] 0"} {
		page := rig.Must(payee.GetStatement(ctx, &api.GetStatementRequest{Account: "earth-2:1", Incoming: true, Unreleased: unreleased, Limit: 2}))(t)
		equal(t, "what is listed and left out", fmt.Sprint(amounts(page.Entries), " ", page.UnreleasedLeftOut), want)
	}
}

// A call that nothing wakes gives the same answer, but only once all its wait has passed.
func TestAWaitAwayFromThePayeesHomeEndsAtTheRelease(t *testing.T) {
	t.Parallel()
	c, ctx := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{}), rig.Context(t)
	threePayments(t, c) // the links work
	feed := &api.AccountFeedRequest{Account: "earth-2:1"}
	feed.Cursor = rig.Must(c.GetAccountFeed(ctx, feed))(t).Cursor
	feed.Wait = durationpb.New(api.MaxWait)
	id, began := payDated(t, c, feed.Account, 8*time.Second), time.Now()
	var calls sync.WaitGroup
	calls.Go(func() {
		_, err := c.GetPayment(ctx, &api.GetPaymentRequest{Id: id, WaitFor: api.StateSpendable})
		if took := time.Since(began); err != nil || took >= api.MaxWait {
			t.Errorf("GetPayment took %v, with error %v", took, err)
		}
	})
	page, err := c.GetAccountFeed(ctx, feed)
	if took := time.Since(began); amounts(page.GetEntries()) != "[5]" || took >= api.MaxWait {
		t.Errorf("the feed took %v to give %v, with error %v", took, page, err)
	}
	calls.Wait()
}

// payDated makes a dated payment from earth-1:1, once that outpost's clock is set.
func payDated(t *testing.T, c *client.Client, to string, wait time.Duration) string {
	t.Helper()
	ctx := rig.Context(t)
	eventually(t, "the clock", func() bool { return rig.Must(c.GetStatus(ctx, &api.GetStatusRequest{}))(t).ClockCommitted != nil })
	payment := &api.Payment{Key: client.NewKey(), From: "earth-1:1", To: to, AmountMinor: 5, AllowDuplicate: true}
	answer := rig.Must(c.PayDated(ctx, &api.DatedPayment{Payment: payment, ReleaseAfter: durationpb.New(wait)}))(t)
	equal(t, "the dated payment", fmt.Sprint(answer.Outcome, answer.Reason), api.OutcomeAccepted)
	return answer.Id
}

// A leaver releases its dated credits early, to pay them on. Its reads show that by the clock, when no account changes.
func TestAWaitAtALeaverEndsAtTheRelease(t *testing.T) {
	t.Parallel()
	c, ctx := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{}), rig.Context(t)
	threePayments(t, c) // the links work
	const wait = 20 * time.Second
	id, due := payDated(t, c, "earth-1:7", wait), time.Now().Add(wait)
	rig.Must(c.RetireOutpost(ctx, &api.RetireOutpostRequest{ForwardTo: "earth-2:1"}))(t)
	time.Sleep(time.Until(due) - time.Second)
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, unreleased := range []bool{false, true} {
		calls.Go(func() {
			began := time.Now()
			got, err := c.GetPayment(ctx, &api.GetPaymentRequest{Id: id, WaitFor: api.StateSpendable, Unreleased: unreleased})
			if took := time.Since(began); err != nil || got.Entry.Unreleased || took >= api.MaxWait {
				t.Errorf("GetPayment took %v to give %v, with error %v", took, got, err)
			}
		})
	}
	feed := &api.AccountFeedRequest{Account: "earth-1:7", Since: api.AtPosition(1), Wait: durationpb.New(api.MaxWait)}
	for given := false; !given; {
		began := time.Now()
		page := rig.Must(c.GetAccountFeed(ctx, feed))(t)
		if took := time.Since(began); took >= api.MaxWait {
			t.Fatalf("the feed took %v to give %v", took, page)
		}
		feed.Cursor, given = page.Cursor, slices.ContainsFunc(page.Entries, func(e *api.Entry) bool { return e.Id == id })
	}
}
