package bench

import (
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
)

// ticket is one request that a worker is to send.
type ticket struct {
	home     entry.Outpost
	payments int
	due      time.Time // zero for at once
}

// schedule hands out tickets to many workers. A worker that finds its ticket
// overdue sends it late and still counts from the time due, so a stall shows
// in the latency of every request that it held up.
type schedule struct {
	mu    sync.Mutex
	batch int
	left  int64     // payments
	end   time.Time // zero for none

	// An open loop has Poisson arrivals at one outpost.
	home     entry.Outpost
	arrivals *workload.Generator
	rate     float64 // requests a wall second
	due      time.Time

	// A closed loop serves all outposts, and keeps them to their shares.
	population *workload.Population
	sent       []float64
}

func (s *schedule) next() (ticket, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := ticket{home: s.home, payments: int(min(int64(s.batch), s.left))}
	s.left -= int64(t.payments)
	if s.arrivals != nil {
		s.due = s.due.Add(s.arrivals.Gap(s.rate))
		t.due = s.due
		return t, t.payments > 0 && (s.end.IsZero() || t.due.Before(s.end))
	}
	for home, sent := range s.sent {
		if sent < s.sent[t.home] {
			t.home = entry.Outpost(home)
		}
	}
	s.sent[t.home] += float64(t.payments) / s.population.Share(t.home)
	return t, t.payments > 0 && (s.end.IsZero() || time.Now().Before(s.end))
}

// sleepUntil reports false if stop closed first.
func sleepUntil(stop <-chan struct{}, due time.Time) bool {
	wait := time.Until(due)
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-stop:
		}
	}
	select {
	case <-stop:
		return false
	default:
		return true
	}
}
