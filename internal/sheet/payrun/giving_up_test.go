package payrun

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/rig"
)

// freeze freezes a:1, or thaws it.
func (d *desk) freeze(on bool) {
	(&clerk{t: d.t, net: d.net, clients: []*client.Client{d.outposts[0].(*client.Client)}}).freeze(entry.NewAccount(0, 1), on)
}

// interrupted gives a desk whose commands reserve their rows and are cut off, and a way to make the last one's payments arrive.
func (d *desk) interrupted() (cutOff *desk, arrive func() []*api.Answer) {
	var held *api.PayBatchRequest
	cutOff = d.through(meddler{beforePay: func(r *api.PayBatchRequest) error { held = r; return errLost }})
	return cutOff, func() []*api.Answer { return rig.Must(d.outposts[0].PayBatch(d.t.Context(), held))(d.t).Answers }
}

// Ann's first command is refused. Before it gives its reservation up, her retry has begun, and is held up.
func TestARetryKeepsTheReservationThatARefusedCommandGivesUp(t *testing.T) {
	d := newDesk(t)
	const row = "r,a:1,a:9,1.00,Salary"
	retry, arrive := d.interrupted()
	retry.retry = true
	meanwhile := sync.OnceFunc(func() {
		d.freeze(false)
		retry.expect("unsettled", "ann", row)
	})
	refused := false
	first := d.through(meddler{beforePay: func(*api.PayBatchRequest) error { refused = true; return nil }})
	first.outposts[0] = markersVia{first.outposts[0], func(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
		if refused {
			meanwhile()
		}
		return d.outposts[0].PayBatch(ctx, r)
	}}
	d.freeze(true)
	first.expect(api.ReasonFrozen, "ann", row)
	d.expect("possible_duplicate", "bob", row)
	if late := arrive()[0]; late.Outcome != api.OutcomeAccepted {
		t.Errorf("the retry got %s", late.Reason)
	}
}

func TestARefusalStandsAfterARetryThatPaidNothing(t *testing.T) {
	d := newDesk(t)
	const row, unknown = "r,a:1,a:9,1.00,Salary", "s,a:1,a:999,1.00,Salary"
	d.freeze(true)
	d.expect(api.ReasonFrozen, "ann", row)
	d.freeze(false)
	retry := d.through(meddler{})
	retry.atomic, retry.retry = true, true
	retry.expect("batch_refused unknown_payee", "ann", row, unknown)
	d.expect(api.ReasonFrozen, "ann", row)

	// This time it has to cancel an earlier command's key.
	cutOff, _ := d.interrupted()
	cutOff.retry = true
	cutOff.expect("unsettled", "ann", row)
	retry.expect("batch_refused unknown_payee", "ann", row, unknown)
	d.expect(api.ReasonFrozen, "ann", row)
	retry.expect("new", "ann", row)
}

func TestARefusedBatchStandsThoughItsKeysWereCancelled(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	const row = "r,a:1,a:9,1.00,Salary"
	cutOff, _ := d.interrupted()
	cutOff.expect("unsettled", "ann", row)
	d.atomic = true
	for _, d.retry = range []bool{false, true} {
		d.freeze(true)
		d.expect(api.ReasonFrozen, "ann", row)
		d.freeze(false)
		d.retry = false
		d.expect(reasonBatchRefused, "ann", row)
	}
	d.retry = true
	d.expect("new", "ann", row)
}

func TestARerunThatIsStoppedGivesItsRowsUp(t *testing.T) {
	d := newDesk(t)
	const paid, twin, other = "p,a:1,a:9,5.00,Rent", "r,a:1,a:9,1.00,Salary", "t,a:1,a:9,2.00,Salary"
	rows := []string{twin, "s" + twin[1:], other}
	cutOff, arrive := d.interrupted()
	cutOff.expect("unsettled unsettled unsettled", "ann", rows...)
	d.expect("new", "bob", paid)
	d.expect("run_stopped run_stopped run_stopped possible_duplicate", "ann", append(rows, paid)...)
	d.expect("new new new", "cy", rows...)
	for i, late := range arrive() {
		if late.Outcome == api.OutcomeAccepted {
			t.Errorf("row %d of Ann's first command was paid too", i)
		}
	}
}

// The second command can't cancel the twin that it doesn't have.
func TestAReservationIsKeptForATwinThatHasLeftTheSheet(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	const row = "r,a:1,a:9,1.00,Salary"
	cutOff, _ := d.interrupted()
	cutOff.expect("unsettled unsettled", "ann", row, "s"+row[1:])
	d.freeze(true)
	d.expect(api.ReasonFrozen, "ann", row)
	d.freeze(false)
	d.expect("possible_duplicate", "bob", row)
	d.retry = true
	d.expect("new", "ann", row)
}

// restored is an outpost that has been restored since it gave its status.
type restored struct{ Outpost }

func (o restored) GetStatus(ctx context.Context, r *api.GetStatusRequest) (*api.Status, error) {
	status, err := o.Outpost.GetStatus(ctx, r)
	if err == nil {
		status.Incarnation += "1"
	}
	return status, err
}

func TestACommandThatARestoreOvertookWritesNothing(t *testing.T) {
	d := newDesk(t)
	for i, allow := range [][]string{nil, {"r"}} {
		row := fmt.Sprintf("r,a:1,a:9,%d.00,Salary", i+1)
		stale := d.through(meddler{})
		stale.outposts[0], stale.allow = restored{d.outposts[0]}, allow
		if stale.expect("unsettled", fmt.Sprint("ann ", i), row); !errors.Is(stale.stuck, errStale) {
			t.Errorf("the error is %v", stale.stuck)
		}
		d.expect("new", fmt.Sprint("bob ", i), row)
	}
}

// starting is an outpost whose status is an old one until it has answered a read, which waits for it to catch up.
type starting struct {
	Outpost
	caughtUp bool
}

func (o *starting) LookUpKeys(ctx context.Context, r *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	o.caughtUp = true
	return o.Outpost.LookUpKeys(ctx, r)
}

func (o *starting) GetStatus(ctx context.Context, r *api.GetStatusRequest) (*api.Status, error) {
	if !o.caughtUp {
		return restored{o.Outpost}.GetStatus(ctx, r)
	}
	return o.Outpost.GetStatus(ctx, r)
}

func TestARestartIsNotTakenForARestore(t *testing.T) {
	d := newDesk(t)
	d.outposts[0] = &starting{Outpost: d.outposts[0]}
	d.expect("new", "ann", "r,a:1,a:9,1.00,Salary")
}
