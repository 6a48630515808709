package raftgroup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// Each test here is one way in which a weaker rule of R27 goes wrong. Most name the mutation of model/takeover that shows the same.

func TestAPairTakesOverAndTheOldPairIsRebuilt(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.cutPower(h.b...)
		began := h.sim.Now()
		h.mustTakeOver(h.a...)
		h.require(h.sim.Now()-began < 1500*ms, "it took %v", h.sim.Now()-began)
		h.must(h.takeOver(plain, h.a...)) // a repeat is harmless
		h.require(len(h.vault.Claims) == 1, "the vault has %v", h.vault.Claims)

		h.start(h.b...)
		h.awaitMembers(4)
		h.kill(h.a...)
		h.mustTakeOver(h.b...)
		h.kill(h.b4)
		h.mustTakeOver(h.b3) // one of two
		h.require(len(h.vault.Claims) == 3, "the vault has %v", h.vault.Claims)
	})
}

func TestOnlyHalfOfAGroupWithNoMajorityTakesOver(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.refuses(takeover.ErrHasMajority, plain, h.a...)
		h.converge()
		h.kill(h.a2, h.b4)
		h.refuses(nil, plain, h.a1)
		h.refuses(nil, plain, h.a1, h.b3)
	})
	c := splitCluster(t, 1, "abb")
	c.start(c.nodes...)
	c.converge()
	c.kill(c.nodes[1:]...)
	c.refuses(nil, onWord, c.nodes[0])
}

// LEAVE_FIRST and LEAVE_DURABLY: the link heals, and the old pair would commit with a survivor.
func TestASurvivorThatHasLeftStaysOut(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.connect(h.a, h.b)
		h.order(h.a1, plain, h.a...)
		h.awaitPhase(h.a1, takeover.Left)
		h.kill(h.a...)
		h.intercept = nil
		h.start(h.a1)
		h.servesNothing(h.b...)
		h.start(h.a2)
		h.converge3(h.a1)
		h.must(h.takeOver(abort, h.a1))
		h.converge()
	})
}

// converge3 commits without one replica, which must not take part.
func (h *halves) converge3(out *node) {
	h.commit(3)
	h.require(len(out.machine.values) < len(h.history), "slot %d follows its old group", out.slot)
}

// BOTH_LOGS and WHOLE_TAIL: only one survivor has the last acknowledged entries, and it doesn't know that they are committed.
func TestATrailingSurvivorLosesNothing(t *testing.T) {
	for _, behind := range []int{2, 200} { // the second needs a snapshot
		inHalves(t, func(h *halves) {
			h.a1.isolate(true)
			h.commit(behind)
			h.drop = func(_, to *node, _ []byte) bool {
				return to == h.a2 && h.b3.group.Status().Commit > h.a2.group.Status().Commit
			}
			h.commit(1)
			h.cutPower(h.b...)
			h.drop = nil
			h.a1.isolate(false)
			h.mustTakeOver(h.a...)
		})
	}
}

// BY_TERM_FIRST: a deposed leader has the longer log.
func TestALongerLogOfAnEarlierTermLoses(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.lead(h.a1)
		h.a1.isolate(true)
		for range 10 {
			h.propose(h.a1)
		}
		h.commit(1)
		h.cutPower(h.b...)
		h.a1.isolate(false)
		h.mustTakeOver(h.a...)
	})
}

