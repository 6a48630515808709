package replica

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link"
)

// explainProgress says of each outpost what holds its finality back, and which streams it is behind on.
func explainProgress(net *network.Network, news []OutpostStatus) {
	for at := range entry.Outpost(len(news)) {
		o := &news[at]
		if !o.Heard {
			continue
		}
		// Its watermarks all stand still, so the lowest says nothing about whose fault that is.
		if len(o.Watermarks) == 0 || slices.ContainsFunc(o.Alarms, stopsFinality) {
			o.HeldBackBy = at
		}
		o.Behind = make([]bool, len(o.Held))
		for s := range entry.Outpost(len(o.Held)) {
			if home := &news[s]; len(home.Held) > 0 && home.Held[s] > o.Held[s] {
				age := o.Clock.Sub(entry.Time(o.Watermarks[s])) + home.Lead
				o.Behind[s] = age-overdueAfter > net.LightTime(s, at)
			}
		}
	}
}

func stopsFinality(a Alarm) bool {
	return slices.Contains([]AlarmKind{AlarmNoMajority, AlarmRecovering, AlarmFork, AlarmDiverged, AlarmUpgrade}, a.Kind)
}

// describeLink adds the far end's news to what a link's sender knows.
//
// A sender leaves out of its backlog all that is on its way. After a blackout that can
// be the whole backlog, since a dark link keeps sending it. So while the far end says
// that it is behind, the backlog is everything that it has yet to confirm.
func describeLink(net *network.Network, news []OutpostStatus, l link.OutboundStatus) LinkStatus {
	out := LinkStatus{
		To: l.ID.To, Dark: l.Dark, BacklogEntries: l.BacklogEntries, BacklogBytes: l.BacklogBytes,
		UnconfirmedEntries: l.BacklogEntries, Use: l.Use, Loss: l.Loss, CatchUp: l.CatchUp, SentBytes: l.SentLive + l.SentBacklog,
	}
	here, far := &news[l.ID.From], &news[l.ID.To]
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
		out.CatchUp = max(l.CatchUp, net.LightTime(l.ID.From, l.ID.To))
	}
	return out
}
