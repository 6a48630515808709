package replica

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// linkWatch finds out how this replica is in touch with other outposts, which it is ranked by after being stuck (R19).
type linkWatch struct {
	place
	links *link.Links
	last  health.Links
	at    time.Duration
}

// look counts what has been heard since the last call.
func (w *linkWatch) look(now time.Duration) health.Links {
	net := w.Network()
	seen := health.Links{Looks: w.last.Looks + 1, Heard: make([]uint64, len(net.Outposts))}
	copy(seen.Heard, w.last.Heard)
	for _, l := range net.Links {
		if l.To == w.home {
			if unheard, _ := w.links.Unheard(l.From); unheard < w.net.Mission(now-w.at) {
				seen.Heard[l.From]++
			}
		}
		if l.From == w.home && w.links.Unanswered(l.To) > 0 {
			seen.Unanswered = append(seen.Unanswered, l.To)
		}
	}
	w.last, w.at = seen, now
	return seen
}

// Watch has the replica count as sick while l is stuck.
func (r *Replica) Watch(name string, l health.Poster) { r.monitor.Watch(name, l, health.Background) }

// SetUnreached says whether this replica fails to connect to another's API.
func (r *Replica) SetUnreached(slot network.Slot, unreached bool) {
	if unreached {
		r.gossip.unreached.Or(1 << slot)
	} else {
		r.gossip.unreached.And(^uint64(1 << slot))
	}
}

// reachFault is health.Unreached if all the replicas that are heard say so of this one. If only some do, the fault may be theirs.
func (r *Replica) reachFault() health.Faults {
	if members := r.gossip.All(); !status.Reached(members, r.slot) && members.Where(func(m status.Member) bool { return m.Unreached&(1<<r.slot) != 0 }) != 0 {
		return health.Unreached
	}
	return 0
}

// Blocked names a stuck loop that keeps this replica from answering, if there is one.
func (r *Replica) Blocked() string { return r.monitor.Blocking() }

// releaseCallers sends to other replicas the callers that would wait here in vain. It runs once a round, on a loop that does nothing else.
func (r *Replica) releaseCallers() {
	g, stuck := r.group.Status(), r.Blocked()
	// A stuck leader that is still the leader has no better peer. But only the Raft loop can tell that it still is.
	giveUp := stuck != "" && (g.Role != raftgroup.RoleLeader || stuck == raftgroup.LoopName)
	if r.onGiveUp != nil {
		r.onGiveUp(giveUp)
	}
	if giveUp || g.CutOff || g.LogPaused {
		r.watches.WakeAll() // the ledger will not change
	}
}
