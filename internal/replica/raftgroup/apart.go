package raftgroup

import (
	"time"

	"meridian.example/meridian/internal/base/network"
)

// apartTicks outlasts the moment in which one replica has noticed a start or a stop and another has not.
const apartTicks = int(3 * time.Second / tick)

// hears has a bit for each slot whose heartbeats this replica hears.
func (g *Group) hears() (slots uint64) {
	for slot := range network.Slotted(g.peers) {
		if g.isPeer(slot) && g.isUp(slot) {
			slots |= 1 << slot
		}
	}
	return slots
}

// findApart looks once a round for replicas that don't hear one which another hears. Two followers that are cut from
// each other do no harm until the leader is lost, so nothing else would show it.
func (g *Group) findApart() {
	var hears [maxReplicas]uint64
	var heard uint64
	for slot := range network.Slotted(g.peers) {
		if h := &g.peers[slot].hello; slot == g.config.Slot {
			hears[slot] = g.hears()
		} else if g.isUp(slot) {
			hears[slot] = h.hears
		}
		heard |= hears[slot]
	}
	heard &= uint64(g.seats().Staying)
	for slot := range g.peers {
		p := &g.peers[slot]
		if missed := heard &^ hears[slot] &^ (1 << slot); hears[slot] == 0 || missed != p.misses {
			p.misses, p.missesSince = missed, g.ticks
		}
	}
}

// apart has a bit for each replica that the one in slot has long failed to hear, though another hears it.
func (g *Group) apart(slot network.Slot) uint64 {
	if p := &g.peers[slot]; g.ticks-p.missesSince >= apartTicks {
		return p.misses
	}
	return 0
}

// canCommit reports whether one of the slots, which are given as bits, is in touch with enough of them to make a majority.
func (g *Group) canCommit(slots uint64) bool {
	for leader := range network.Slotted(g.peers) {
		inTouch := 0
		for slot := range network.Slotted(g.peers) {
			if slots&(1<<slot) != 0 && g.apart(leader)&(1<<slot) == 0 && g.apart(slot)&(1<<leader) == 0 {
				inTouch++
			}
		}
		if slots&(1<<leader) != 0 && inTouch > g.size()/2 {
			return true
		}
	}
	return false
}
