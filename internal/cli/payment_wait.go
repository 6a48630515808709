package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// lookEvery is how often a wait looks the payment up. A wait watches up to two outposts, and either
	// may change first, so one long poll would not do.
	lookEvery = 100 * time.Millisecond
	// payeePatience keeps a payee's outpost that is down from holding up the payer's answer.
	payeePatience = 2 * time.Second
	// explainAfter is how long a wait lasts before it says what it is waiting for.
	explainAfter = 2 * time.Second
)

type waitFlags struct {
	Wait string `placeholder:"STATE" help:"Wait until it is accepted, incoming, spendable or final."`
	timeoutFlag
}

func (f *waitFlags) check() error {
	if f.Wait != "" && api.StateRank(f.Wait) < 0 {
		return usagef("--wait is accepted, incoming, spendable or final")
	}
	return nil
}

// await looks a payment up until it reaches the state in --wait, through failovers and outages. With
// an error, it still returns the last report that it got, if any.
func (f *waitFlags) await(ctx context.Context, env *Env, at string, request *api.GetPaymentRequest) (seen *paymentReport, err error) {
	w, err := newWatcher(ctx, env, at, request)
	if err != nil {
		return nil, err
	}
	if f.Wait == "" {
		return w.look(ctx)
	}
	bar := env.progress()
	defer bar.clear()
	for began, told := time.Now(), ""; ; {
		latest, err := w.look(ctx)
		// A payment from another outpost is unknown here until it has crossed the links.
		if err != nil && !client.Unsettled(err) && (client.Reason(err) != api.ReasonNotFound || w.at == w.home) {
			return seen, err
		}
		if err == nil {
			if seen = latest; seen.Outcome == api.OutcomeRefused || w.reached(ctx, seen, f.Wait) {
				return seen, nil
			}
			seen.showProgress(bar)
		}
		if why := w.delay(latest, err); why != "" && why != told && time.Since(began) > explainAfter {
			told = why
			env.notef("%s", why)
		}
		if rpc.Pause(ctx, lookEvery) {
			continue
		}
		if seen == nil {
			return nil, &exitError{exitUnsettled, fmt.Errorf("gave up waiting for it to be %s: %w", f.Wait, err)}
		}
		return seen, &exitError{exitUnsettled, fmt.Errorf("%s is accepted and safe, but not known to be %s yet. Don't pay it under a new key; go on waiting with `meridian payment %[1]s --wait %[2]s%s`", seen.ID, f.Wait, env.dirFlag())}
	}
}

// watcher follows one payment at one outpost, and at the payee's too if it may.
type watcher struct {
	env      *Env
	net      *network.Network
	request  *api.GetPaymentRequest
	home, at string
	client   *client.Client
	both     bool
	payee    *client.Client
}

func newWatcher(ctx context.Context, env *Env, at string, request *api.GetPaymentRequest) (w *watcher, err error) {
	w = &watcher{env: env, request: request, home: homeName(request.Payer)}
	if w.net, err = env.Network(ctx); err != nil {
		return nil, err
	}
	if request.Id == "" {
		_, _, err = env.account(ctx, request.Payer)
	} else if id, bad := w.net.ParseID(request.Id); bad != nil {
		err = usagef("%w", bad)
	} else {
		w.home = w.net.Name(id.Stream)
	}
	if err != nil {
		return nil, err
	}
	usable, err := env.usable(ctx)
	if err != nil {
		return nil, err
	}
	w.both = at == "" && len(usable) > 1
	w.client, w.at, err = env.ask(ctx, at, w.home)
	return w, err
}

