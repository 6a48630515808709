package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

const (
	// A replica is slow in a round if its waits are slowFactor times those of a majority of the others, cause by cause, and
	// slowMargin more. Equal machines differ by a factor of two, and a hand-over costs about the margin.
	slowFactor = 3
	slowMargin = 10 * time.Millisecond
	// A lack of CPU is its machine's fault if the others' have roomMargin percent of the cores more to give.
	roomMargin = 40
	// It is sick once sickRounds of the last usualRounds were slow, and well once sickRounds in a row were not. A stall shows for
	// a span, so it takes three stalls, or two if they last longStall, since such a round counts twice.
	sickRounds = 25
	longStall  = 250 * time.Millisecond
	// It must also wait longer than the others did in their worst sickRounds. So on machines that all stall now and
	// then, none is sick for its turn, while one episode such as a restart is overlooked.
	usualRounds = 100
	// A replica is deaf to an outpost once it has heard nothing from it, in missedSigns different seconds in which a peer did.
	// That lapses once no peer has for darkRounds either.
	missedSigns = 4
	signRounds  = int(time.Second / Round)
	darkRounds  = 30 * signRounds
)

// Verdict is what is known of one replica's health.
type Verdict struct {
	// Figures is nil for a replica that is silent, or that runs a release without them. It is read-only.
	Figures *Figures
	// Deaf lists the outposts that peers hear and it doesn't.
	Deaf []entry.Outpost
	// Slow says that it has kept making others wait far longer than a majority does. Waited is a running mean of its slow rounds.
	Slow   bool
	Waited Waits
	// usual is the greater of its wait now and the wait that it exceeded in sickRounds of usualRounds.
	usual time.Duration
	// everywhere has the faults that all the replicas which are heard have.
	everywhere Faults
}

// Stuck reports whether one of its loops is.
func (v *Verdict) Stuck() bool { return v.Figures != nil && v.Figures.Stuck != "" }

// Has reports whether it has any of the faults.
func (v *Verdict) Has(faults Faults) bool { return v.Figures != nil && v.Figures.Faults&faults != 0 }

// Blocked reports whether payments would wait in vain if it led.
func (v *Verdict) Blocked() bool { return v.Has(Blocking) || v.shutOut() }

// shutOut reports whether callers can't connect to it, and could to another. If that holds of none, the choice of a leader goes by other things.
func (v *Verdict) shutOut() bool { return v.Has((Uncertified | Unreached) &^ v.everywhere) }

// StopsWorkUnlike reports whether payments or finality stand still while it leads, and would not under a peer.
func (v *Verdict) StopsWorkUnlike(peer *Verdict) bool {
	return v.Blocked() && !peer.Blocked() || v.Stuck() && !peer.Stuck()
}

// outOfTouch counts the links that work for its peers and not for it.
func (v *Verdict) outOfTouch() int {
	if v.Figures == nil {
		return 0
	}
	return len(v.Deaf) + len(v.Figures.Links.Unanswered)
}

// Sick reports whether anything is known to be wrong with it.
func (v *Verdict) Sick() bool { return v.Stuck() || v.Has(^Faults(0)) || v.outOfTouch() > 0 || v.Slow }

// String gives the evidence, for the log.
func (v *Verdict) String() string {
	if v.Figures == nil {
		return "no figures"
	}
	f := v.Figures
	return fmt.Sprintf("stuck %q, stalled %v, faults %03b, deaf to %v, unanswered by %v, waits %v, in slow rounds %v, usually %v, CPU %+v",
		f.Stuck, f.Stalled, f.Faults, v.Deaf, f.Links.Unanswered, f.Waits, v.Waited, v.usual, f.CPU)
}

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

// Compare ranks replicas, the healthiest first. Missing figures are worse than all but being blocked or stuck.
func Compare(a, b *Verdict) int {
	return cmp.Or(
		compareFlaws(a.Blocked(), b.Blocked()), compareFlaws(a.Stuck(), b.Stuck()),
		compareFlaws(a.Has(Undelivered), b.Has(Undelivered)), compareFlaws(a.Figures == nil, b.Figures == nil),
		cmp.Compare(a.outOfTouch(), b.outOfTouch()), compareFlaws(a.Slow, b.Slow),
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
	case v.Stuck() && !v.shutOut() && !peer.Stuck() && peer.Figures != nil:
		// When all are nearly stuck, they take turns to pass the limit.
		return 2*max(peer.Figures.Stalled, peer.usual) < v.Figures.Stalled
	}
	return true
}

