package link

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

const (
	// maxReportRanges bounds the size of one stream's part of a report. Beyond it the highest gaps
	// are reported as held, so senders fill them only after lower ones have closed.
	maxReportRanges = 128
	// Each stream's length is sampled every growthStep. The samples cover over four hours, which
	// is longer than any round trip.
	growthStep    = 30 * time.Second
	growthSamples = 512
	// An outpost's last reports before a blackout come again by each longer path, some a few seconds newer. So a report ends
	// a silence only if it covers this part of it. News that really keeps coming by a detour then counts a ninth later.
	echoRatio = 10
)

// announcer keeps each outpost's newest announcement, that is, its watermarks and its report, so
// that senders can flood them. An announcement never expires.
type announcer struct {
	reports    []*report
	arrived    []time.Duration    // when each report came
	renewed    []time.Duration    // when each outpost's status last changed here
	renewedBy  []time.Duration    // when the report that changed it was made
	watermarks []*StreamWatermark // by StreamWatermark.slot
	growth     [][]sample         // each stream's length at its home
}

type sample struct {
	at    time.Duration
	count entry.Number
}

func newAnnouncer(outposts int) *announcer {
	return &announcer{
		reports: make([]*report, outposts), arrived: make([]time.Duration, outposts), renewed: make([]time.Duration, outposts),
		renewedBy: make([]time.Duration, outposts), watermarks: make([]*StreamWatermark, 2*outposts), growth: make([][]sample, outposts),
	}
}

// hearReport keeps r if it is the newest report from its outpost, and says whether it was.
func (a *announcer) hearReport(r *report, now time.Duration) bool {
	if !r.newerThan(a.reports[r.from]) {
		return false
	}
	if old := a.reports[r.from]; old == nil { // a relay may have kept it for weeks
		a.renewed[r.from], a.renewedBy[r.from] = r.made, r.made
	} else if !bytes.Equal(old.status, r.status) && (r.made-a.renewedBy[r.from]).Abs() >= (now-a.renewed[r.from])/echoRatio {
		a.renewed[r.from], a.renewedBy[r.from] = now, r.made
	}
	a.reports[r.from], a.arrived[r.from] = r, now
	g := a.growth[r.from]
	if len(g) == 0 || r.made >= g[len(g)-1].at+growthStep {
		g = slices.Delete(g, 0, len(g)/growthSamples)
		a.growth[r.from] = append(g, sample{r.made, r.held[r.from].Prefix()})
	}
	return true
}

// hearWatermark keeps m if it is newer than the one that it would replace, and says whether it
// was.
func (a *announcer) hearWatermark(m StreamWatermark) bool {
	if old := a.watermarks[m.slot()]; old != nil && !m.newerThan(*old) {
		return false
	}
	a.watermarks[m.slot()] = &m
	return true
}

// lengthAt estimates how long a stream was at its home at time t.
func (a *announcer) lengthAt(s entry.Outpost, t time.Duration) (length entry.Number, known bool) {
	g := a.growth[s]
	switch i := sort.Search(len(g), func(i int) bool { return g[i].at > t }); {
	case i == len(g):
		return 0, false
	case i == 0:
		return g[0].count, true
	default:
		before, after := g[i-1], g[i]
		share := float64(t-before.at) / float64(after.at-before.at)
		return entry.Number(float64(before.count)*(1-share) + float64(after.count)*share), true
	}
}

// report makes this outpost's next report.
func (l *Links) report(h *Holdings, parcels parcelReport, now time.Duration) *report {
	r := &report{
		from: l.Home, rank: h.Rank, seq: h.Seq, made: now, lag: l.inbox.lag(now),
		measured: true, recovering: h.Recovering, status: h.Status, contacts: h.Contacts.Version(), kept: l.keeper.report(now), parcels: parcels,
	}
	if old := l.announcer.reports[l.Home]; old != nil && old.rank == r.rank && old.seq == r.seq {
		r.turn = old.turn + 1
	}
	for _, held := range l.held {
		r.held = append(r.held, held.Coarsen(maxReportRanges))
	}
	r.tally = tallyOf(r, l.held)
	for _, in := range l.in {
		if in != nil {
			state := in.inboundState(now)
			state.litInGap = l.verdicts.standing(in.link.ID())
			r.inbound = append(r.inbound, state)
		}
	}
	return r
}
