package sim

import (
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

// schemeLoad is the state of a world whose banks return credits.
type schemeLoad struct {
	scheming bool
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
	case len(w.sales) > 0:
		w.returnRequests(lately(w, w.sales), add)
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