// Judge compares the replicas of an outpost. It is not safe for concurrent use.
type Judge struct {
	size     int
	replicas []record
	round    int
}

// record is what a Judge remembers of one replica.
type record struct {
	Verdict
	waits []time.Duration // of up to usualRounds
	// slowAt has the slow rounds among the last usualRounds.
	slowAt []int
	links  []touch
}

// touch is what a Judge remembers of one of a replica's link counters.
type touch struct {
	count uint64
	rose  bool
	// missed counts the peers' signs since its own last one. The last of either was in the round at.
	missed, at int
	// looks is how often the replica had looked at its links by then.
	looks uint64
}

// NewJudge makes the judge of an outpost of the given size.
func NewJudge(replicas int) *Judge { return &Judge{size: replicas, replicas: make([]record, replicas)} }

// Resize says how many of the slots have a replica that counts towards a majority.
func (j *Judge) Resize(size int) { j.size = size }

// Look takes the latest figures by slot, nil where there are none, and gives the verdicts. Call it once a Round.
func (j *Judge) Look(figures []*Figures) []Verdict {
	j.round++
	everywhere := ^Faults(0)
	for slot, f := range figures {
		if j.replicas[slot].take(f); f != nil {
			everywhere &= f.Faults
		}
	}
	for slot := range j.replicas {
		j.replicas[slot].everywhere = everywhere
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
	if r.usual = f.Waits.Total(); len(r.waits) > sickRounds {
		sorted := slices.Clone(r.waits)
		slices.Sort(sorted)
		r.usual = max(r.usual, sorted[len(sorted)-1-sickRounds])
	}
	if len(r.links) != len(f.Links.Heard) {
		r.links = make([]touch, len(f.Links.Heard))
	}
	for i, count := range f.Links.Heard {
		t := &r.links[i]
		t.count, t.rose = count, count != t.count
	}
}

// compareLinks counts signs and not time. So a dark link moves nothing, whoever heard it last.
// A replica that is too busy to look at its links misses nothing meanwhile.
func (j *Judge) compareLinks(r *record) {
	r.Deaf = nil
	for i := range r.links {
		t, looks := &r.links[i], r.Figures.Links.Looks
		peerHeard := slices.ContainsFunc(j.replicas, func(o record) bool { return i < len(o.links) && o.links[i].rose })
		switch age := j.round - t.at; {
		case t.rose || age > darkRounds:
			t.missed, t.at, t.looks = 0, j.round, looks
		case peerHeard && age >= signRounds && looks != t.looks:
			t.missed, t.at, t.looks = t.missed+1, j.round, looks
		}
		if t.missed >= missedSigns {
			r.Deaf = append(r.Deaf, entry.Outpost(i))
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
	r.slowAt = slices.DeleteFunc(r.slowAt, func(at int) bool { return at <= j.round-usualRounds })
	if waits := r.Figures.Waits; quicker > j.size/2 {
		r.slowAt = append(r.slowAt, j.round)
		for c, wait := range waits {
			r.Waited[c] += (wait - r.Waited[c]) / time.Duration(min(len(r.slowAt), sickRounds))
		}
		if waits.Total() > longStall {
			r.slowAt = append(r.slowAt, j.round)
		}
	}
	n := len(r.slowAt)
	r.Slow = n >= sickRounds && r.slowAt[n-1] > j.round-sickRounds
}

func (r *record) slowerThan(other *record) bool {
	if other.Figures == nil || other.Blocked() {
		return false
	}
	own := r.Figures
	// A card is compared with cards alone. It limits how much the outpost can take, however long anything else waits.
	if own.Carrying-slowFactor*other.Figures.Carrying > slowMargin {
		return true
	}
	// A replica that is short of CPU is excused, unless the other's machine has far more to give.
	if own.CPU.short() && int(other.Figures.CPU.Room) < int(own.CPU.Room)+roomMargin {
		return false
	}
	// The other's noise in one cause must not hide a fault in another.
	var excess time.Duration
	for c, wait := range own.Waits {
		excess += max(wait-slowFactor*other.Figures.Waits[c], 0)
	}
	return excess > slowMargin && own.Waits.Total() > other.usual
}
