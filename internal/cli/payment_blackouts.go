package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

// blackoutNotice is how far ahead holders are told of a planned conjunction. It covers the last monthly payday before one.
const blackoutNotice = 31 * 24 * time.Hour

// addBlackouts lists the planned conjunctions that would hold up another payment between the same two outposts.
func (r *paymentReport) addBlackouts(ctx context.Context, env *Env) {
	from, to := homeName(r.From), homeName(r.To)
	if r.From == "" || r.To == "" || from == to {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, payeePatience)
	defer cancel()
	outpost, err := env.Client(ctx, r.At)
	if err != nil {
		return
	}
	status, _ := outpost.GetStatus(ctx, &api.GetStatusRequest{}) // the payment's state is worth showing without this
	for _, o := range status.GetOutposts() {
		for _, p := range o.Plans {
			if plan := newPlanReport(o.Name, p); (o.Name == from || o.Name == to) && plan.End.After(r.Clock) && plan.Start.Sub(r.Clock) < blackoutNotice {
				r.Blackouts = append(r.Blackouts, plan)
			}
		}
	}
}

func (r *paymentReport) writeBlackouts(w io.Writer) {
	for _, p := range r.Blackouts {
		fmt.Fprintf(w, "\n%s plans to be out of contact from %s to %s. Money to or from there that hasn't arrived by the start waits until after the end.\n",
			p.Outpost, words.Time(p.Start), words.Time(p.End))
	}
}
