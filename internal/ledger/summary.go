package ledger

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Summary is the committed state as of a Step, a Restore or a Move. Any other
// Control brings only Index, Lead and Plans up to date. A Summary is never
// changed, and it is all that the links may tell other outposts.
type Summary struct {
	// Index is the log index of the last command that the Summary shows.
	Index   uint64
	Format  Format
	Reading entry.Time
	View    *streamstore.View
	// Watermark is the outpost's own. Promise is zero unless one is out.
	Watermark, Promise entry.Watermark
	// Usable is the usable watermark of each stream, and Frontier the lowest,
	// which is that of HeldBackBy.
	Usable     []entry.Stamp
	Frontier   entry.Stamp
	HeldBackBy entry.Outpost
	Final      history.Point
	Lead       time.Duration
	Plans      []Plan
	Fork       string
	// ForkEnding means that the outposts to blame for the Fork are being restored, which will end it.
	ForkEnding bool
	Halted     bool
	// Unreadable describes data from another outpost that needs an upgrade here, if there is any.
	Unreadable string
	LinkCursor []byte
	Lineage    closing.Lineage
	Answer     closing.Answer
	// Recovering lasts from a restore until its closing, and CatchingUp from then until the outpost serves again.
	Recovering, CatchingUp bool
	Rank                   uint64
	// Unchecked is by stream, or nil: no survivor has yet borne out what the backup has of it.
	Unchecked []bool
	// V1Restores is by stream, or nil. Restorations are this outpost's own, oldest first.
	V1Restores   []V1Restore
	Restorations []Restoration
	// Unclaimed lists the own accounts that a restore has opened again, while they have money.
	Unclaimed []entry.Account

	serves bool
}

// Serves reports whether reads and payments may be answered.
func (s *Summary) Serves() bool { return s.serves }

// Summary gives the state as of the last of those commands. It takes no lock.
func (l *Ledger) Summary() *Summary { return l.summary.Load() }

// Unpublished reports whether there are entries that the Summary doesn't show yet.
func (l *Ledger) Unpublished() bool { return l.unpublished.Load() }

func (l *Ledger) publish(index uint64) *Summary {
	st := &l.state
	s := &Summary{
		Index: index, Format: st.Format, Reading: st.Reading, View: l.view, Final: l.tip.Point,
		Watermark: entry.Watermark{Count: l.view.Count(l.home), Time: st.Watermark},
		Usable:    st.usable(l.home),
		Lead:      st.Lead, Plans: st.Plans, Fork: st.Fork, ForkEnding: st.forkEnding(), Halted: st.Halted, LinkCursor: st.LinkCursor,
		Lineage: st.Lineage, V1Restores: st.V1Restores, Restorations: st.Restorations, Unclaimed: l.unclaimed(),
		Answer: l.answer(), Recovering: l.recovering(), CatchingUp: st.Shown != 0, Rank: l.rank(), serves: !l.unfit(),
	}
	s.Unreadable = l.describeUnreadable()
	if st.Promise.Time > entry.Stamp(st.Reading) {
		s.Promise = st.Promise
	}
	for _, count := range st.Unchecked {
		s.Unchecked = append(s.Unchecked, count > 0)
	}
	s.Frontier, s.HeldBackBy = st.frontier(l.home)
	l.unpublished.Store(false)
	l.summary.Store(s)
	return s
}

// publishSettings shows an operator's change at once. The rest of the Summary
// stays as it was, because it describes the step whose work may still be running.
func (l *Ledger) publishSettings(index uint64) {
	s := *l.Summary()
	s.Index, s.Lead, s.Plans = index, l.state.Lead, l.state.Plans
	l.summary.Store(&s)
}
