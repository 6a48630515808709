package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A replica is slow in a round if its wait is slowFactor times that of a majority of the others, and slowMargin
	// more. Equal machines differ by a factor of two, and a hand-over costs about the margin.
	slowFactor = 3
	slowMargin = 10 * time.Millisecond
	// It is sick once its slow rounds outnumber the others by sickRounds, and well once they no longer outnumber
	// them. A stall shows for a span, so it takes three stalls in a row.
	sickRounds = 25
	// The others count by the worst quarter of their last usualRounds too. So on machines that all stall now and
	// then, none is sick for its turn, while one episode such as a restart is overlooked.
	usualRounds = 100
	// A replica is out of touch on a link once it has had no sign, in missedSigns different seconds in which a peer had one.
	missedSigns = 3
	signRounds  = int(time.Second / Round)
)

// Verdict is what is known of one replica's health.
type Verdict struct {
	// Figures is nil for a replica that is silent, or that runs a release without them. It is read-only.
	Figures *Figures
	// OutOfTouch lists the indexes in Figures.Links at which peers are in touch and it is not.
	OutOfTouch []int
	// Slow says that it has kept making others wait far longer than a majority does. Waited is a running mean of its slow rounds.
	Slow   bool
	Waited Waits
	// usual is the greater of its wait now and the wait that it exceeded in a quarter of usualRounds.
	usual time.Duration
}

// Stuck reports whether one of its loops is.
func (v *Verdict) Stuck() bool { return v.Figures != nil && v.Figures.Stuck != "" }

// Sick reports whether anything is known to be wrong with it.
func (v *Verdict) Sick() bool { return v.Stuck() || len(v.OutOfTouch) > 0 || v.Slow }

// Cause is the root of a slow replica's waits. A process that doesn't run is late with everything else too, and
// by a few times as much, since a write or a round trip needs it to run more than once.
func (v *Verdict) Cause() Cause {
	const knockOn = 6
	longest := slices.Max(v.Waited[:])
	if knockOn*v.Waited[Unscheduled] > longest {
		return Unscheduled
	}
	return Cause(slices.Index(v.Waited[:], longest))
}

// Compare ranks replicas, the healthiest first. Missing figures are worse than all but being stuck.
func Compare(a, b *Verdict) int {
	return cmp.Or(
		compareFlaws(a.Stuck(), b.Stuck()), compareFlaws(a.Figures == nil, b.Figures == nil),
		cmp.Compare(len(a.OutOfTouch), len(b.OutOfTouch)), compareFlaws(a.Slow, b.Slow),
	)
}

func compareFlaws(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// YieldsTo reports whether a leader with this verdict should hand over to a peer.
func (v *Verdict) YieldsTo(peer *Verdict) bool {
	switch {
	case !v.Sick() || Compare(peer, v) >= 0:
		return false
	case v.Stuck() && peer.Figures != nil:
		// When all are nearly stuck, they take turns to pass the limit.
		return 2*max(peer.Figures.Stalled, peer.usual) < v.Figures.Stalled
	}
	return true
}

// Judge compares the replicas of an outpost. It is not safe for concurrent use.
type Judge struct {
	replicas []record
	round    int
}

// record is what a Judge remembers of one replica.
type record struct {
	Verdict
	waits []time.Duration // of up to usualRounds
	score int
	links []touch
}

// touch is what a Judge remembers of one of a replica's link counters.
type touch struct {
	count uint64
	rose  bool
	// missed counts the peers' signs since its own last one. The last of either was in the round at.
	missed, at int
}

// NewJudge makes the judge of an outpost of the given size.
func NewJudge(replicas int) *Judge { return &Judge{replicas: make([]record, replicas)} }

// Look takes the latest figures by slot, nil where there are none, and gives the verdicts. Call it once a Round.
func (j *Judge) Look(figures []*Figures) []Verdict {
	j.round++
	for slot, f := range figures {
		j.replicas[slot].take(f)
	}
	verdicts := make([]Verdict, len(figures))
	for slot := range j.replicas {
		if r := &j.replicas[slot]; r.Figures != nil {
			j.compareLinks(r)
			j.compareWaits(r)
			verdicts[slot] = r.Verdict
		}
	}
	return verdicts
}

func (r *record) take(f *Figures) {
	if r.Figures = f; f == nil {
		r.waits, r.links = nil, nil
		return
	}
	r.waits = append(r.waits[max(len(r.waits)-usualRounds+1, 0):], f.Waits.Total())
	if r.usual = f.Waits.Total(); len(r.waits) > usualRounds/4 {
		sorted := slices.Clone(r.waits)
		slices.Sort(sorted)
		r.usual = max(r.usual, sorted[len(sorted)-1-usualRounds/4])
	}
	if len(r.links) != len(f.Links) {
		r.links = make([]touch, len(f.Links))
	}
	for i, count := range f.Links {
		t := &r.links[i]
		t.count, t.rose = count, count != t.count
	}
}

// compareLinks counts signs and not time. So a dark link moves nothing, whoever heard it last.
func (j *Judge) compareLinks(r *record) {
	r.OutOfTouch = nil
	for i := range r.links {
		t := &r.links[i]
		switch {
		case t.rose:
			t.missed, t.at = 0, j.round
		case j.round-t.at >= signRounds && slices.ContainsFunc(j.replicas, func(o record) bool { return i < len(o.links) && o.links[i].rose }):
			t.missed, t.at = t.missed+1, j.round
		}
		if t.missed >= missedSigns {
			r.OutOfTouch = append(r.OutOfTouch, i)
		}
	}
}

// compareWaits asks whether a majority would be quicker without r. If not, payments wait as long whoever leads.
func (j *Judge) compareWaits(r *record) {
	quicker := 0
	for i := range j.replicas {
		if other := &j.replicas[i]; other != r && r.slowerThan(other) {
			quicker++
		}
	}
	if quicker > len(j.replicas)/2 {
		r.score = min(r.score+1, sickRounds)
		for c, wait := range r.Figures.Waits {
			r.Waited[c] += (wait - r.Waited[c]) / time.Duration(r.score)
		}
	} else {
		r.score = max(r.score-1, 0)
	}
	r.Slow = r.score == sickRounds || r.Slow && r.score > 0
}

func (r *record) slowerThan(other *record) bool {
	if other.Figures == nil || other.Stuck() {
		return false
	}
	own := r.Figures
	// A busy replica is excused, unless its machine keeps it from the cores far longer than the other's does.
	overloaded := own.CPU.busy() && own.CPU.Queued < slowFactor*other.Figures.CPU.Queued+starvedFor
	return !overloaded && own.Waits.Total() > slowFactor*other.usual+slowMargin
}
