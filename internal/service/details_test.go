package service_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

const uetr = "8a562c67-ca16-48ba-b074-65581be6f011"

func invoice(key, to string) *api.Payment {
	return &api.Payment{Key: key, From: "earth-1:1", To: to, AmountMinor: 5, Uetr: strings.ToUpper(uetr), EndToEndId: "Inv-1041", Remittance: "Seeds, März"}
}

const invoiceDetails = "present " + uetr + " Inv-1041 Seeds, März"

// detailsIn gives the details of the entries that have any.
func detailsIn(entries ...*api.Entry) string {
	var all []string
	for _, e := range entries {
		if text := strings.Join(strings.Fields(fmt.Sprintln(e.Details, e.Uetr, e.EndToEndId, e.Remittance)), " "); text != "" {
			all = append(all, text)
		}
	}
	return strings.Join(all, "; ")
}

func holderOf(n *rig.Network, number uint32) *client.Client {
	return n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, number)})})
}

func findAll(t *testing.T, c *client.Client, in *api.FindReferenceRequest) (found []*api.Entry) {
	t.Helper()
	for more := true; more; more = in.Page != "" {
		page := rig.Must(c.FindReference(rig.Context(t), in))(t)
		found, in.Page = append(found, page.Entries...), page.NextPage
	}
	return found
}

func TestEveryReadGivesDetailsToThePartiesAndNoneToOthers(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	id := rig.Must(holderOf(n, 1).Pay(ctx, invoice("k", "earth-1:2")))(t).Id
	like := &api.FindPaymentsRequest{Outpost: "earth-1", Within: durationpb.New(1000 * time.Hour), Like: &api.FindPaymentsRequest_Like{From: "earth-1:1", To: "earth-1:2", AmountMinor: 5}}
	equal(t, "a search like it", detailsIn(rig.Must(holderOf(n, 1).FindPayments(ctx, like))(t).Entries...), invoiceDetails)
	keys := &api.LookUpKeysRequest{Keys: []*api.LookUpKeysRequest_Key{{Payer: "earth-1:1", Key: "k"}}}
	equal(t, "its key", detailsIn(rig.Must(holderOf(n, 1).LookUpKeys(ctx, keys))(t).Results[0].Entry), invoiceDetails)
	operator := n.Client(0, 0, client.Config{})
	equal(t, "its id", detailsIn(rig.Must(operator.GetPayment(ctx, &api.GetPaymentRequest{Id: id, WaitFor: api.StateFinal}))(t).Entry), invoiceDetails)
	equal(t, "the history", detailsIn(rig.Must(operator.GetHistory(ctx, &api.HistoryRequest{}))(t).Entries...), "")

	for number, want := range map[uint32]string{1: invoiceDetails, 2: invoiceDetails, 3: ""} {
		c, account := holderOf(n, number), fmt.Sprint("earth-1:", number)
		equal(t, account+"'s statement", detailsIn(rig.Must(c.GetStatement(ctx, &api.GetStatementRequest{Account: account}))(t).Entries...), want)
		var booked []*api.Entry
		for page, err := range c.Books(ctx, &api.GetBooksRequest{}) {
			booked = append(booked, rig.Must(page, err)(t).Entries...)
		}
		equal(t, account+"'s books", detailsIn(booked...), want)
		for _, late := range []bool{false, true} {
			for _, feed := range []*api.AccountFeedRequest{{Account: account}, {AllAccounts: true}} {
				feed.Since, feed.LateDetails = api.AtPosition(1), late
				equal(t, fmt.Sprint(account, "'s feed ", feed), detailsIn(rig.Must(c.GetAccountFeed(ctx, feed))(t).Entries...), want)
			}
		}
		for _, text := range []string{uetr, " inv-1041"} {
			equal(t, account+"'s search", detailsIn(findAll(t, c, &api.FindReferenceRequest{Account: account, Text: text})...), want)
			equal(t, account+"'s search of all", detailsIn(findAll(t, c, &api.FindReferenceRequest{AllAccounts: true, Text: text})...), want)
		}
	}
	_, err := holderOf(n, 3).FindReference(ctx, &api.FindReferenceRequest{Account: "earth-1:1", Text: uetr})
	wantReason(t, err, api.ReasonForbidden)
	equal(t, "another account's search", len(findAll(t, operator, &api.FindReferenceRequest{Account: "earth-1:3", Text: uetr})), 0)
	equal(t, "a later period's search", len(findAll(t, operator, &api.FindReferenceRequest{AllAccounts: true, Text: uetr, Since: api.AtAcceptance(time.Now().AddDate(100, 0, 0))})), 0)
}

