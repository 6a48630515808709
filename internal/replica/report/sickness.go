package report

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// waitsFor words the causes of waiting.
var waitsFor = [health.Causes]string{
	health.LogWrites:   "its disk is slow to write the log",
	health.Applying:    "it is slow to apply the log",
	health.Unscheduled: "it is paused or short of CPU",
	health.RoundTrip:   "its round trips to the other replicas are slow",
	health.Loss:        "its network loses packets",
}

// restartRisks says why a replica would be of no use after its own restart, or during another's.
func (r *Reporter) restartRisks(m *status.Member, v *health.Verdict, apart uint64) (reasons []string) {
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
			reasons = append(reasons, "unlike other replicas, it doesn't hear "+r.File.ReplicaName(r.Home, slot))
		}
	}
	return reasons
}

// describeSickness says what is wrong with a replica, or nothing if it is well.
func (r *Reporter) describeSickness(m *status.Member, v *health.Verdict, apart uint64) string {
	if v.Stuck() { // its other figures may only follow from that
		return fmt.Sprintf("its %s loop has been stuck for %v", v.Figures.Stuck, v.Figures.Stalled.Round(health.Round))
	}
	reasons := r.restartRisks(m, v, apart)
	for slot := range network.Slot(network.MaxReplicas) {
		if m.Unreached&(1<<slot) != 0 && status.Reached(r.Members.All(), slot) {
			reasons = append(reasons, "unlike other replicas, it can't connect to the API of "+r.File.ReplicaName(r.Home, slot))
		}
	}
	if v.Has(health.Undelivered) {
		reasons = append(reasons, "when it led, its heartbeats reached the other replicas and its entries did not")
	}
	muffled := r.muffling.excuses(m)
	for _, l := range r.Atlas.Network().Links {
		if l.To == r.Home && slices.Contains(v.Deaf, l.From) {
			reasons = append(reasons, "unlike other replicas, it doesn't hear "+r.Atlas.Network().Name(l.From))
		}
		if l.From == r.Home && !muffled && v.Figures != nil && slices.Contains(v.Figures.Links.Unanswered, l.To) {
			reasons = append(reasons, "unlike other replicas, it isn't heard by "+r.Atlas.Network().Name(l.To))
		}
	}
	// Copying keeps a disk busy, and nothing waits for a replica meanwhile.
	if copies := []raftgroup.Role{raftgroup.RoleRejoining, raftgroup.RoleLearner, raftgroup.RoleFetching}; v.Slow && !slices.Contains(copies, raftgroup.Role(m.Role)) {
		reasons = append(reasons, fmt.Sprintf("it makes others wait %v, as %s", v.Waited.Total().Round(time.Millisecond), waitsFor[v.Cause()]))
	}
	return strings.Join(reasons, "; ")
}

// verdicts is the health of the outpost's replicas, by slot.
func (r *Reporter) verdicts(g *raftgroup.Status) []health.Verdict {
	all := make([]health.Verdict, network.MaxReplicas)
	copy(all, g.Health)
	// The Raft loop, which judges, may be the one that is stuck.
	if now, own := r.Monitor.Figures(), &all[r.Slot]; now.Stuck != "" {
		if own.Figures != nil {
			now.Waits = own.Figures.Waits
		}
		own.Figures = now
	}
	return all
}

// muffling follows the replicas that send nothing to other outposts, and whose status says why. Those outposts miss them.
// The health figures say so for a moment longer than the status gives the reason, so the reason is kept for a few more heartbeats.
type muffling struct {
	// left is by slot: how many more of a replica's descriptions are excused.
	left [network.MaxReplicas]atomic.Int32
}

// excusedDescriptions take a second, which covers a tick of the links and two rounds of health figures.
const excusedDescriptions = int32(time.Second / raftgroup.AboutEvery)

func isMuffled(m *status.Member) bool { return m.Vault.Ticket != 0 || m.Vault.Difference != "" }

func (f *muffling) note(m *status.Member) {
	if left := &f.left[m.Slot]; isMuffled(m) {
		left.Store(excusedDescriptions)
	} else if left.Load() > 0 {
		left.Add(-1)
	}
}

func (f *muffling) excuses(m *status.Member) bool { return isMuffled(m) || f.left[m.Slot].Load() > 0 }
