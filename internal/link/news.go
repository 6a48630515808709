package link

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

const (
	// maxReportRanges bounds one stream's part of a report. Beyond it, the
	// highest gaps are left out, and are asked for once lower ones have closed.
	maxReportRanges = 128
	// A stream's growth is sampled this often, for longer than any round trip.
	growthStep    = 30 * time.Second
	growthSamples = 512
)

// news is the newest word from each outpost, kept for ever.
type news struct {
	reports []*report
	arrived []time.Duration // when each report came
	marks   []*StreamWatermark         // by Mark.slot
	growth  [][]sample      // each stream's length at its home
	// latest is each stream's mark with the highest clock. Any goroutine may read it.
	latest []atomic.Pointer[StreamWatermark]
}

type sample struct {
	at    time.Duration
	count entry.Number
}

func newNews(outposts int) *news {
	return &news{
		reports: make([]*report, outposts), arrived: make([]time.Duration, outposts),
		marks: make([]*StreamWatermark, 2*outposts), growth: make([][]sample, outposts),
		latest: make([]atomic.Pointer[StreamWatermark], outposts),
	}
}

// hearReport keeps r if it is news, and says whether it was.
func (n *news) hearReport(r *report, now time.Duration) bool {
	if !r.newerThan(n.reports[r.from]) {
		return false
	}
	n.reports[r.from], n.arrived[r.from] = r, now
	g := n.growth[r.from]
	if len(g) == 0 || r.made >= g[len(g)-1].at+growthStep {
		g = slices.Delete(g, 0, len(g)/growthSamples)
		n.growth[r.from] = append(g, sample{r.made, r.held[r.from].Prefix()})
	}
	return true
}

// hearMark keeps m if it is news, and says whether it was.
func (n *news) hearMark(m StreamWatermark) bool {
	// A promise keeps the count that it was made at, so it tells nothing of its clock's time.
	if old := n.latest[m.Stream].Load(); !m.Promise && (old == nil || m.Clock > old.Clock) {
		n.latest[m.Stream].Store(&m)
	}
	if old := n.marks[m.slot()]; old != nil && !m.newerThan(*old) {
		return false
	}
	n.marks[m.slot()] = &m
	return true
}

// LatestWatermarks gives, by stream, the last watermark that its home is known to
// have made, or the zero Mark. It takes no lock.
func (l *Links) LatestWatermarks() []StreamWatermark {
	marks := make([]StreamWatermark, len(l.news.latest))
	for s := range marks {
		if m := l.news.latest[s].Load(); m != nil {
			marks[s] = *m
		}
	}
	return marks
}

// lengthAt estimates how long a stream was at its home at time t.
func (n *news) lengthAt(s entry.Outpost, t time.Duration) (length entry.Number, known bool) {
	g := n.growth[s]
	switch i := sort.Search(len(g), func(i int) bool { return g[i].at > t }); {
	case i == len(g):
		return 0, false
	case i == 0:
		return g[0].count, true
	default:
		a, b := g[i-1], g[i]
		share := float64(t-a.at) / float64(b.at-a.at)
		return entry.Number(float64(a.count)*(1-share) + float64(b.count)*share), true
	}
}

// report describes this outpost.
func (l *Links) report(h *Holdings, now time.Duration) *report {
	r := &report{
		from: l.Home, rank: h.Rank, seq: h.Seq, made: now, lag: l.inbox.lag(now),
		recovering: h.Recovering, note: h.Status,
	}
	if old := l.news.reports[l.Home]; old != nil && old.rank == r.rank && old.seq == r.seq {
		r.turn = old.turn + 1
	}
	for _, held := range l.held {
		r.held = append(r.held, held.Coarsen(maxReportRanges))
	}
	for _, in := range l.in {
		if in != nil {
			r.hears = append(r.hears, in.hearing(now))
		}
	}
	return r
}
