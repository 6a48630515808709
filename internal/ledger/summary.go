package ledger

import (
	"time"

	"meridian.example/meridian/internal/closing"
	"meridian.example/meridian/internal/entry"
	"meridian.example/meridian/internal/history"
	"meridian.example/meridian/internal/store"
)

// Summary is the committed state as of a Step or a Restore. It is never changed,
// and it is all that the links may tell other outposts.
type Summary struct {
	// Index is that command's index in the log.
	Index   uint64
	Format  Format
	Reading entry.Time
	View    *store.View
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
	Halted     bool
	// Unreadable describes data from another outpost that needs an upgrade here, if there is any.
	Unreadable string
	LinkCursor []byte
	Lineage    closing.Lineage
	// Eras is by stream, or nil. Restorations are this outpost's own, oldest first.
	Eras         []Era
	Restorations []Restoration
}

// Era is a stream's latest restoration.
func (s *Summary) Era(stream entry.Outpost) Era { return eraOf(s.Eras, stream) }

// Summary gives the state as of the last Step or Restore. It takes no lock.
func (l *Ledger) Summary() *Summary { return l.summary.Load() }

// Unpublished reports whether there are entries that the Summary doesn't show yet.
func (l *Ledger) Unpublished() bool { return l.unpublished.Load() }

func (l *Ledger) publish(index uint64) *Summary {
	st := &l.state
	s := &Summary{
		Index: index, Format: st.Format, Reading: st.Reading, View: l.view, Final: l.tip.Point,
		Watermark: entry.Watermark{Count: l.view.Count(l.home), Time: st.Watermark},
		Usable:    make([]entry.Stamp, l.outposts),
		Lead:      st.Lead, Plans: st.Plans, Fork: st.Fork, Halted: st.Halted, LinkCursor: st.LinkCursor,
		Lineage: st.Lineage, Eras: st.Eras, Restorations: st.Restorations,
	}
	s.Unreadable = l.describeUnreadable()
	if st.Promise.Time > entry.Stamp(st.Reading) {
		s.Promise = st.Promise
	}
	for i, m := range st.Marks {
		s.Usable[i] = m.Usable
	}
	s.Usable[l.home] = st.Watermark
	// Every outpost counts, however long it has been silent (R3).
	for i, usable := range s.Usable {
		if i == 0 || usable < s.Frontier {
			s.Frontier, s.HeldBackBy = usable, entry.Outpost(i)
		}
	}
	l.unpublished.Store(false)
	l.summary.Store(s)
	return s
}
