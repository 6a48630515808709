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
