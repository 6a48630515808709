package report

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/replica/status"
)

// standstill is the latest that this replica knows of.
type standstill struct {
	mu    sync.Mutex
	known status.Standstill
}

func (s *standstill) get() status.Standstill {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known
}

// add takes in what some replica has counted.
func (s *standstill) add(news status.Standstill) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cmp.Or(cmp.Compare(news.Through, s.known.Through), cmp.Compare(news.For, s.known.For)) > 0 {
		s.known = news
	}
}

// Standstill is the latest that this replica has counted or heard of.
func (r *Reporter) Standstill() status.Standstill { return r.standstill.get() }

// WatchFinality counts the mission time since its last call, if finality should have moved in it and has not.
// The time is judged as it passes, since a plan that explains it may be replaced before a backlog has begun to arrive.
func (r *Reporter) WatchFinality(passed time.Duration) {
	s := r.Ledger.Announced()
	if s == nil || !r.Ledger.Leading() || s.Answer.Roster.Aside {
		return
	}
	still := r.standstill.get()
	if still.Through != s.FinalThrough {
		r.standstill.add(status.Standstill{Through: s.FinalThrough})
	} else if limit, due := r.outlook(r.Newest()).FinalityDue(); due {
		still.For += passed
		still.Stalled = still.Stalled || still.For > limit
		r.standstill.add(still)
	}
}

// stalled gives the alarm's detail for this outpost's status, or "".
func (r *Reporter) stalled(o *status.Outpost) string {
	still := r.standstill.get()
	if !still.Stalled || still.Through != o.FinalThrough || len(o.Watermarks) == 0 || slices.ContainsFunc(o.Alarms, status.HoldsUpFinality) {
		return ""
	}
	const stands = "finality has stood still for over an hour longer than light times and plans explain; "
	if s, _ := o.WaitsFor(r.Home); s != r.Home {
		return stands + "it waits for " + r.Atlas.Network().Name(s) + "; " + r.creditsMeanwhile()
	}
	return stands + "the cause is at this outpost"
}

// creditsMeanwhile says what a silent outpost does to the money that the others send.
func (r *Reporter) creditsMeanwhile() string {
	if l := r.Ledger.Current(); l != nil && l.Summary().Credit.OnArrival(r.Home) {
		return "credit is on-arrival here, so money that arrives can still be spent"
	}
	return "money from all other outposts waits too, unless you run `meridian credit set " + r.Atlas.Network().Name(r.Home) + " on-arrival`"
}
