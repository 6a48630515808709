package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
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

// waitsFor words the causes of waiting.
var waitsFor = [health.Causes]string{
	health.LogWrites:   "its disk is slow to write the log",
	health.Applying:    "it is slow to apply the log",
	health.Unscheduled: "it is paused or short of CPU",
	health.RoundTrip:   "its round trips to the other replicas are slow",
	health.Loss:        "its network loses packets",
}

// restartRisks says why a replica would be of no use after its own restart, or during another's.
func (p place) restartRisks(m *MemberStatus, v *health.Verdict, apart uint64) (reasons []string) {
	if m.StartTrouble != "" {
		reasons = append(reasons, "it could not start again: "+m.StartTrouble)
	}
	if v.Has(health.Uncertified) {
		reasons = append(reasons, "its certificate has expired")
	}
	if v.Has(health.Unreached) {
		reasons = append(reasons, "the other replicas can't connect to its API")
	}
	for slot := range network.Slot(network.MaxReplicas) {
		if apart&(1<<slot) != 0 {
			reasons = append(reasons, "unlike other replicas, it doesn't hear "+p.net.ReplicaName(p.home, slot))
		}
	}
	return reasons
}

// describeSickness says what is wrong with a replica, or nothing if it is well.
func (r *Replica) describeSickness(m *MemberStatus, v *health.Verdict, apart uint64) string {
	p := r.place
	if v.Stuck() { // its other figures may only follow from that
		return fmt.Sprintf("its %s loop has been stuck for %v", v.Figures.Stuck, v.Figures.Stalled.Round(health.Round))
	}
	reasons := p.restartRisks(m, v, apart)
	for slot := range network.Slot(network.MaxReplicas) {
		if m.Unreached&(1<<slot) != 0 && r.isReached(slot) {
			reasons = append(reasons, "unlike other replicas, it can't connect to the API of "+p.net.ReplicaName(p.home, slot))
		}
	}
	if v.Has(health.Undelivered) {
		reasons = append(reasons, "when it led, its heartbeats reached the other replicas and its entries did not")
	}
	muffled := m.Vault.Ticket != 0 || m.Vault.Difference != "" // it sends nothing, and its status says why
	for _, l := range p.Network().Links {
		if l.To == p.home && slices.Contains(v.Deaf, l.From) {
			reasons = append(reasons, "unlike other replicas, it doesn't hear "+p.Network().Name(l.From))
		}
		if l.From == p.home && !muffled && v.Figures != nil && slices.Contains(v.Figures.Links.Unanswered, l.To) {
			reasons = append(reasons, "unlike other replicas, it isn't heard by "+p.Network().Name(l.To))
		}
	}
	if v.Slow {
		reasons = append(reasons, fmt.Sprintf("it makes others wait %v, as %s", v.Waited.Total().Round(time.Millisecond), waitsFor[v.Cause()]))
	}
	return strings.Join(reasons, "; ")
}

// verdicts is the health of the outpost's replicas, by slot.
func (r *Replica) verdicts(g *raftgroup.Status) []health.Verdict {
	all := make([]health.Verdict, network.MaxReplicas)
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
	if !r.isReached(r.slot) && r.gossip.all().Where(func(m MemberStatus) bool { return m.Unreached&(1<<r.slot) != 0 }) != 0 {
		return health.Unreached
	}
	return 0
}

// isReached reports whether another replica is heard that has no trouble connecting to a slot's API.
func (r *Replica) isReached(slot network.Slot) bool {
	return r.gossip.all().Where(func(m MemberStatus) bool {
		return m.Slot != slot && m.Role != roleUnreachable && m.Unreached&(1<<slot) == 0
	}) != 0
}

// Blocked names a stuck loop that keeps this replica from answering, if there is one.
func (r *Replica) Blocked() string { return r.monitor.Blocking() }

// releaseCallers sends to other replicas the callers that would wait here in vain. It runs once a round, on a loop that does nothing else.
func (r *Replica) releaseCallers() {
	g, stuck := r.group.status(), r.Blocked()
	// A stuck leader that is still the leader has no better peer. But only the Raft loop can tell that it still is.
	giveUp := stuck != "" && (g.Role != raftgroup.RoleLeader || stuck == raftgroup.LoopName)
	r.givingUp.set(giveUp)
	if giveUp || g.CutOff || g.LogPaused {
		r.watches.WakeAll() // the ledger will not change
	}
}
