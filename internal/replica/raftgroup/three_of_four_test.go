package raftgroup_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

func (h *halves) awaitThree() {
	h.t.Helper()
	h.await(disktrust.FourthPatience+5*time.Second, "three of four to go on", func() bool { return h.leader() != nil })
	h.commit(3)
}

// KEPT_BY_TWO, with and without an old disk.
func TestThreeOfFourComeBackFromAPowerCut(t *testing.T) {
	for _, putBack := range []bool{false, true} {
		inHalves(t, func(h *halves) {
			old := h.copyDisk(h.a1)
			h.b4.isolate(true)
			h.commit(3)
			if h.cutPower(h.nodes...); putBack {
				h.a1.disk = old
			}
			h.b4.isolate(false)
			h.start(h.a1, h.a2, h.b4)
			h.sim.Run(disktrust.FourthPatience - time.Second)
			h.require(h.leader() == nil, "the fourth replica was given no time")
			h.awaitThree()
			h.require(h.committed().Term > disktrust.LeapTerms, "they made no leap") // LEAP_THE_TERMS
			h.start(h.b3)
			h.awaitMembers(4)
		})
	}
}

func TestAllFourNeedTheVaultOnlyIfAWholeBuildingHasRebooted(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.vault.silent = true
		h.cutPower(h.a1)
		h.start(h.a1)
		h.converge()
		h.cutPower(h.a...)
		h.start(h.a...)
		h.servesNothing(h.nodes...)
		h.vault.silent = false
		h.converge()
	})
}

// NOT_EMPTY, REACH_THE_MARKS, and a vault that is silent.
func TestThreeOfFourWaitUnlessAllIsWell(t *testing.T) {
	for name, harm := range map[string]func(h *halves, old [2]*vfs.MemFS){
		"an empty disk and an old one": func(h *halves, old [2]*vfs.MemFS) { h.a1.wipe(); h.a2.disk = old[1] },
		"two old disks":                func(h *halves, old [2]*vfs.MemFS) { h.a1.disk, h.a2.disk, h.vault.shipped = old[0], old[1], h.shipped },
		"no vault":                     func(h *halves, _ [2]*vfs.MemFS) { h.vault.silent = true },
	} {
		t.Run(name, func(t *testing.T) {
			inHalves(t, func(h *halves) {
				old := [2]*vfs.MemFS{h.copyDisk(h.a1), h.copyDisk(h.a2)}
				h.b4.isolate(true)
				h.commit(3)
				h.shipped = h.committed()
				h.cutPower(h.nodes...)
				h.b4.isolate(false)
				harm(h, old)
				h.start(h.a1, h.a2, h.b4)
				h.servesNothing(h.a1, h.a2, h.b4)
				h.require(h.b4.is(raftgroup.RoleWaiting)(), "one of them votes")
				h.vault.silent = false
				h.start(h.b3)
				h.awaitMembers(4)
			})
		})
	}
}

// The fourth replica runs, and only this one can't hear it.
func TestThreeOfFourWaitWhileAPeerHearsTheFourth(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.cutPower(h.a1)
		h.mute(h.b4, h.a1)
		h.start(h.a1)
		h.sim.Run(2 * disktrust.FourthPatience)
		h.require(h.a1.is(raftgroup.RoleWaiting)(), "it went on")
	})
}

// FENCE_THE_PEERS: a1 acknowledges an entry and forgets it. The leader must not commit that entry on a1's word once b4 has it too.
func TestAForgottenAcknowledgementCommitsNothing(t *testing.T) {
	inHalves(t, func(h *halves) {
		old := h.copyDisk(h.a1)
		h.connect([]*node{h.b3, h.a1})
		p := h.propose(h.b3)
		h.sim.Run(20 * ms)
		h.b3.pause(true)
		h.cutPower(h.a1)
		h.a1.disk = old
		h.connect([]*node{h.a1, h.a2, h.b4})
		// No election gets in first.
		h.drop = func(_, _ *node, msg []byte) bool { return raftgroup.IsRaftMessage(msg) }
		h.start(h.a1)
		h.await(disktrust.FourthPatience+5*time.Second, "it to go on", func() bool { return !h.a1.is(raftgroup.RoleWaiting)() })
		h.connect(h.b)
		h.drop = nil
		h.b3.pause(false)
		h.sim.Run(3 * time.Second)
		h.require(p.settled && p.err != nil, "the entry is only in one building, and got %v", p.err)
	})
}

// ONLY_AMONG_FOUR: the group may have shrunk, although none of the three has applied any change.
func TestThreeOfFourWaitWhileTheGroupShrinks(t *testing.T) {
	for _, applied := range []bool{false, true} {
		inHalves(t, func(h *halves) {
			h.sim.Run(time.Second)
			for _, n := range []*node{h.a1, h.b3, h.b4} {
				n.file = networkFile{listed: 0b1101, removed: 0b0010}
			}
			if applied {
				h.await(5*time.Second, "the mark", func() bool { return h.b3.group.Status().Changing != 0 })
			} else {
				h.drop = func(_, to *node, msg []byte) bool { return to != h.b3 && to != h.b4 && raftgroup.IsRaftMessage(msg) }
				end := h.b3.group.Status().Extent.Longest
				h.await(time.Second, "the mark", func() bool { return h.b4.group.Status().Extent.Longest > end })
				h.sim.Run(10 * ms)
			}
			h.cutPower(h.nodes...)
			for _, n := range h.nodes {
				n.file, h.drop = h.a2.file, nil
			}
			h.start(h.a1, h.a2, h.b4)
			h.servesNothing(h.a1, h.a2, h.b4)
			h.require(h.a1.is(raftgroup.RoleWaiting)(), "one of them votes")
		})
	}
}