func (w *watcher) look(ctx context.Context) (*paymentReport, error) {
	found, err := w.client.GetPayment(ctx, w.request)
	if err != nil {
		return nil, err
	}
	r := newPaymentReport(w.at, w.net.Speed, found)
	if r.ClearedAtPayee && r.State != api.StateFinal {
		r.State = api.StateSpendable
	}
	if !w.both || r.To == "" || homeName(r.To) == w.at {
		return r, nil
	}
	if w.payee == nil {
		if w.both = !w.env.hasRetired(ctx, homeName(r.To)); !w.both {
			return r, nil
		}
		if w.payee, err = w.env.Client(ctx, homeName(r.To)); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, payeePatience)
	defer cancel()
	there, _ := w.payee.GetPayment(ctx, &api.GetPaymentRequest{Id: r.ID, Unreleased: true}) // with no answer, it is not known to have arrived
	r.PayeeSees, r.SpendableBy = there.GetState(), optionalTime(there.GetEntry().GetSpendableBy())
	r.Unreleased, r.Refunded = there.GetEntry().GetUnreleased(), there.GetRefundedMinor()
	switch {
	case there == nil && !r.ReleaseAt.IsZero():
		r.State = api.StateAccepted
	case there == nil && r.ClearedAtPayee:
		r.State = api.StateSpendable
	case there == nil:
		r.State = api.StateAccepted
		// An advice can clear a payment hours before its entry arrives.
		if b, _ := w.payee.GetBalance(ctx, &api.GetBalanceRequest{Account: r.To}); b.GetClearedThrough() != nil && !b.ClearedThrough.AsTime().Before(r.Stamp) {
			r.State = api.StateSpendable
		}
	case there.State != api.StateFinal:
		r.State, r.FinalAtPayee, r.ExpectedFinalAtPayee = there.State, false, optionalTime(there.ExpectedFinalAt)
		r.ExpectedSpendable = optionalTime(there.ExpectedSpendableAt)
		r.Silent = slices.Compact(slices.Sorted(slices.Values(append(r.Silent, there.Silent...))))
	case r.State != api.StateFinal && r.Unreleased:
		r.State = api.StateIncoming
	case r.State != api.StateFinal:
		r.State = api.StateSpendable
	default:
		r.Silent = nil
	}
	if r.Unreleased {
		r.ExpectedSpendable = optionalTime(there.ExpectedSpendableAt)
	} else if api.StateRank(r.State) >= api.StateRank(api.StateSpendable) {
		r.ExpectedSpendable = time.Time{}
	}
	if r.PayeeSees == api.StateFinal {
		r.FinalAtPayee, r.ExpectedFinalAtPayee = true, time.Time{}
	}
	return r, nil
}

// showProgress draws a bar only if its end is known.
func (r *paymentReport) showProgress(bar *progress) {
	waited, total := r.Clock.Unix()-r.AcceptedAt.Unix(), int64(1)
	for _, e := range r.awaited() {
		if e.at.IsZero() {
			bar.show("It is "+r.State+", and when it will be final is not known. Seconds so far:", waited, 0)
			return
		}
		total = max(total, e.at.Unix()-r.AcceptedAt.Unix())
	}
	bar.show("It is "+r.State, waited, total)
}

// delay says why a wait goes on, given the last look. An outage is reported elsewhere.
func (w *watcher) delay(r *paymentReport, err error) string {
	switch {
	case client.Reason(err) == api.ReasonNotFound:
		return fmt.Sprintf("%s shows this token no such payment yet. Still waiting, since one from %s takes time to arrive.", w.at, w.home)
	case err != nil:
		return ""
	case r.State == api.StateFinal && r.ReleaseAt.After(r.Clock):
		return fmt.Sprintf("%s is final. Still waiting for its release at %s.", r.ID, spendableText(r.ReleaseAt))
	case len(r.Silent) > 0:
		return fmt.Sprintf("%s is %s. Still waiting, and there is no recent news of %s.", r.ID, r.State, strings.Join(r.Silent, ", "))
	}
	return fmt.Sprintf("%s is %s. Still waiting; `meridian payment %[1]s%[3]s` says when it should be final.", r.ID, r.State, w.env.dirFlag())
}

// reached reports whether the payment has come as far as a state.
func (w *watcher) reached(ctx context.Context, r *paymentReport, wanted string) bool {
	if wanted == api.StateSpendable && (r.Unreleased || r.PayeeSees == "" && r.ReleaseAt.After(r.Clock)) {
		return false
	}
	payee, err := w.net.Outpost(homeName(r.To))
	if w.both || err != nil || w.net.Name(payee) == w.at || wanted == api.StateAccepted || wanted == api.StateFinal {
		return api.StateRank(r.State) >= api.StateRank(wanted)
	}
	// The two intermediate states describe the payee's home. Being final here says nothing about them, so
	// this uses that outpost's last announcement, which is a light time old.
	if r.ClearedAtPayee || r.FinalAtPayee {
		return true
	}
	status, err := w.client.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil || int(payee) >= len(status.Outposts) {
		return false
	}
	reported := status.Outposts[payee]
	id, _ := w.net.ParseID(r.ID) // the outpost wrote it
	holds := func(s *api.OutpostStatus_Stream) bool { return s.Name == w.home && s.Held >= uint64(id.Number) }
	if wanted != api.StateIncoming || !slices.ContainsFunc(reported.Streams, holds) {
		return false
	}
	if r.State == api.StateAccepted {
		r.State = api.StateIncoming
	}
	return true
}
