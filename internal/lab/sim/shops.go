package sim

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

// shopLoad is the state of a world whose clients do what shops and their banks do.
type shopLoad struct {
	shopping bool
	// holds and sales have been accepted, oldest first.
	holds, sales []sale
	// closing has the accounts whose closure has been asked for.
	closing map[entry.Account]bool
	freezes
}

type sale struct {
	id       entry.ID
	from, to entry.Account
	amount   entry.Amount
}

// fieldsOf gives those of the entry that a request asks for.
func fieldsOf(r *ledger.Request) check.Fields {
	f := check.Fields{Kind: r.Kind, From: r.From, To: r.To, Amount: r.Amount, Memo: r.Memo, Release: entry.Time(r.Release)}
	switch r.Kind {
	case entry.Open:
		f.To = 0
	case entry.Hold:
		f.Held, f.Amount, f.Release = r.Amount, 0, 0
	case entry.Limit, entry.Ask:
		f.Amount, f.Release = 0, 0
	case request.Capture, request.Refund, request.Return, request.Honour:
		f.Kind = entry.Payment
	}
	return f
}

func (w *World) noteSale(r *ledger.Request, id entry.ID) {
	switch s := (sale{id, r.From, r.To, r.Amount}); {
	case !w.shopping:
	case r.Kind == entry.Hold:
		w.holds = append(w.holds, s)
	case r.Kind == entry.Ask:
		w.asks = append(w.asks, s)
	case r.Kind == request.Capture, r.Kind == request.Honour, r.Kind == entry.Payment && r.To.Number() <= watchedAccounts:
		w.sales = append(w.sales, s)
	}
}

// lately draws from a list that is not empty, and mostly from its end.
func lately[T any](w *World, all []T) T {
	return all[len(all)-1-w.rand.IntN(min(len(all), pick(w.Sim, 3, 30, len(all))))]
}

// shopRequests draws requests that are to race each other.
func (w *World) shopRequests(home entry.Outpost) (rs []ledger.Request) {
	some := func(most entry.Amount) entry.Amount { return 1 + entry.Amount(w.rand.Int64N(int64(most))) }
	add := func(r ledger.Request) {
		r.Key = w.newKey()
		r.Details = w.someDetails(&r)
		if w.tellBanks(&r); r.Kind == entry.Close {
			w.closing[r.From] = true
		}
		rs = append(rs, r)
	}
	if w.scheming && w.rand.IntN(2) == 0 {
		w.schemeRequests(home, add)
		return rs
	}
	customer, shop := w.PoorAccount(home), w.PoorAccount(pick(w.Sim, home, w.anyOutpost()))
	switch dice := w.rand.IntN(100); {
	case dice < 25 && len(w.holds) > 0:
		for h := lately(w, w.holds); len(rs) == 0 || w.rand.IntN(2) == 0; {
			r := pick(w.Sim, ledger.Request{Kind: entry.Void}, ledger.Request{Kind: request.Capture, Amount: some(h.amount + 9)}, ledger.Request{Kind: request.Capture, Amount: h.amount})
			r.From, r.To, r.Of, r.ByPayee = h.from, h.to, &h.id, h.from != h.to && h.from.Home() == h.to.Home() && w.rand.IntN(2) == 0
			add(r)
		}
	case dice < 50 && len(w.sales) > 0:
		for s := lately(w, w.sales); len(rs) == 0 || w.rand.IntN(2) == 0; {
			add(ledger.Request{Kind: request.Refund, From: s.to, To: s.from, Amount: some(s.amount), Of: &s.id})
		}
	case dice < 62:
		add(ledger.Request{From: customer, To: shop, Amount: some(poor / 10)})
		rs = append(rs, ledger.Request{Kind: request.Cancel, From: customer, Key: rs[0].Key})
	case dice < 68 && len(w.opened) > 0:
		a, b := lately(w, w.opened), pick(w.Sim, lately(w, w.opened), w.RichAccount(w.anyOutpost()))
		add(ledger.Request{Kind: entry.Rename, From: a, Memo: w.text("Leaver")})
		if a != b {
			add(ledger.Request{Kind: entry.Close, From: a, To: b})
		}
		if a != b && b.Number() > accountsEach {
			add(ledger.Request{Kind: entry.Close, From: b, To: a})
		}
	case dice < 70:
		add(ledger.Request{Kind: entry.Limit, From: pick(w.Sim, entry.NewAccount(home, 1), w.RichAccount(home)), Amount: pick(w.Sim, some(20*poor), rich)})
	case dice < 76 && w.longTexts:
		add(ledger.Request{Kind: entry.Limit, From: w.RichAccount(home), Memo: entry.NoLimit})
		add(ledger.Request{Kind: entry.Rename, From: w.RichAccount(home), Memo: w.text(w.newKey())})
	default:
		wait := w.Net.Mission(ms + w.upTo(pick(w.Sim, 300*ms, 3*time.Second, 15*time.Second)))
		add(ledger.Request{Kind: entry.Hold, From: customer, To: shop, Amount: some(poor / 3), Release: ledger.ReleaseAfter(wait)})
	}
	return rs
}

// awaitForwards waits until no more money goes from one closed account to the next.
func (w *World) awaitForwards() {
	for rounds, before := 0, entry.Position(0); w.shopping && before != w.total(); rounds++ {
		w.Require(rounds < 20, "closed accounts go on passing money round")
		before = w.total()
		w.awaitReleases()
	}
}
