package replica

import (
	"sync/atomic"

	"meridian.example/meridian/internal/ledger"
)

// dayCloser has the leader close a day at the time that the network file gives (R30).
type dayCloser struct {
	place
	state      *state
	control    committer
	committing atomic.Bool
}

// attend closes one day, however many of those times have passed since the last close.
func (d *dayCloser) attend() {
	l := d.state.ledger.Load()
	if l == nil || !d.state.leading.Load() {
		return
	}
	s := l.Summary()
	due := d.Network().Outposts[d.home].DayClose.Before(s.Reading)
	if due <= l.Genesis || !s.Serves() || !s.EveryOutpostReads(ledger.Format7) || s.Roster.Left.Has(d.home) {
		return
	}
	if due > l.Days().Last().At && d.committing.CompareAndSwap(false, true) {
		d.control.commit(ledger.Control{CloseDay: &ledger.DayClose{Due: due}}, func(error) { d.committing.Store(false) })
	}
}
