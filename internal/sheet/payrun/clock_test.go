package payrun

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
)

// doubting is an outpost that puts off a batch's last row, if that has the memo "waits".
type doubting struct {
	Outpost
	reason string
}

func (o doubting) PayBatch(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	last, inDoubt := len(r.Payments)-1, &api.Answer{Outcome: api.OutcomeInvalid, Reason: o.reason}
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

func TestAClockInDoubtLeavesARowUnsettled(t *testing.T) { testARowIsPutOff(t, api.ReasonClockInDoubt) }

func TestAPayeeInDoubtLeavesARowUnsettled(t *testing.T) { testARowIsPutOff(t, api.ReasonPayeeInDoubt) }

func TestAPayeeInDoubtHoldsUpNoLaterBatch(t *testing.T) {
	longtest.Slow(t)
	d, rows := newDesk(t), make([]string, api.MaxBatch+1)
	for i := range rows {
		rows[i] = fmt.Sprintf("r%d,a:1,a:9,0.01,Part %[1]d", i)
	}
	rows[api.MaxBatch-1] = "last,a:1,a:9,0.01,waits"
	d.outposts = map[entry.Outpost]Outpost{0: doubting{d.outposts[0], api.ReasonPayeeInDoubt}}
	if got := strings.Fields(d.pay("one", rows...))[api.MaxBatch-2:]; !slices.Equal(got, []string{"new", "unsettled", "new"}) {
		t.Errorf("the last rows are %v", got)
	}
}

func testARowIsPutOff(t *testing.T, reason string) {
	for atomic, want := range map[bool][2]string{false: {"new unsettled", "replayed new"}, true: {"unsettled unsettled", "new new"}} {
		t.Run(want[0], func(t *testing.T) {
			d, rows := newDesk(t), []string{"a,a:1,a:9,1.00,", "b,a:1,a:9,2.00,waits"}
			d.atomic = atomic
			inDoubt := *d
			inDoubt.outposts = map[entry.Outpost]Outpost{0: doubting{d.outposts[0], reason}}
			inDoubt.expect(want[0], "one", rows...)
			d.expect(want[1], "one", rows...)
		})
	}
}