// MEMBERS_SINCE: one survivor has been removed, and the others have committed without the second.
func TestSurvivorsThatMissAMajorityAreRefused(t *testing.T) {
	inHalves(t, func(h *halves) {
		for _, n := range []*node{h.a2, h.b3, h.b4} {
			n.file = networkFile{listed: 0b1110, removed: 0b0001}
		}
		h.a1.isolate(true)
		// The survivor stores the removal, and never hears that it is committed.
		h.intercept = func(_, to *node, arrive func()) bool {
			h.sim.After(200*time.Microsecond, func() {
				if to != h.a2 || h.b3.group.Status().Voters == 0b1111 {
					arrive()
				}
			})
			return true
		}
		h.await(5*time.Second, "the removal", func() bool { return h.b3.group.Status().Members == 0b1110 })
		h.commit(3)
		h.cutPower(h.b...)
		h.sim.Run(10 * ms)
		h.intercept, h.a2.file = nil, h.a1.file
		h.a1.isolate(false)
		h.require(h.a2.group.Status().Voters == 0b1111, "the survivor knows of the removal")
		h.refuses(nil, onWord, h.a...)
		h.servesNothing(h.a...)
	})
}

// MEMBERS_BEFORE: a leader that has yet to apply an addition still commits with two of three.
func TestSurvivorsAreRefusedUntilAnAdditionIsOver(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.buildings, c.vault = "abba", &vault{}
	c.start(c.nodes...)
	c.lead(c.nodes[1])
	added := &node{slot: 3, disk: vfs.NewCrashableMem(), witness: &witness.Memory{}}
	c.nodes = append(c.nodes, added)
	for _, n := range c.nodes {
		n.file.listed = 0b1111
	}
	c.start(added)
	c.await(10*time.Second, "its vote", func() bool { return c.nodes[0].group.Status().Voters == 0b1111 })
	c.cutPower(c.nodes[1:3]...)
	c.refuses(nil, plain, c.nodes[0], added)
	c.servesNothing(c.nodes[0], added)
	c.start(c.nodes[1:3]...)
	c.awaitMembers(4)
	c.cutPower(c.nodes[1:3]...)
	c.mustTakeOver(c.nodes[0], added)
}

// CURRENT_DISKS and INTACT_DISKS.
func TestOnlyCurrentDisksTakeOver(t *testing.T) {
	inHalves(t, func(h *halves) {
		old := h.copyDisk(h.a2)
		h.a1.isolate(true)
		h.commit(3)
		h.cutPower(h.a2, h.b3, h.b4)
		h.a1.isolate(false)
		current := h.a2.disk
		for _, h.a2.disk = range []*vfs.MemFS{old, vfs.NewCrashableMem(), current} {
			h.start(h.a2)
			h.refuses(nil, plain, h.a...)
			h.cutPower(h.a2)
		}
		h.start(h.a2)
		h.vouch(h.a2)
		h.mustTakeOver(h.a...)
	})
}

// CHECK_THE_MARKS: the operator vouches for an old disk.
func TestTheVaultRefusesSurvivorsThatLackWhatItHas(t *testing.T) {
	inHalves(t, func(h *halves) {
		old := h.copyDisk(h.a2)
		h.a1.isolate(true)
		h.commit(3)
		h.vault.shipped = h.committed()
		h.cutPower(h.a2, h.b3, h.b4)
		h.a1.isolate(false)
		h.a2.disk = old
		h.start(h.a2)
		h.vouch(h.a2)
		err := h.takeOver(onWord, h.a...)
		h.require(err != nil && len(h.vault.Claims) == 0, "it gave %v, and the vault has %v", err, h.vault.Claims)
		h.servesNothing(h.a...)
	})
}

// ONLY_IF_ABSENT and NEVER_PRUNED.
func TestOnlyOneSideTakesOver(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.connect(h.a, h.b)
		h.sim.Run(time.Second)
		for _, n := range h.a {
			h.order(n, plain, h.a...)
		}
		won, lost := h.a, h.b
		if h.takeOver(plain, h.b...) == nil {
			won, lost = lost, won
		}
		h.mustTakeOver(won...)
		h.refuses(nil, plain, lost...)
		h.must(h.takeOver(abort, lost...))
		h.cutPower(won...)
		h.refuses(nil, onWord, lost...) // a word doesn't outweigh the vault's answer
		h.servesNothing(lost...)
	})
}

