package ledger

import (
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/detailing"
)

const detailsDir = "details"

// detailsWork is what it costs to replay the saving of an own entry's details, in units of one entry taken in.
const detailsWork = 2

func (l *Ledger) detailsNames() detailing.Names {
	return detailing.Names{Home: l.Home, Closings: l.recovery.Closings, Drops: l.keys.Drops, Retired: l.Roster.Retired()}
}

func (l *Ledger) publishDetails() *detailing.View {
	counts := make([]entry.Number, l.streams.View.Streams())
	for s := range counts {
		counts[s] = l.streams.View.Count(entry.Outpost(s))
	}
	st := l.recovery
	return l.details.Publish(detailing.Standing{
		Names: l.detailsNames(), Roster: l.Roster, Counts: counts,
		Sends: l.streams.CommonFormat >= Format7 && !st.Recovering() && st.Tail == nil,
	})
}

// OwedFiles is detailing.View.Owed, for the names that a snapshot gives its files.
func OwedFiles(s *Summary, reported []entry.Number) func(name string) bool {
	owed := s.Details.Owed(reported)
	return func(name string) bool {
		file, ofDetails := strings.CutPrefix(name, detailsDir+"/")
		return ofDetails && owed(file)
	}
}

// beginParcels gives the step's work on its parcels.
func (l *Ledger) beginParcels(next *Step) func() detailing.Arrived {
	at, outposts := l.details.At(l.detailsNames()), l.Outposts
	return func() detailing.Arrived {
		if len(next.Parcels) > 0 { // if the coder is slower than the links, steps must wait for it and payments must not
			l.details.Log.Code()
		}
		return at.Unpack(next.Parcels, outposts)
	}
}

// installDetails needs the lock.
func (l *Ledger) installDetails(in *arrival) {
	l.details.NoteAwaited(in.Detailed)
	if l.details.Install(&in.parcels); in.parcels.Records > 0 {
		l.upkeep.details.wake()
	}
	if l.work += in.parcels.Work; in.parcels.Refused > 0 {
		l.log.Warn("parcels of details could not be read, and were dropped", "parcels", in.parcels.Refused)
	}
}

// followReports tells a leaver's wind-up whether its details have all been delivered. It needs the lock.
func (l *Ledger) followReports(next *Step) {
	reported := next.Reported
	if next.LastClosing != l.recovery.Closings.ID() {
		reported = nil
	}
	l.clerk.Undelivered = l.Roster.Leaving.Has(l.Home) && !l.details.Delivered(l.detailsNames(), l.Roster, reported)
}

// keepUpWithDetails is keepUp for the log of details.
func (l *Ledger) keepUpWithDetails(wake bool) error {
	if wake && l.details.Log.Due() {
		l.upkeep.details.wake()
	}
	return l.upkeep.details.catchUp(l.details.Log.Behind)
}
