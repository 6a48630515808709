package payrun

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/sheet"
)

// slowLine fails the calls that would run out of time at 256 kbit/s. It makes none of them wait.
type slowLine struct{ Outpost }

// carry is for a call that shares the line with so many like it.
func carry(ctx context.Context, calls int, request, response proto.Message) error {
	allowed := client.DefaultTimeout
	if deadline, ok := ctx.Deadline(); ok {
		allowed = time.Until(deadline)
	}
	if takes := time.Duration(calls*(proto.Size(request)+proto.Size(response))) * time.Second / 32_000; takes > allowed {
		return fmt.Errorf("a %T takes %v, and has %v", request, takes, allowed)
	}
	return nil
}

func (l slowLine) PayBatch(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	response, _ := l.Outpost.PayBatch(ctx, r)
	return response, carry(ctx, 1, r, response)
}

func (l slowLine) LookUpKeys(ctx context.Context, r *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	response, _ := l.Outpost.LookUpKeys(ctx, r)
	return response, carry(ctx, lookers, r, response)
}

func (l slowLine) FindPayments(ctx context.Context, r *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	response, _ := l.Outpost.FindPayments(ctx, r)
	return response, carry(ctx, 1, r, response)
}

func TestALongSheetIsPaidOverASlowLine(t *testing.T) {
	n := network.Reference()
	line := slowLine{newModel(n)}
	var payments []sheet.Payment
	for i := range api.MaxBatch {
		payments = append(payments, sheet.Payment{Identity: fmt.Sprint(i), From: entry.NewAccount(0, 1), To: entry.NewAccount(0, 9), Amount: 1, Memo: fmt.Sprint("Order ", i)})
	}
	for i, want := range []Status{New, Replayed, Refused} {
		name := []string{"one", "one", "two"}[i]
		payers := rig.Must(OpenPayers(t.TempDir(), n.ID, name))(t)
		run := &Run{Name: name, Network: n, Payers: payers, Outposts: map[entry.Outpost]Outpost{0: line}, MayPay: func(entry.Account) error { return nil }}
		rows := rig.Must(run.Prepare(payments))(t)
		if err := run.Pay(t.Context(), rows); err != nil || len(having(want, rows)) != len(rows) {
			t.Errorf("%d rows are %v: %v", len(having(want, rows)), want, err)
		}
		payers.Close()
	}
}

func TestAShortSheetWaitsNoLongerThanOtherCalls(t *testing.T) {
	n := network.Reference()
	payers := rig.Must(OpenPayers(t.TempDir(), n.ID, "one"))(t)
	defer payers.Close()
	run := &Run{Name: "one", Network: n, Payers: payers, Outposts: map[entry.Outpost]Outpost{0: impatient{newModel(n), t}}, MayPay: func(entry.Account) error { return nil }}
	rows := rig.Must(run.Prepare([]sheet.Payment{{Identity: "r", From: entry.NewAccount(0, 1), To: entry.NewAccount(0, 9), Amount: 1}}))(t)
	if err := run.Pay(t.Context(), rows); err != nil || rows[0].Status != New {
		t.Errorf("the row is %v: %v", rows[0].Status, err)
	}
}

// impatient objects to a search that has much more than the usual time.
type impatient struct {
	Outpost
	t *testing.T
}

func (o impatient) FindPayments(ctx context.Context, r *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	if deadline, _ := ctx.Deadline(); time.Until(deadline) > client.DefaultTimeout+time.Second {
		o.t.Errorf("the search has %v", time.Until(deadline))
	}
	return o.Outpost.FindPayments(ctx, r)
}
