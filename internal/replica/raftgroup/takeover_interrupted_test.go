package raftgroup_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// Each call is answered, and a dozen of them take longer than any patience.
func TestASlowVaultIsWaitedFor(t *testing.T) {
	for name, o := range map[string]takeover.Order{"plain": plain, "on word": onWord} {
		t.Run(name, func(t *testing.T) {
			inHalves(t, func(h *halves) {
				h.cutPower(h.b...)
				h.vault.takes, h.vault.waits = 7*time.Second, 500*ms
				h.must(h.takeOver(o, h.a...))
				h.require(len(h.vault.Claims) == 1, "it went on before the vault had answered")
			})
		})
	}
}

func TestAVaultWhoseCallHangsIsSilent(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.cutPower(h.b...)
		h.vault.takes, h.vault.waits = time.Hour, time.Hour
		h.refuses(takeover.ErrSilent, plain, h.a...)
		began := h.sim.Now()
		h.must(h.takeOver(onWord, h.a...))
		h.require(h.sim.Now()-began < 5*time.Second, "it took %v", h.sim.Now()-began)
	})
}

// The survivor that has stored the claim is down as its partner aborts. It hears nobody of its own circle, so its disk never becomes current there.
func TestASurvivorThatWasDownFollowsAnAbortByItself(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		inHalves(t, func(h *halves) {
			h.halfway()
			if h.kill(h.a1); reboots {
				h.cutPower(h.a1)
			}
			h.must(h.takeOver(abort, h.a2))
			h.drop, h.intercept = nil, nil
			h.converge()
			h.start(h.a1)
			h.converge()
			h.require(len(h.vault.Claims) == 0, "the claim stands")
		})
	}
}

// The command was cut off after it had changed the survivors' files, and the old pair had been admitted again by then.
func TestATakeoverCanBeRepeatedBesideReplicasThatAreToBeRemoved(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.cutPower(h.b...)
		h.mustTakeOver(h.a...)
		h.start(h.b...)
		h.awaitMembers(4)
		h.refuses(takeover.ErrHasMajority, plain, h.a...)
		for _, n := range h.a {
			n.file = networkFile{listed: 0b0011, removed: 0b1100}
		}
		h.must(h.takeOver(plain, h.a...))
	})
}

// The partner has aborted and then lost its disk, so only the vault knows of the abort.
func TestASurvivorLearnsOfAnAbortFromTheVault(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.halfway()
		h.kill(h.a1)
		h.must(h.takeOver(abort, h.a2))
		h.cutPower(h.a2)
		h.drop, h.intercept = nil, nil
		h.start(h.a1)
		h.sim.Run(time.Second)
		h.must(h.takeOver(abort, h.a1))
		h.converge()
	})
}

// The command was cut off before it had changed any file. An old replica was then admitted again, and stopped before it could vote.
func TestATakeoverCanBeRepeatedBesideAReplicaThatHasNotFinishedJoining(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.cutPower(h.b...)
		h.mustTakeOver(h.a...)
		h.start(h.b...)
		h.await(time.Minute, "an old replica to be admitted", func() bool { return h.a1.group.Status().Changing != 0 })
		h.cutPower(h.b...)
		h.sim.Run(time.Second)
		h.require(h.a2.group.Status().Changing != 0, "it has joined")
		h.must(h.takeOver(plain, h.a...))
		for _, n := range h.a {
			n.file = networkFile{listed: 0b0011, removed: 0b1100}
		}
		h.awaitMembers(2)
	})
}

// A store that throttles fails each call at once, so no call is ever slow.
func TestKnownIssueAVaultThatFailsForAMomentFailsATakeover(t *testing.T) {
	inHalves(t, func(h *halves) {
		h.cutPower(h.b...)
		h.sim.Run(3 * time.Second)
		h.vault.silent = true
		h.sim.After(time.Second, func() { h.vault.silent = false })
		err := h.takeOver(plain, h.a...)
		knowntest.ExpectFailure(h.t, err == nil, "the takeover gave %v", err)
		h.sim.Run(time.Second)
		h.mustTakeOver(h.a...)
	})
}
