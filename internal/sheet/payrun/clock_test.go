package payrun

import (
	"context"
	"slices"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

// doubting is an outpost that can't count the wait of a batch's last row, if that has the memo "waits".
type doubting struct{ Outpost }

func (o doubting) PayBatch(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	last, inDoubt := len(r.Payments)-1, &api.Answer{Outcome: api.OutcomeInvalid, Reason: api.ReasonClockInDoubt}
	switch {
	case r.Payments[last].Memo != "waits":
		return o.Outpost.PayBatch(ctx, r)
	case r.Atomic:
		others := slices.Repeat([]*api.Answer{{Outcome: api.OutcomeInvalid, Reason: reasonInvalidBatch}}, last)
		return &api.PayBatchResponse{Outcome: api.OutcomeInvalid, Reason: reasonInvalidBatch, Answers: append(others, inDoubt)}, nil
	}
	r.Payments = r.Payments[:last]
	response, err := o.Outpost.PayBatch(ctx, r)
	if err == nil {
		response.Answers = append(response.Answers, inDoubt)
	}
	return response, err
}

func TestAClockInDoubtLeavesARowUnsettled(t *testing.T) {
	for atomic, want := range map[bool][2]string{false: {"new unsettled", "replayed new"}, true: {"unsettled unsettled", "new new"}} {
		t.Run(want[0], func(t *testing.T) {
			d, rows := newDesk(t), []string{"a,a:1,a:9,1.00,", "b,a:1,a:9,2.00,waits"}
			d.atomic = atomic
			inDoubt := *d
			inDoubt.outposts = map[entry.Outpost]Outpost{0: doubting{d.outposts[0]}}
			inDoubt.expect(want[0], "one", rows...)
			d.expect(want[1], "one", rows...)
		})
	}
}
