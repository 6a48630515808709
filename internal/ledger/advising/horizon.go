package advising

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/intake"
)

// Horizon is how far back a step may read (R28). What lies before it may be cold, and on a bounded disk only in a store.
// It is replicated and only rises, so a report that goes back, or a new leader that has none, can't make an advice read there.
// Its fields are part of the stored format.
type Horizon struct {
	// Stamp holds for every stream, and Own for the outpost's own too, whose advices end at the last entry that another outpost holds.
	Stamp entry.Stamp
	Own   entry.Number
}

// raiseHorizon follows a step that has every other outpost's report. It stays behind all that the next advices should read.
func (ad *Adviser) raiseHorizon(next *intake.Step) {
	if ad.Format.Get() < formats.V7 || next.Confirmed == nil {
		return
	}
	stamp, own := ad.Streams.Tip.Stamp, ad.Streams.Tip.Counts[ad.Home]
	for o := range entry.Outpost(len(next.Confirmed)) {
		if o != ad.Home && !(ad.Roster.Vacant | ad.Roster.Left).Has(o) {
			stamp, own = min(stamp, next.Confirmed[o]), min(own, next.Seconded)
		}
	}
	for i := range ad.Author.Drafts {
		stamp = min(stamp, ad.Author.Drafts[i].readsFrom())
	}
	ad.Horizon = Horizon{max(ad.Horizon.Stamp, stamp), max(ad.Horizon.Own, own)}
}

// readsFrom is a stamp up to which the draft reads no more entries, unless its base goes back.
func (d *Draft) readsFrom() entry.Stamp {
	switch {
	case d.Earlier != nil:
		return 0
	case d.Goal != nil || d.Due == 0: // a round may have been dropped half-way
		return d.Floor
	}
	return max(d.Floor, d.Through)
}

// LowerHorizon follows a restore's closing that has moved the final history back.
func (ad *Adviser) LowerHorizon() {
	tip := &ad.Streams.Tip
	ad.Horizon = Horizon{min(ad.Horizon.Stamp, tip.Stamp), min(ad.Horizon.Own, tip.Counts[ad.Home])}
}
