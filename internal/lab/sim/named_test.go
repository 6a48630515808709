package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

func TestDeposedLeaderKeepsItsSpaceLinks(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	defer w.finishLoad(w.load(5))
	// The others' clocks stop following the wall, and fall behind the deposed leader's.
	deposed, second, last := w.roles(far)
	second.clockOffset, last.clockOffset = -30*time.Minute, -30*time.Minute
	w.sim.Run(300 * ms)
	deposed.isolate(true)
	second.pause(true)
	last.pause(true)
	w.require(w.tryOnce(deposed) != nil, "a leader with no majority settled a payment")
	second.cutPower()
	last.cutPower()
	deposed.mute = false // R10 lets the others start only once they have heard it
	second.start()
	last.start()
	deposed.isolate(false)
	w.settle(far)

	deposed, _, _ = w.roles(far)
	deposed.isolate(true)
	w.await(5*time.Second, "another leader", func() bool { return w.leader(far) != nil })
	w.settle(far)
	w.require(w.readOnce(deposed) != nil, "a deposed leader answered a read")
}

func TestReplicaReturnsWithoutWhatItAcknowledged(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"empty", "old", "empty after a reboot", "old after a reboot"} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.watch()
			c, a, b := w.roles(far)
			returns := vfs.NewCrashableMem()
			if name[0] == 'o' {
				returns = b.copyDisk()
			}
			a.isolate(true)
			w.settle(far)
			b.kill()
			c.kill()
			if b.disk = returns; len(name) > len("empty") {
				b.reboot()
			}
			b.start()
			a.isolate(false)
			for range 3 {
				w.sim.Run(2 * time.Second)
				for _, m := range []*machine{a, b} {
					w.require(w.tryOnce(m) != nil, "%v settled a payment without the only replica that has them all", m)
					w.require(w.readOnce(m) != nil, "%v answered a read without the only replica that has them all", m)
				}
			}
			w.finish()
		})
	}
}

func TestTwoReplicasKilledAndOneRestarts(t *testing.T) {
	t.Parallel()
	for survivor, name := range []string{"the leader survives", "a follower survives"} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.watch()
			leader, second, last := w.roles(far)
			pair := []*machine{leader, second}
			alive, back := pair[survivor], pair[1-survivor]
			back.kill()
			last.kill()
			killed := w.sim.Now()
			for !errors.Is(w.tryOnce(alive), replica.ErrNoMajority) {
				w.sim.Run(50 * ms)
				w.require(w.sim.Now()-killed < 2*time.Second, "payments are still not turned away")
			}
			back.start()
			w.settle(far)
			w.finish()
		})
	}
}

func TestRetryRacesItsOriginalAcrossAFailover(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	replayed := 0
	for delay := range 12 { // the leader stops at every stage of the commit
		leader, _, _ := w.roles(far)
		before := w.count[far]
		c := w.newCall(&ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(far), w.richAccount(near), 1)}})
		w.send(leader, c, func() {})
		w.sim.Run(time.Duration(delay) * 400 * time.Microsecond)
		leader.pause(true)
		retry := w.submit(c.batch)
		w.require(w.wait(retry) == before+1, "the retry got number %d after %d", retry.answers[0].Number, before)
		if retry.answers[0].Replayed {
			replayed++
		}
		leader.pause(false)
		w.sim.Run(500 * ms)
	}
	w.require(replayed > 0 && replayed < 12, "%d of 12 retries were replayed, so the race was not run both ways", replayed)
	w.finish()
}

func TestOutpostThatReissuesNumbersIsCaught(t *testing.T) {
	w := calmWorld(t)
	var copies []*vfs.MemFS
	for _, m := range w.outposts[far] {
		copies = append(copies, m.copyDisk())
	}
	reissued := w.settle(far)
	w.converge()
	before := w.leader(near).own()
	for slot, m := range w.outposts[far] {
		m.cutPower()
		m.disk = copies[slot]
		m.start()
	}
	b := &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(far), w.richAccount(near), 77)}}
	var got ledger.Receipt
	var refusal error
	submit := func() {
		got, refusal = ledger.Receipt{}, nil
		w.anyReplica(far).receive(0, func(r *replica.Replica) {
			r.SubmitAsync(b, func(r ledger.Receipt, err error) { got, refusal = r, err })
		})
		w.sim.Run(20 * ms)
	}
	w.await(10*time.Second, "the restored outpost to answer", func() bool {
		submit()
		return got.Answers != nil || errors.Is(refusal, replica.ErrHalted)
	})
	w.require(got.Answers == nil || got.Answers[0].Number == reissued, "it gave %+v", got)
	w.settle(near)
	w.await(20*time.Second, "the alarm at the restored outpost", func() bool { return w.leader(far) != nil && w.leader(far).alarmed(replica.AlarmFork) })
	w.await(2*time.Second, "it to stop accepting", func() bool { submit(); return errors.Is(refusal, replica.ErrHalted) })
	w.await(20*time.Second, "the alarm elsewhere", func() bool { return w.leader(near).alarmed(replica.AlarmFork) })
	var hash entry.Hash
	w.leader(near).replica.ReadAsync(func(l *ledger.Ledger, err error) {
		w.must(err)
		hash, _, err = l.HashAt(before.FinalPosition)
		w.must(err)
	})
	w.sim.Run(100 * ms)
	w.require(hash == before.FinalHash, "the history was rewritten")
}

func TestForgedReplayedAndForeignDatagramsChangeNothing(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	var heard [][]byte
	keep := func(id network.LinkID, datagram []byte) {
		if id == (network.LinkID{From: far, To: near}) {
			heard = append(heard, bytes.Clone(datagram))
		}
	}
	// The foreign network has the same shape and even the same keys, and is further along.
	foreign := newWorld(t, loop.NewSim(2), smallNetwork(3, 3, func() time.Duration { return lightTime }))
	foreign.net.ID, foreign.tap, w.tap = "another", keep, keep
	foreign.heal()
	foreign.wait(foreign.submit(foreign.bulk(far, 50)))
	foreign.sim.Run(w.sim.Now() + 5*time.Second)
	w.settle(far)
	w.converge()

	w.tap = nil
	w.blackout(far, true)
	w.sim.Run(2 * time.Second)
	before := w.leader(near).own()
	for _, datagram := range heard {
		forged := bytes.Clone(datagram)
		forged[w.rand.IntN(len(forged))] ^= 1 << w.rand.IntN(8)
		for _, d := range [][]byte{datagram, forged, datagram[:w.rand.IntN(len(datagram))]} {
			w.inject(near, w.upTo(time.Second), d)
			w.inject(third, w.upTo(time.Second), d)
		}
	}
	w.sim.Run(2 * time.Second)
	after := w.leader(near).own()
	w.require(len(heard) > 100 && after.Held[far] == before.Held[far] && after.Watermarks[far] == before.Watermarks[far],
		"%d datagrams moved %v to %v", len(heard), before, after)
	w.finish()
}
