package sim

import (
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/ledger/request"
)

// schemeLoad is the state of a world whose banks return credits, and whose holders ask each other for money.
type schemeLoad struct {
	scheming bool
	// asks are the requests to pay that have been accepted, oldest first.
	asks []sale
	// expiries are the feeds that follow them.
	expiries []*expiryFeed
}

// alone makes a batch of one request. A freeze, an unfreeze or a return is a bank's two times in three, as its key decides, and else an operator's.
func alone(r ledger.Request) *ledger.Batch {
	b := &ledger.Batch{Requests: []ledger.Request{r}}
	if staffs := r.Kind == entry.Freeze || r.Kind == entry.Unfreeze || r.Kind == request.Return; staffs && !strings.HasPrefix(r.Key, "key") {
		b.Bank = entry.Bank{ID: 1, Accounts: entry.RangesOf(entry.AccountRange{First: 1, Last: watchedAccounts})}
	}
	return b
}

// schemeRequests draws requests that are to race each other.
func (w *World) schemeRequests(home entry.Outpost, add func(ledger.Request)) {
	switch dice := w.rand.IntN(100); {
	case dice < 10:
		add(ledger.Request{Kind: entry.Unfreeze, From: w.PoorAccount(home)})
	case dice < 40:
		w.askForMoney(home, add)
	case dice < 70 && len(w.asks) > 0:
		for s, more := lately(w, w.asks), true; more; more = w.rand.IntN(2) == 0 {
			r := pick(w.Sim, ledger.Request{Kind: request.Honour, Amount: s.amount}, ledger.Request{Kind: request.Honour, Amount: s.amount}, ledger.Request{Kind: entry.Decline})
			r.From, r.To, r.Of = s.to, s.from, &s.id
			add(r)
		}
	case len(w.sales) > 0:
		w.returnRequests(lately(w, w.sales), add)
	}
}

// askForMoney now and then sends a flood, or asks an account that may be closed, or lost in a restore.
func (w *World) askForMoney(home entry.Outpost, add func(ledger.Request)) {
	r := ledger.Request{Kind: entry.Ask, From: w.PoorAccount(home), To: w.PoorAccount(w.anyOutpost()), Amount: 1 + entry.Amount(w.rand.IntN(poor/10))}
	if len(w.opened) > 0 && w.rand.IntN(5) == 0 {
		r.To, r.Amount = lately(w, w.opened), 1
	}
	r.Release = ledger.ReleaseAfter(w.Net.Mission(ms + w.upTo(pick(w.Sim, 300*ms, 5*time.Second, time.Minute))))
	n := 1
	if w.rand.IntN(30) == 0 {
		n = holding.MostUnpaid + 2
	}
	for ; n > 0 && r.From != r.To; n-- {
		add(r)
	}
}

// returnRequests races a sale's returns with its refunds, and with freezes of its payee.
func (w *World) returnRequests(s sale, add func(ledger.Request)) {
	if w.rand.IntN(4) == 0 {
		add(ledger.Request{Kind: entry.Freeze, From: s.to})
	}
	why, err := entry.ParseReturnReason(pick(w.Sim, "AC06", "FRAD"))
	w.Must(err)
	for more := true; more; more = w.rand.IntN(2) == 0 {
		r := pick(w.Sim, ledger.Request{Kind: request.Return, Why: why}, ledger.Request{Kind: request.Return, Why: why}, ledger.Request{Kind: request.Refund})
		r.From, r.To, r.Of, r.Amount = s.to, s.from, &s.id, pick(w.Sim, s.amount, 1+s.amount/3)
		add(r)
	}
}
