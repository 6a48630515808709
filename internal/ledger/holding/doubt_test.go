package holding_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

// submitInDoubt commits a batch under a clock reading that may be behind, and gives its last row's answer.
func submitInDoubt(o *Outpost, b *ledger.Batch) ledger.Answer {
	p, err := ledger.Prepare(b, o.Self)
	Must(o.T, err)
	p.Done = func() { Must(o.T, p.Err) }
	o.Commit(ledger.WithDoubt(ledger.Proposals{p}.Command(o.Writes, o.Clock), true), ledger.Proposals{p})
	return p.Receipt.Answers[len(b.Requests)-1]
}

func TestNoWaitIsCountedFromAClockInDoubt(t *testing.T) {
	const wait, cut = 4 * time.Hour, 6 * time.Hour
	dated := ledger.Request{From: customer, To: shop, Amount: 7, Release: ledger.ReleaseAfter(wait)}
	alone := func(r ledger.Request) func(string) *ledger.Batch {
		return func(key string) *ledger.Batch {
			r.Key = key
			return &ledger.Batch{Requests: []ledger.Request{r}}
		}
	}
	for name, batch := range map[string]func(key string) *ledger.Batch{
		"a hold":          alone(hold(customer, shop, 7, wait)),
		"a dated payment": alone(dated),
		"a row of a batch": func(key string) *ledger.Batch {
			plain := ledger.Request{From: shop, To: visitor, Amount: 1, Key: key}
			return &ledger.Batch{Requests: append([]ledger.Request{plain}, alone(dated)(key).Requests...)}
		},
		"an atomic batch": func(key string) *ledger.Batch {
			return &ledger.Batch{Atomic: true, Key: key, Requests: []ledger.Request{dated}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			mars := NewFoundedOutposts(t)[Mars]
			mars.Submit(batch("before"))
			Want(t, "a retry in doubt", submitInDoubt(mars, batch("before")).Outcome, ledger.Accepted)
			Want(t, "a new request in doubt", submitInDoubt(mars, batch("new")), ledger.Answer{Outcome: ledger.Invalid, Reason: request.ClockInDoubt})

			mars.Tick(cut)
			answers := mars.Submit(batch("new"))
			terms := mars.Row(Mars, answers[len(answers)-1].Number).Extras.Fields()
			Want(t, "the wait, once the clock has caught up", max(terms.Until, terms.Release).Sub(mars.Clock), wait)
		})
	}
}

func TestAClockInDoubtStopsNoPaymentThatGivesItsTime(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	r := ledger.Request{From: customer, To: shop, Amount: 7, Key: "k", Release: ledger.ReleaseAt(mars.Clock.Add(Day))}
	Want(t, "the payment", submitInDoubt(mars, &ledger.Batch{Requests: []ledger.Request{r}}).Outcome, ledger.Accepted)
}

func TestNoHoldIsCapturedByAClockInDoubt(t *testing.T) {
	for cut, want := range map[time.Duration]request.Reason{3 * time.Hour: 0, 6 * time.Hour: request.HoldExpired} {
		mars := NewFoundedOutposts(t)[Mars]
		id := entry.ID{Stream: Mars, Number: mars.Request(hold(customer, shop, 7, 4*time.Hour)).Number}
		batch := &ledger.Batch{Requests: []ledger.Request{{Kind: request.Capture, From: customer, To: shop, Amount: 7, Of: &id, Key: "k"}}}
		Want(t, "a capture in doubt", submitInDoubt(mars, batch), ledger.Answer{Outcome: ledger.Invalid, Reason: request.ClockInDoubt})
		mars.Tick(cut)
		Want(t, "its refusal, once the clock has caught up", mars.Submit(batch)[0].Reason, want)
	}
}