func TestHoldsRefundsAndDatedPaymentsHaveDetails(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	c := n.Client(0, 0, client.Config{})
	of := func(answer *api.Answer, err error) string {
		t.Helper()
		return detailsIn(rig.Must(c.GetPayment(ctx, &api.GetPaymentRequest{Id: rig.Must(answer, err)(t).Id, Unreleased: true}))(t).Entry)
	}
	first := rig.Must(c.PlaceHold(ctx, &api.PlaceHoldRequest{Payment: invoice("h1", "earth-1:2")}))(t)
	equal(t, "the open hold", detailsIn(rig.Must(c.ListHolds(ctx, &api.ListHoldsRequest{Account: "earth-1:2"}))(t).Holds...), invoiceDetails)
	captured := rig.Must(c.CaptureHold(ctx, &api.CaptureHoldRequest{Key: "c1", Id: first.Id}))(t)
	equal(t, "a plain capture", of(captured, nil), invoiceDetails)
	second := rig.Must(c.PlaceHold(ctx, &api.PlaceHoldRequest{Payment: invoice("h2", "earth-1:2")}))(t)
	equal(t, "a capture with its own", of(c.CaptureHold(ctx, &api.CaptureHoldRequest{Key: "c2", Id: second.Id, EndToEndId: "own"})), "present own")
	equal(t, "a plain refund", of(c.Refund(ctx, &api.RefundRequest{Key: "r1", Id: captured.Id, AmountMinor: new(int64(1))})), "")
	equal(t, "a refund with its own", of(c.Refund(ctx, &api.RefundRequest{Key: "r2", Id: captured.Id, Remittance: "Spoilt"})), "present Spoilt")

	equal(t, "a dated payment", of(c.PayDated(ctx, &api.DatedPayment{Payment: invoice("d", "earth-1:3"), ReleaseAfter: durationpb.New(1000 * time.Hour)})), invoiceDetails)
	for unreleased, want := range map[bool]int{false: 0, true: 1} {
		equal(t, "its payee's finds", len(findAll(t, holderOf(n, 3), &api.FindReferenceRequest{Account: "earth-1:3", Text: uetr, Unreleased: unreleased})), want)
	}
}

func TestBadDetailsAreRefusedAndLeaveTheKeyUnused(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Node: rig.Real}), rig.Context(t)
	c := n.Client(0, 0, client.Config{NoBatching: true})
	for _, bad := range []*api.Payment{
		{Uetr: strings.ReplaceAll(uetr, "-", "")}, {Uetr: strings.Replace(uetr, "-4", "-7", 1)}, {Uetr: "00000000-0000-0000-0000-000000000000"},
		{EndToEndId: strings.Repeat("é", 36)}, {EndToEndId: "a\nb"}, {Remittance: strings.Repeat("é", 141)}, {Remittance: "\xff"},
	} {
		bad.Key, bad.From, bad.To, bad.AmountMinor = "k", "earth-1:1", "earth-1:2", 5
		_, err := c.Pay(ctx, bad)
		wantReason(t, err, api.ReasonInvalidDetails)
		batch := rig.Must(c.PayBatch(ctx, &api.PayBatchRequest{Payments: []*api.Payment{bad, invoice("good", "earth-1:2")}}))(t)
		equal(t, "the rows", batch.Answers[0].Reason+" "+batch.Answers[1].Outcome, "invalid_details accepted")
	}
	longest := &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 5, EndToEndId: strings.Repeat("𝄞", 35), Remittance: strings.Repeat("𝄞", 140)}
	equal(t, "the longest", rig.Must(c.Pay(ctx, longest))(t).Outcome, api.OutcomeAccepted)
	longest.EndToEndId = "another"
	_, err := c.Pay(ctx, longest)
	wantReason(t, err, api.ReasonKeyReused)

	for _, bad := range []*api.FindReferenceRequest{
		{AllAccounts: true}, {AllAccounts: true, Text: strings.Repeat("x", 36)}, {Text: "x"}, {AllAccounts: true, Text: "x", Since: api.AtPosition(1)}, {AllAccounts: true, Text: "x", Page: "cg"},
	} {
		_, err := c.FindReference(ctx, bad)
		wantReason(t, err, api.ReasonMalformed)
	}
}

func TestASearchGivesEachMatchOnceOverItsPages(t *testing.T) {
	t.Parallel()
	c, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{}), rig.Context(t)
	const payments = 9000
	batch := new(api.PayBatchRequest)
	for i := range payments {
		batch.Payments = append(batch.Payments, &api.Payment{
			Key: fmt.Sprint(i), From: "earth-1:1", To: "earth-1:2", AmountMinor: 1, EndToEndId: fmt.Sprint("inv-", i%3), Remittance: fmt.Sprintf("%0140d", i),
		})
	}
	rig.Must(c.PayBatch(ctx, batch))(t)
	found := findAll(t, c, &api.FindReferenceRequest{Account: "earth-1:2", Text: "inv-2"})
	equal(t, "the matches", len(found), payments/3)
	for i, e := range found {
		if want := fmt.Sprintf("%0140d", payments-1-3*i); e.Remittance != want {
			t.Fatalf("match %d is %v", i, e)
		}
	}
}
