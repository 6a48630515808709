package replica

import (
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link"
)

// explainProgress says of each outpost what holds its finality back, and which streams it is behind on.
func explainProgress(net *network.Network, statuses []OutpostStatus) {
	for at := range entry.Outpost(len(statuses)) {
		o := &statuses[at]
		if !o.Heard {
			continue
		}
		// An outpost that can't finalize has stopped all its watermarks, so the lowest one does not show the cause.
		if len(o.Watermarks) == 0 || slices.ContainsFunc(o.Alarms, stopsFinality) {
			o.HeldBackBy = at
		}
		o.Behind = make([]bool, len(o.Held))
		for s := range entry.Outpost(len(o.Held)) {
			if home := &statuses[s]; len(home.Held) > 0 && home.Held[s] > o.Held[s] {
				age := o.Clock.Sub(entry.Time(o.Watermarks[s])) + home.Lead
				o.Behind[s] = age > overdueAfter && age-overdueAfter > net.LightTime(s, at)
			}
		}
	}
}

func stopsFinality(a Alarm) bool {
	return slices.Contains([]AlarmKind{AlarmNoMajority, AlarmRecovering, AlarmFork, AlarmDiverged, AlarmUpgrade}, a.Kind)
}

// describeLink adds the far end's status to what a link's sender knows.
//
// A sender leaves out of its backlog all that is on its way. After a blackout that can
// be the whole backlog, since a dark link keeps sending it. So while the far end says
// that it is behind, the backlog is everything that it has yet to confirm.
func describeLink(net *network.Network, statuses []OutpostStatus, l link.OutboundStatus) *api.LinkStatus {
	out := &api.LinkStatus{
		From: net.Name(l.ID.From), To: net.Name(l.ID.To), Dark: l.Dark, BacklogEntries: l.BacklogEntries, BacklogBytes: l.BacklogBytes,
		UnconfirmedEntries: l.BacklogEntries, Use: l.Use, Loss: l.Loss, CatchUp: durationpb.New(l.CatchUp),
		Delay: durationpb.New(l.Delay), Rate: l.Rate, FileDelay: durationpb.New(l.FileDelay), FileRate: l.FileRate,
	}
	here, far := &statuses[l.ID.From], &statuses[l.ID.To]
	if l.Dark || len(far.Held) == 0 {
		return out
	}
	var lacking uint64
	for s, held := range here.Held {
		if held > far.Held[s] {
			lacking += uint64(held - far.Held[s])
		}
	}
	out.UnconfirmedEntries = max(lacking, l.BacklogEntries)
	if far.Behind[l.ID.From] {
		out.BacklogEntries, out.BacklogBytes = out.UnconfirmedEntries, uint64(l.BytesPerEntry*float64(out.UnconfirmedEntries))
		out.CatchUp = durationpb.New(max(l.CatchUp, net.LightTime(l.ID.From, l.ID.To)))
	}
	return out
}
