package replica

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

const (
	// longestStandstill is how long finality may stand still beyond what the links explain. It leaves room for a detour
	// round a dark link, and for the light time in which a sender doesn't know that its link is back.
	longestStandstill = time.Hour
	// groupEntries is about the most of one stream's backlog that must arrive before any of it can be final.
	groupEntries = 1 << 20
)

// Standstill is how long finality has stayed at a stamp while nothing explained that. The leader counts the time, and the
// replicas pool it in their heartbeats. So all raise the same alarm, and a failover or a restart doesn't clear it.
type Standstill struct {
	Through entry.Stamp
	For     time.Duration `json:",omitempty"`
	// Stalled means that this has been too long.
	Stalled bool `json:",omitempty"`
}

// standstill is the latest that this replica knows of.
type standstill struct {
	mu    sync.Mutex
	known Standstill
}

func (s *standstill) get() Standstill {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known
}

// add takes in what some replica has counted.
func (s *standstill) add(news Standstill) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cmp.Or(cmp.Compare(news.Through, s.known.Through), cmp.Compare(news.For, s.known.For)) > 0 {
		s.known = news
	}
}

// watchFinality counts the mission time since its last call, if finality should have moved in it and has not.
// The time is judged as it passes, since a plan that explains it may be replaced before a backlog has begun to arrive.
func (r *Replica) watchFinality(passed time.Duration) {
	s := r.announcer.summary()
	if s == nil || !r.leading.Load() || s.Answer.Roster.Aside {
		return
	}
	still := r.standstill.get()
	if still.Through != s.FinalThrough {
		r.standstill.add(Standstill{Through: s.FinalThrough})
	} else if limit, due := r.outlook(r.outposts()).finalityDue(); due {
		still.For += passed
		still.Stalled = still.Stalled || still.For > limit
		r.standstill.add(still)
	}
}

// finalityDue reports whether what finality waits for here should be arriving now, and for how long it may fail to.
// That is longer than usual if a repair's round trip is, and by the time that the link needs for a group of each stream.
func (o *outlook) finalityDue() (limit time.Duration, due bool) {
	here, f := &o.statuses[o.home], o.withBlackouts()
	if slices.ContainsFunc(here.Alarms, holdsUpFinality) { // that alarm says why
		return 0, false
	}
	s, since := here.waitsFor(o.home)
	silence, way := f.Silence(s, o.home, entry.Time(since)), f.Route(s, o.home, o.Now)
	limit = max(longestStandstill, 2*way.Delay) + airtime(float64((len(o.statuses)-1)*groupEntries), way.Rate)
	return limit, silence.Late > 0 && silence.Until == 0
}

// waitsFor is the stream that holds back finality at the outpost home, and the stamp that it has to pass.
// That is the outpost's own if it has all that it needs.
func (o *OutpostStatus) waitsFor(home entry.Outpost) (entry.Outpost, entry.Stamp) {
	if lowest := o.Watermarks[o.HeldBackBy]; lowest <= o.FinalThrough {
		return o.HeldBackBy, lowest
	}
	return home, o.FinalThrough
}

// stalled gives the alarm's detail for this outpost's status, or "".
func (r *Replica) stalled(o *OutpostStatus) string {
	still := r.standstill.get()
	if !still.Stalled || still.Through != o.FinalThrough || len(o.Watermarks) == 0 || slices.ContainsFunc(o.Alarms, holdsUpFinality) {
		return ""
	}
	const stands = "finality has stood still for over an hour longer than light times and plans explain; "
	if s, _ := o.waitsFor(r.home); s != r.home {
		return stands + "it waits for " + r.Network().Name(s) + "; " + r.creditsMeanwhile()
	}
	return stands + "the cause is at this outpost"
}

// creditsMeanwhile says what a silent outpost does to the money that the others send.
func (r *Replica) creditsMeanwhile() string {
	if l := r.ledger.Load(); l != nil && l.Summary().Credit.OnArrival(r.home) {
		return "credit is on-arrival here, so money that arrives can still be spent"
	}
	return "money from all other outposts waits too, unless you run `meridian credit set " + r.Network().Name(r.home) + " on-arrival`"
}
