package payrun

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/sheet"
)

// keyOf is the key of an attempt at a reference of the run "one".
func (d *desk) keyOf(reference string, attempt uint32) string {
	r := &Run{Name: "one", MayPay: func(entry.Account) error { return nil }}
	return rig.Must(r.Prepare([]sheet.Payment{{Identity: reference}}))(d.t)[0].key(attempt)
}

func (d *desk) account(number uint32) string { return d.net.FormatAccount(entry.NewAccount(0, number)) }

func (d *desk) operator() *client.Client { return d.outposts[0].(*client.Client) }

func (d *desk) expectCancel(want, key string) {
	d.t.Helper()
	if got := rig.Must(d.operator().CancelPayment(rig.Context(d.t), &api.CancelPaymentRequest{Payer: d.account(1), Key: key}))(d.t); got.Outcome != want {
		d.t.Errorf("cancelling %s gave %s, want %s", key, got.Outcome, want)
	}
}

// send pays 1.00 from a:1 to a:9 with no sheet.
func (d *desk) send(key, memo string) *api.Answer {
	return rig.Must(d.operator().Pay(rig.Context(d.t), &api.Payment{Key: key, From: d.account(1), To: d.account(9), AmountMinor: 1_00, Memo: memo}))(d.t)
}

// withKeys gives a desk whose rows end in an original_key.
func (d *desk) withKeys() *desk {
	other := d.through(meddler{})
	other.moreColumns = ",original_key"
	return other
}

// reborn is an outpost that says that it has been restored.
type reborn struct{ Outpost }

func (o reborn) GetStatus(ctx context.Context, r *api.GetStatusRequest) (*api.Status, error) {
	status, err := o.Outpost.GetStatus(ctx, r)
	if err == nil {
		status.Incarnation = "1"
	}
	return status, err
}

func (o reborn) PayBatch(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	r.Incarnation = ""
	return o.Outpost.PayBatch(ctx, r)
}

func TestNoRowIsSentPastACancellation(t *testing.T) {
	d := newDesk(t)
	d.dir = t.TempDir()
	d.freeze(true)
	d.expect("frozen frozen", "one", "refused,a:1,a:9,1.00,", "kept,a:1,a:9,3.00,")
	d.freeze(false)
	d.expectCancel("cancelled", d.keyOf("refused", 0))
	d.expectCancel("cancelled", d.keyOf("unsent", 0))
	rows := []string{"refused,a:1,a:9,1.00,", "unsent,a:1,a:9,2.00,", "kept,a:1,a:9,3.00,"}
	d.expect("cancelled cancelled frozen", "one", rows...)
	d.retry = true
	d.expect("cancelled cancelled new", "one", rows...)
	d.expect("cancelled cancelled", "one", "refused,a:2,a:9,1.00,", "unsent,a:1,a:9,2.50,")
	d.expect("new", "one", "owed,a:1,a:9,2.00,")

	// The cancellation of an earlier attempt comes too late for a row that has been paid.
	d.expectCancel("cancelled", d.keyOf("kept", 0))
	d.expect("replayed", "one", rows[2])

	d.expectCancel("cancelled", "order-1")
	lost := d.withKeys()
	lost.retry = true
	lost.expect("cancelled", "lost", "r,a:1,a:9,4.00,,key:order-1")
}

func TestARowIsPaidOnlyUnderItsSendersKey(t *testing.T) {
	d := newDesk(t)
	lost := d.withKeys()
	rows := []string{"r,a:1,a:9,1.00,Bread,key:order-1", "s,a:1,a:9,1.00,Milk,key:order-2"}
	d.freeze(true)
	d.send("order-2", "Milk")
	interrupted := d.through(meddler{beforePay: func(*api.PayBatchRequest) error { return errLost }}).withKeys()
	interrupted.expect("unsettled frozen", "lost", rows...)
	lost.expect("frozen frozen", "lost", rows...)
	d.freeze(false)
	lost.retry = true
	lost.expect("new frozen", "lost", rows...)
	if retry := d.send("order-1", "Bread"); retry.Outcome != api.OutcomeAccepted || !retry.Replayed {
		t.Errorf("the sender's retry got %v", retry)
	}
	d.expectCancel("accepted", "order-1")
}

func TestRowsWithTheirSendersKeysKeepTheirPayersOrder(t *testing.T) {
	var rows []string
	for i := range 20 {
		rows = append(rows, fmt.Sprintf("r%d,a:1,a:9,%d,m%[1]d,key:k%[1]d", i, rig.Balance/100/10))
	}
	newDesk(t).withKeys().expect(strings.TrimSpace(strings.Repeat("new ", 10)+strings.Repeat("insufficient_funds ", 10)), "lost", rows...)
}

func TestARowWithItsSendersKeyCanFundTheNext(t *testing.T) {
	d := newDesk(t)
	var rows []string
	for i := range 5 {
		rows = append(rows, fmt.Sprintf("r%d,a:%[1]d,a:%d,%d,,key:k", i+1, i+2, (i+1)*rig.Balance/100))
	}
	d.withKeys().expect("new new new new new", "lost", rows...)
}