// ONLY_ON_WORD.
func TestWithoutTheVaultItTakesTheOperatorsWord(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.cutPower(h.b...)
		h.vault.silent = true
		h.refuses(takeover.ErrSilent, plain, h.a...)
		h.require(h.a1.group.TakeoverPhase() == takeover.None, "it has left")
		h.must(h.takeOver(onWord, h.a...))
		h.commit(3)
	})
}

// REPEAT_THE_CLAIM: the answer is lost, and then both survivors restart.
func TestAClaimCanBeRepeated(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.cutPower(h.b...)
		h.vault.hold = func(_ *node, a takeover.Amendment, land func()) bool {
			land()
			return a.Reaching != nil
		}
		h.refuses(takeover.ErrSilent, plain, h.a...)
		h.require(len(h.vault.Claims) == 1, "no claim has landed")
		h.kill(h.a...)
		h.vault.hold = nil
		h.start(h.a...)
		h.refuses(takeover.ErrNotCurrent, plain, h.a...)
		h.vouch(h.a1)
		h.vouch(h.a2)
		h.mustTakeOver(h.a...)
	})
}

// halfway has a1 store a takeover of which a2 hears nothing.
func (h *halves) halfway() {
	h.connect(h.a, h.b)
	h.sim.Run(time.Second)
	h.mute(h.a1, h.a2)
	h.order(h.a1, plain, h.a...)
	h.order(h.a2, plain, h.a...)
	h.awaitPhase(h.a1, takeover.Stored)
	h.sim.Run(time.Second)
}

// ABORT_ALONE and VOID_THE_CLAIM: a survivor dies halfway, and strands nobody.
func TestASurvivorAbortsAlone(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inHalves(t, func(h *halves) {
			h.halfway()
			h.cutPower(h.a2)
			if restarts {
				h.cutPower(h.a1)
				h.start(h.a1)
				h.vouch(h.a1)
			}
			h.must(h.takeOver(abort, h.a1))
			h.require(len(h.vault.Claims) == 0, "the claim stands")
			h.intercept = nil
			h.converge()
		})
	}
}

// SAME_COUNT: one survivor has stored the pair, while the other has aborted and serves with the old group.
func TestTheOtherSurvivorFollowsAnAbort(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.halfway()
		h.must(h.takeOver(abort, h.a2))
		h.awaitPhase(h.a1, takeover.None)
		h.drop, h.intercept = nil, nil
		h.converge()
	})
	inHalves(t, func(h *halves) {
		h.halfway()
		h.drop = func(from, to *node, msg []byte) bool {
			return (from == h.a1 && to == h.a2 || from == h.a2 && to == h.a1) && !raftgroup.IsRaftMessage(msg)
		}
		h.must(h.takeOver(abort, h.a2))
		h.connect(h.a, h.b)
		h.servesNothing(h.a...)
	})
}

// The source last heard its partner with the ticket of the aborted attempt, and must not pair with that.
func TestATakeoverStraightAfterAnAbortSucceeds(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.halfway()
		h.mute(h.a2, h.a1)
		h.must(h.takeOver(abort, h.a...))
		h.order(h.a1, plain, h.a...)
		h.awaitPhase(h.a1, takeover.Left)
		h.sim.Run(100 * ms)
		h.drop = nil
		h.mustTakeOver(h.a...)
		h.require(len(h.vault.Claims) == 1, "the vault has %v", h.vault.Claims)
	})
}

// ABORT_BEFORE_VOTING.
func TestASurvivorThatHasVotedCannotAbort(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.cutPower(h.b...)
		h.order(h.a1, plain, h.a...)
		h.order(h.a2, plain, h.a...)
		h.await(5*time.Second, "a leader", func() bool { return h.a1.is(raftgroup.RoleLeader)() || h.a2.is(raftgroup.RoleLeader)() })
		h.connect()
		h.refuses(takeover.ErrVoted, abort, h.a1)
		h.intercept = nil
		h.mustTakeOver(h.a...)
	})
}

