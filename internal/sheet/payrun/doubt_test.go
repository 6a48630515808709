package payrun

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/rig"
)

// lastDisk is an outpost that, once it is restored, answers as if every refusal so far had been in its last disk's tail.
type lastDisk struct {
	Outpost
	tail               map[string]bool
	restored, keysLost bool
	silent             bool // its look-ups don't say what is in doubt
}

func (d *desk) onLastDisk() *lastDisk {
	o := &lastDisk{Outpost: d.outposts[0], tail: map[string]bool{}}
	d.outposts[0] = o
	return o
}

func (o *lastDisk) PayBatch(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	response, err := o.Outpost.PayBatch(ctx, r)
	for i, a := range response.GetAnswers() {
		switch key := cmp.Or(r.Key, r.Payments[i].Key); {
		case a.Outcome != api.OutcomeRefused:
		case !o.restored:
			o.tail[key] = true
		case o.tail[key]:
			response.Answers[i] = &api.Answer{Outcome: api.OutcomeInvalid, Reason: api.ReasonPossibleDuplicate}
		}
	}
	return response, err
}

func (o *lastDisk) LookUpKeys(ctx context.Context, r *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	response, err := o.Outpost.LookUpKeys(ctx, r)
	for i, result := range response.GetResults() {
		if o.restored && o.tail[r.Keys[i].Key] {
			response.Results[i] = &api.LookUpKeysResponse_Result{InDoubt: !o.silent, Fingerprint: result.Fingerprint}
		}
		if o.keysLost {
			response.KeysLostUntil = timestamppb.Now()
		}
	}
	return response, err
}

func TestAReservationOutlastsARestore(t *testing.T) {
	d := newDesk(t)
	disk := d.onLastDisk()
	const row = "r,a:1,a:9,1.00,Salary"
	d.through(meddler{beforePay: func(*api.PayBatchRequest) error { return errLost }}).expect("unsettled", "one", row)
	disk.restored, disk.silent = true, true
	if d.expect("unsettled", "two", row); !strings.Contains(fmt.Sprint(d.stuck), "could not be reserved") {
		t.Errorf("a key that no look-up shows gave %v", d.stuck)
	}
	disk.silent = false
	d.expect("possible_duplicate", "two", row)
	d.expect("new", "one", row)
}

func TestARefusalInDoubtIsTriedAgainWhenAsked(t *testing.T) {
	longtest.Slow(t)
	for name, atomic := range map[string]bool{"row by row": false, "atomic": true} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			disk := d.onLastDisk()
			payer, ctx := d.net.FormatAccount(entry.NewAccount(0, 1)), rig.Context(t)
			operator := disk.Outpost.(*client.Client)
			const row = "r,a:1,a:9,1.00,Salary"
			d.atomic = atomic
			rig.Must(operator.Freeze(ctx, &api.FreezeRequest{Key: client.NewKey(), Account: payer}))(t)
			d.expect(api.ReasonFrozen, "one", row)
			rig.Must(operator.Unfreeze(ctx, &api.FreezeRequest{Key: client.NewKey(), Account: payer}))(t)
			disk.restored = true
			d.expect(map[bool]string{false: ReasonInDoubt, true: reasonBatchRefused}[atomic], "one", row)
			d.retry = true
			d.expect("new", "one", row)
			d.retry = false
			d.expect("replayed", "one", row)
		})
	}
}

func TestAnEditedRowThatMayHaveBeenPaidMustBeNamed(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	disk := d.onLastDisk()
	d.expect("unknown_payee unknown_payee", "one", "r,a:1,a:999,1.00,Salary", "s,a:1,a:999,2.00,Salary")
	disk.restored, d.retry = true, true
	d.expect("new", "one", "r,a:1,a:9,1.00,Salary")
	disk.keysLost = true
	d.expect(ReasonInDoubt, "one", "s,a:1,a:9,2.00,Salary")
	d.allow = []string{"s"}
	d.expect("new", "one", "s,a:1,a:9,2.00,Salary")
}

// loseAnswer is a client's first attempt at a batch, which acts and gets no answer.
func (d *desk) loseAnswer(r *api.PayBatchRequest) error {
	_, err := d.outposts[0].PayBatch(rig.Context(d.t), r)
	tellItsRun(client.Attempt{Request: r, Err: &client.Error{Outcome: api.OutcomeUnknown}})
	return err
}

// The client's second attempt gets a replay of the refusal that its first one caused.
func TestARetriedRowWhoseAnswerWasLostIsRefusedAgain(t *testing.T) {
	d := newDesk(t)
	const row = "r,a:1,a:999,1.00,Wage"
	d.expect("unknown_payee", "one", row)
	losing := d.through(meddler{beforePay: d.loseAnswer})
	losing.retry = true
	losing.expect("unknown_payee", "one", row)
	d.expect("unknown_payee", "two", row) // so the reservation was given up
}

func TestARunsOwnReservationVouchesForNoNewPayer(t *testing.T) {
	d := newDesk(t)
	const kept = "r,a:1,a:9,1.00,Salary"
	d.expect("new new", "march", kept, "s,a:1,a:8,2.00,Salary")
	losing, sent := d.through(meddler{}), 0 // it loses the answer to its first reservation, if it makes one
	losing.outposts[0] = markersVia{d.outposts[0], func(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
		if sent++; sent == 1 {
			if err := d.loseAnswer(r); err != nil {
				return nil, err
			}
		}
		return d.outposts[0].PayBatch(ctx, r)
	}}
	for _, clerk := range []*desk{losing, d} {
		clerk.expect("replayed record_missing", "march", kept, "s,a:2,a:7,2.00,Salary")
	}
}

// A command that gets a replay of its own cancellation cancels the next key too.
func TestARefusedBatchStandsThoughACancellationsAnswerWasLost(t *testing.T) {
	d := newDesk(t)
	const row = "r,a:1,a:9,1.00,Salary"
	cutOff, _ := d.interrupted()
	cutOff.expect("unsettled", "ann", row)
	losing, lost := d.through(meddler{}), false
	losing.outposts[0] = markersVia{d.outposts[0], func(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
		if r.Payments[0].Memo == cancelledMemo && !lost {
			lost = true
			if err := d.loseAnswer(r); err != nil {
				return nil, err
			}
		}
		return d.outposts[0].PayBatch(ctx, r)
	}}
	d.atomic, losing.atomic = true, true
	d.freeze(true)
	if losing.expect(api.ReasonFrozen, "ann", row); !lost {
		t.Fatal("no key was cancelled")
	}
	d.freeze(false)
	d.expect(reasonBatchRefused, "ann", row)
}