func TestALookUpGoesPastForgottenRefusals(t *testing.T) {
	d := newDesk(t)
	d.send(d.keyOf("paid", 3), "Wage")
	d.expectCancel("cancelled", d.keyOf("cancelled", 300))
	d.outposts[0] = reborn{d.outposts[0]}
	d.expect("replayed cancelled new", "one", "paid,a:1,a:9,1.00,Wage", "cancelled,a:1,a:9,2.00,", "other,a:1,a:9,3.00,")
	d.expect("key_reused", "one", "paid,a:1,a:9,1.00,March wage")
}

func TestARunAndItsLostRowsPayOnceBetweenThem(t *testing.T) {
	d := newDesk(t)
	lost := func(reference string) string {
		return fmt.Sprintf("lost,a:1,a:9,1.00,%s,run:100:%s", reference, d.keyOf(reference, 100))
	}
	d.withKeys().expect("new", "lost", lost("first"))
	d.expect("replayed", "one", "first,a:1,a:9,1.00,first")
	d.expect("key_reused", "one", "first,a:1,a:9,1.00,Reworded")
	d.expect("key_reused", "one", "first,a:2,a:9,1.00,Reworded")

	d.expect("new", "one", "second,a:1,a:9,1.00,Reworded")
	d.withKeys().expect("key_reused", "lost", lost("second"))

	// The run pays between the other sheet's check and its payment.
	racing := d.through(meddler{beforeSearch: func() error { d.send(d.keyOf("third", 0), "Late"); return nil }})
	racing.withKeys().expect("key_reused", "lost", lost("third"))
}

func TestALostRowIsLeftToARunThatHasMovedIt(t *testing.T) {
	d := newDesk(t)
	d.dir = t.TempDir()
	unsent := d.through(meddler{beforePay: func(*api.PayBatchRequest) error { return errLost }})
	unsent.dir = d.dir
	unsent.expect("unsettled", "one", "r,a:1,a:9,1.00,Wage")
	d.expect("new", "one", "r,a:2,a:8,1.00,Wage")
	lost := d.withKeys()
	lost.allow = []string{"lost"} // as if the reservation had been lost too
	lost.expect("payer_changed", "lost", "lost,a:1,a:9,1.00,Wage,run:1:"+d.keyOf("r", 1))
}

func TestARowThatWasFoundCancelledStaysSoUnderAnotherPayer(t *testing.T) {
	d := newDesk(t)
	d.dir = t.TempDir()
	d.expectCancel("cancelled", d.keyOf("r", 0))
	for _, payer := range []string{"a:1", "a:2", "a:2"} {
		d.expect("cancelled", "one", "r,"+payer+",a:9,1.00,")
	}
}

func TestLostRowsOfTwoHoldersRunsShareNoReference(t *testing.T) {
	d := newDesk(t)
	d.withKeys().expect("new new", "lost", "r,a:1,a:9,1.00,,row:1:"+d.keyOf("rent", 1), "s,a:2,a:9,2.00,,row:1:"+d.keyOf("rent", 1))
}

func TestARowLeavesAPayerWhateverRefusedIt(t *testing.T) {
	d := newDesk(t)
	d.dir = t.TempDir()
	rig.Must(d.operator().CloseAccount(rig.Context(t), &api.CloseAccountRequest{Key: "close", Account: d.account(1), ForwardTo: d.account(3)}))(t)
	rig.Must(d.operator().LimitAccount(rig.Context(t), &api.LimitAccountRequest{Key: "limit", Account: d.account(2), Limit: &api.LimitAccountRequest_PerDayMinor{PerDayMinor: 1}}))(t)
	d.expect("account_closed daily_limit", "one", "r,a:1,a:9,1.00,", "s,a:2,a:9,2.00,")
	d.expect("new new", "one", "r,a:3,a:9,1.00,", "s,a:3,a:9,2.00,")
}

func TestADatedRowWhoseAnswerWasLostIsTheRunsOwn(t *testing.T) {
	var run Run
	row := &Row{chain: chainID{1}}
	batch := &api.PayBatchRequest{Payments: []*api.Payment{{Key: row.Key()}}}
	run.NoteAttempt(client.Attempt{Request: batch.WithDates(func(int, *api.DatedPayment) {}), Err: &client.Error{Outcome: api.OutcomeUnknown}})
	if run.paidByAnother(row, &api.Answer{Outcome: api.OutcomeAccepted, Replayed: true}) {
		t.Error("the replay of its own attempt counts as an earlier run's payment")
	}
}

func TestAKeySentByHandIsFoundBeyondAnyHole(t *testing.T) {
	d := newDesk(t)
	restored := d.through(meddler{})
	restored.outposts[0] = reborn{restored.outposts[0]}
	for _, attempt := range []uint32{9, 70_000, 1<<32 - 1} {
		reference := fmt.Sprint("r", attempt)
		d.send(d.keyOf(reference, attempt), "Wage")
		restored.expect("key_reused", "one", reference+",a:1,a:9,1.00,March wage")
		restored.expect("replayed", "one", reference+",a:1,a:9,1.00,Wage")
	}
}