// VOID_EVEN_IF_ABSENT: the claim lands after the abort.
func TestALateClaimBlocksNobody(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.connect(h.a, h.b)
		var late []func()
		h.vault.hold = func(_ *node, a takeover.Amendment, land func()) bool {
			if a.Reaching != nil {
				late = append(late, land)
			}
			return a.Reaching != nil
		}
		h.refuses(takeover.ErrSilent, plain, h.a...)
		h.must(h.takeOver(abort, h.a...))
		h.vault.hold = nil
		late[0]()
		h.mustTakeOver(h.b...)
	})
}

// RECHECK_THE_CLAIM and ABORT_DURABLY: a survivor aborts, the other side takes over, and the survivor's disk is put back.
func TestAnOldDiskThatHasForgottenAnAbortGoesNowhere(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		inHalves(t, func(h *halves) {
			h.halfway()
			old := h.copyDisk(h.a1)
			h.connect(h.b)
			h.must(h.takeOver(abort, h.a1))
			h.mustTakeOver(h.b...)
			if h.kill(h.a1); reboots {
				h.a1.reboot()
			}
			h.a1.disk, h.drop = old, nil
			h.connect(h.a, h.b)
			h.start(h.a1)
			h.servesNothing(h.a...)
		})
	}
}

// MATE_OR_VAULT and NO_LATER_CLAIM: the survivors' disks are put back, beside the old pair.
func TestOldCopiesDoNotUndoATakeover(t *testing.T) {
	for copies := 1; copies <= 2; copies++ {
		inHalves(t, func(h *halves) {
			old := []*vfs.MemFS{h.copyDisk(h.a1), h.copyDisk(h.a2)}
			h.connect(h.a, h.b)
			h.mustTakeOver(h.a...)
			h.cutPower(h.a...)
			h.a1.disk, h.a2.disk, h.intercept = old[0], old[1], nil
			h.start(h.a[:copies]...)
			h.servesNothing(append(h.b, h.a[:copies]...)...)
			h.require(strings.Contains(h.a1.group.Status().Why, "replicas 1 and 2 took over"), "it says: %s", h.a1.group.Status().Why)
		})
	}
}

// RECORD_THE_START: a copy of a survivor has committed in the other building, which then burns. The first process was only cut off.
func TestASurvivorWhoseCopyRanElsewhereIsRefused(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.a1.isolate(true)
		h.a2.isolate(true)
		h.a1.pause(true)
		twin := &node{slot: h.a1.slot, file: h.a1.file, disk: h.copyDisk(h.a1), witness: &witness.Memory{}}
		h.nodes[0] = twin
		h.start(twin)
		h.sim.Run(disktrust.FourthPatience + time.Second)
		h.commit(3)
		h.cutPower(twin, h.b3, h.b4)
		h.nodes[0] = h.a1
		h.a1.pause(false)
		h.a1.isolate(false)
		h.a2.isolate(false)
		h.refuses(nil, onWord, h.a...)
		h.servesNothing(h.a...)
	})
}

// RECHECK_THE_CLAIM: it may have forgotten an abort, of which no peer knows yet.
func TestASurvivorThatRebootsHalfwayWaitsForAVouch(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.connect(h.a, h.b)
		h.order(h.a2, plain, h.a...)
		h.awaitPhase(h.a2, takeover.Left)
		h.cutPower(h.a2)
		h.intercept = nil
		h.start(h.a2)
		h.sim.Run(5 * time.Second)
		h.refuses(takeover.ErrNotCurrent, abort, h.a2)
		h.vouch(h.a2)
		h.must(h.takeOver(abort, h.a2))
		h.converge()
	})
}

