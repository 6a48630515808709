package replica

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// linkSign is one way of being in touch with another outpost. Every replica of an outpost lists the same ones, in the same order.
type linkSign struct {
	// lacking describes a replica that has no such signs.
	lacking string
	// since is the mission time since this replica's last sign.
	since func() time.Duration
}

// linkSigns lists what replicas are ranked by after being stuck (R19).
func (r *Replica) linkSigns() (signs []linkSign) {
	for _, l := range r.net.Links {
		if l.To == r.home {
			signs = append(signs, linkSign{"doesn't hear " + r.net.Name(l.From), func() time.Duration { return r.links.Unheard(l.From) }})
		}
	}
	for _, l := range r.net.Links {
		if l.From == r.home {
			signs = append(signs, linkSign{"isn't heard by " + r.net.Name(l.To), func() time.Duration { return r.links.Unanswered(l.To) }})
		}
	}
	return signs
}

// signCounter turns link signs into health.Figures.Links.
type signCounter struct {
	net    *network.Network
	signs  []linkSign
	counts []uint64
	at     time.Duration
}

// count adds one for each kind of sign that has come since the last call, and gives new counters.
func (c *signCounter) count(now time.Duration) []uint64 {
	counts := make([]uint64, len(c.signs))
	copy(counts, c.counts)
	for i, s := range c.signs {
		if s.since() < c.net.Mission(now-c.at) {
			counts[i]++
		}
	}
	c.counts, c.at = counts, now
	return counts
}

// waitsFor words the causes of waiting.
var waitsFor = [health.Causes]string{
	health.LogWrites:   "its disk is slow to write the log",
	health.Applying:    "it is slow to apply the log",
	health.Unscheduled: "it is paused or short of CPU",
	health.RoundTrip:   "its round trips to the other replicas are slow",
	health.Loss:        "its network loses packets",
}

// describeSickness says what is wrong with a replica, or nothing if it is well.
func describeSickness(v *health.Verdict, signs []linkSign) string {
	if v.Stuck() { // its other figures may only follow from that
		return fmt.Sprintf("its %s loop has been stuck for %v", v.Figures.Stuck, v.Figures.Stalled.Round(health.Round))
	}
	var reasons []string
	for _, i := range v.OutOfTouch {
		if i < len(signs) {
			reasons = append(reasons, "unlike other replicas, it "+signs[i].lacking)
		}
	}
	if v.Slow {
		reasons = append(reasons, fmt.Sprintf("it makes others wait %v, as %s", v.Waited.Total().Round(time.Millisecond), waitsFor[v.Cause()]))
	}
	return strings.Join(reasons, "; ")
}

// verdicts is the health of the outpost's replicas, by slot.
func (r *Replica) verdicts(g *raftgroup.Status) []health.Verdict {
	all := make([]health.Verdict, r.replicas())
	copy(all, g.Health)
	// The Raft loop, which judges, may be the one that is stuck.
	if now, own := r.monitor.Figures(), &all[r.slot]; now.Stuck != "" {
		if own.Figures != nil {
			now.Waits = own.Figures.Waits
		}
		own.Figures = now
	}
	return all
}

// Watch has the replica count as sick while l is stuck.
func (r *Replica) Watch(name string, l health.Poster) { r.monitor.Watch(name, l, health.Background) }

// Blocked names a stuck loop that keeps this replica from answering, if there is one.
func (r *Replica) Blocked() string { return r.monitor.Blocking() }

// releaseCallers sends to other replicas the callers that would wait here in vain. It runs once a round, on a loop that does nothing else.
func (r *Replica) releaseCallers() {
	g, stuck := r.group.status(), r.Blocked()
	// A stuck leader that is still the leader has no better peer. But only the Raft loop can tell that it still is.
	giveUp := stuck != "" && (g.Role != raftgroup.RoleLeader || stuck == raftgroup.LoopName)
	r.givingUp.set(giveUp)
	if giveUp || g.CutOff || g.LogPaused {
		r.changed.wake() // the ledger will not change
	}
}

// latch is a flag that goroutines can wait on.
type latch struct {
	mu        sync.Mutex
	on, fixed bool
	channel   atomic.Pointer[chan struct{}]
}

// fix turns the flag on for good.
func (l *latch) fix() {
	l.mu.Lock()
	l.fixed = true
	l.mu.Unlock()
	l.set(true)
}

// set must be called before raised.
func (l *latch) set(on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	on = on || l.fixed
	switch was := l.channel.Load(); {
	case on && !l.on:
		close(*was)
	case !on && l.on || was == nil:
		l.channel.Store(new(make(chan struct{})))
	}
	l.on = on
}

// raised gives a channel that is closed if the flag is on, or when it next comes on.
func (l *latch) raised() <-chan struct{} { return *l.channel.Load() }
