package sim

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/storage/calendar"
)

// datedLoad is the state of a world whose clients date some of their payments.
type datedLoad struct {
	// One payment in datedOneIn is dated, or none if that is 0.
	datedOneIn  int
	lastRelease entry.Time
}

// DatePayments has clients date some of their payments. Call it before the machines start.
func (w *World) DatePayments() {
	w.datedOneIn = pick(w.Sim, 2, 3, 8)
	w.Options.Ledger.Dated = dating.Options{PerStep: pick(w.Sim, 10, 100, 0), Calendar: calendar.Options{InMemory: pick(w.Sim, 8, 64, 0)}}
}

// someRelease draws a payment's release time. Many share one, and some have passed when they arrive.
func (w *World) someRelease() ledger.ReleaseTime {
	if w.datedOneIn == 0 || w.rand.IntN(w.datedOneIn) != 0 {
		return 0
	}
	at := w.missionTime().Add(w.Net.Mission(w.upTo(pick(w.Sim, 300*ms, 3*time.Second, 15*time.Second))))
	at -= at % entry.Time(w.Net.Mission(pick(w.Sim, ms, 100*ms, time.Second)))
	w.lastRelease = max(w.lastRelease, at)
	return ledger.ReleaseAt(at)
}

// awaitReleases waits until every replica has made all dated payments available, and counts the entries that released them.
func (w *World) awaitReleases() {
	if w.lastRelease == 0 && !w.shopping {
		return
	}
	for _, m := range w.staying() {
		settled := false
		w.Await(2*time.Minute, m.String()+" to release every dated payment", func() bool {
			m.Receive(0, func(r *replica.Replica) {
				r.ReadAsync(func(l *ledger.Ledger, err error) {
					if settled = err == nil && l.FinalPosition() >= w.total() && w.allAvailable(l); settled {
						w.count[m.Home] = max(w.count[m.Home], l.Summary().Watermark.Count)
					}
				})
			})
			w.Sim.Run(50 * ms)
			return settled
		})
	}
}

// allAvailable reports whether each account of an outpost at rest can spend exactly its final balance.
func (w *World) allAvailable(l *ledger.Ledger) bool {
	accounts := append([]entry.Account(nil), w.opened...)
	for _, o := range w.openings {
		accounts = append(accounts, o.Account)
	}
	for newcomer := range w.furnished.All() {
		for number := range uint32(accountsEach) {
			accounts = append(accounts, entry.NewAccount(newcomer, number+1))
		}
	}
	for _, id := range accounts {
		if b, err := l.Balance(id); err == nil && b.AtHome && (b.DatedIn != 0 || b.Available != b.Final) {
			return false
		}
	}
	return true
}