// Across a leap a replica sets a tail aside and rejoins, which one of two can't.
func TestASurvivorGivesUpATailFromBeforeALeap(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.lead(h.a1)
		h.a1.isolate(true)
		h.propose(h.a1)
		h.cutPower(h.a2)
		h.start(h.a2)
		h.vouch(h.a2)
		h.commit(1)
		h.cutPower(h.b...)
		h.sim.Run(2 * time.Second) // until nobody leads
		h.a1.isolate(false)
		h.mustTakeOver(h.a...)
	})
}

// The power fails in each write of a takeover in turn, while callers keep proposing and every command is followed by a snapshot.
func TestATakeoverIsFinishedAfterAPowerCutInAnyWrite(t *testing.T) {
	longtest.Slow(t)
	for _, buildings := range []string{"ab", "aabb"} {
		for operations, cut := 0, true; cut; operations++ {
			c := splitCluster(t, uint64(operations), buildings)
			c.snapshotEvery = 1
			c.start(c.nodes...)
			c.converge()
			left, lost := c.nodes[:len(buildings)/2], c.nodes[len(buildings)/2:]
			c.cutPower(lost...)
			c.sim.Run(time.Second)
			count := operations
			cut, left[0].onWrite = false, func(errorfs.Op) error {
				if count--; count >= 0 {
					return nil
				}
				cut, left[0].onWrite = true, nil
				c.cutPower(left...)
				return errorfs.ErrInjected
			}
			finished := c.order(left[0], plain, left...)
			for _, n := range left[1:] {
				c.order(n, plain, left...)
			}
			for !cut && !finished.settled {
				for _, n := range left {
					c.propose(n)
				}
				c.sim.Run(2 * ms)
			}
			left[0].onWrite = nil
			c.cutPower(left...)
			c.start(left...)
			for _, n := range left {
				c.vouch(n)
			}
			c.mustTakeOver(left...)
			c.awaitMembers(len(left))
		}
	}
}

// A claim has landed, the vault has fallen silent, and the operator aborts without it. Nobody has told the vault.
func TestAnAbortWithoutTheVaultBlocksNobodyLater(t *testing.T) {
	for name, later := range map[string]func(h *halves){
		"power cut":      func(h *halves) { h.cutPower(h.nodes...); h.start(h.nodes...); h.converge() },
		"same building":  func(h *halves) { h.cutPower(h.b...); h.mustTakeOver(h.a...) },
		"other building": func(h *halves) { h.cutPower(h.a...); h.mustTakeOver(h.b...) },
	} {
		t.Run(name, func(t *testing.T) {
			inHalves(t, func(h *halves) {
				h.halfway()
				h.vault.silent = true
				h.must(h.takeOver(takeover.Order{Abort: true, OnWord: true}, h.a...))
				h.drop, h.intercept = nil, nil
				h.converge()
				h.require(len(h.vault.Claims) == 1, "the vault has %v", h.vault.Claims)
				h.vault.silent = false
				later(h)
			})
		})
	}
}

// The operator may do without the vault for an abort, or for other survivors. That order fails, and the attempt must still wait.
func TestAWordCoversOnlyTheOrderThatItCameWith(t *testing.T) {
	for name, fail := range map[string]func(h *halves){
		"abort": func(h *halves) {
			h.cutPower(h.a...)
			h.start(h.a...)
			h.sim.Run(time.Second)
			h.refuses(takeover.ErrNotCurrent, takeover.Order{Abort: true, OnWord: true}, h.a...)
			h.vouch(h.a1)
			h.vouch(h.a2)
		},
		"other survivors": func(h *halves) {
			h.refuses(nil, onWord, h.a1)
			h.refuses(nil, onWord, h.a2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inHalves(t, func(h *halves) {
				h.connect(h.a, h.b)
				h.vault.hold = func(_ *node, a takeover.Amendment, _ func()) bool { return a.Reaching != nil }
				h.refuses(takeover.ErrSilent, plain, h.a...)
				fail(h)
				h.servesNothing(h.a...)
			})
		})
	}
}
