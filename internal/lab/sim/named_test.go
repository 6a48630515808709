package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/status"
)

func TestDeposedLeaderKeepsItsSpaceLinks(t *testing.T) {
	w := CalmWorld(t)
	w.Watch()
	defer w.finishLoad(w.Load(5))
	// The others' clocks stop following the wall, and fall behind the deposed leader's.
	deposed, second, last := w.Roles(Far)
	second.clockOffset, last.clockOffset = -30*time.Minute, -30*time.Minute
	w.Sim.Run(300 * ms)
	deposed.Isolate(true)
	second.Pause(true)
	last.Pause(true)
	w.Require(w.tryOnce(deposed) != nil, "a leader with no majority settled a payment")
	second.CutPower()
	last.CutPower()
	deposed.mute = false // R10 lets the others start only once they have heard it
	second.Start()
	last.Start()
	deposed.Isolate(false)
	w.Settle(Far)

	deposed, _, _ = w.Roles(Far)
	deposed.Isolate(true)
	w.Await(5*time.Second, "another leader", func() bool { return w.Leader(Far) != nil })
	w.Settle(Far)
	w.Require(w.readOnce(deposed) != nil, "a deposed leader answered a read")
}

func TestReplicaReturnsWithoutWhatItAcknowledged(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, name := range []string{"empty", "old", "empty after a reboot", "old after a reboot"} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Watch()
			c, a, b := w.Roles(Far)
			returns := vfs.NewCrashableMem()
			if name[0] == 'o' {
				returns = b.copyDisk()
			}
			a.Isolate(true)
			w.Settle(Far)
			b.Kill()
			c.Kill()
			if b.disk = returns; len(name) > len("empty") {
				b.reboot()
			}
			b.Start()
			a.Isolate(false)
			for range 3 {
				w.Sim.Run(2 * time.Second)
				for _, m := range []*Machine{a, b} {
					w.Require(w.tryOnce(m) != nil, "%v settled a payment without the only replica that has them all", m)
					w.Require(w.readOnce(m) != nil, "%v answered a read without the only replica that has them all", m)
				}
			}
			w.Finish()
		})
	}
}

func TestTwoReplicasKilledAndOneRestarts(t *testing.T) {
	t.Parallel()
	for survivor, name := range []string{"the leader survives", "a follower survives"} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Watch()
			leader, second, last := w.Roles(Far)
			pair := []*Machine{leader, second}
			alive, back := pair[survivor], pair[1-survivor]
			back.Kill()
			last.Kill()
			killed := w.Sim.Now()
			for !errors.Is(w.tryOnce(alive), replica.ErrNoMajority) {
				w.Sim.Run(50 * ms)
				w.Require(w.Sim.Now()-killed < 2*time.Second, "payments are still not turned away")
			}
			back.Start()
			w.Settle(Far)
			w.Finish()
		})
	}
}

func TestRetryRacesItsOriginalAcrossAFailover(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	replayed := 0
	for delay := range 12 { // the leader stops at every stage of the commit
		leader, _, _ := w.Roles(Far)
		before := w.count[Far]
		c := w.newCall(&ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Far), w.RichAccount(Near), 1)}})
		w.send(leader, c, func() {})
		w.Sim.Run(time.Duration(delay) * 400 * time.Microsecond)
		leader.Pause(true)
		retry := w.Submit(c.batch)
		w.Require(w.Wait(retry) == before+1, "the retry got number %d after %d", retry.Answers[0].Number, before)
		if retry.Answers[0].Replayed {
			replayed++
		}
		leader.Pause(false)
		w.Sim.Run(500 * ms)
	}
	w.Require(replayed > 0 && replayed < 12, "%d of 12 retries were replayed, so the race was not run both ways", replayed)
	w.Finish()
}

func TestOutpostThatReissuesNumbersIsCaught(t *testing.T) {
	w := CalmWorld(t)
	var copies []*vfs.MemFS
	for _, m := range w.Outposts[Far] {
		copies = append(copies, m.copyDisk())
	}
	reissued := w.Settle(Far)
	w.Converge()
	before := w.Leader(Near).Own()
	for slot, m := range w.Outposts[Far] {
		m.CutPower()
		m.disk = copies[slot]
		m.Start()
	}
	b := &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Far), w.RichAccount(Near), 77)}}
	var got ledger.Receipt
	var refusal error
	submit := func() {
		got, refusal = ledger.Receipt{}, nil
		w.anyReplica(Far).Receive(0, func(r *replica.Replica) {
			r.SubmitAsync(b, func(r ledger.Receipt, err error) { got, refusal = r, err })
		})
		w.Sim.Run(20 * ms)
	}
	w.Await(10*time.Second, "the restored outpost to answer", func() bool {
		submit()
		return got.Answers != nil || errors.Is(refusal, replica.ErrHalted)
	})
	w.Require(got.Answers == nil || got.Answers[0].Number == reissued, "it gave %+v", got)
	w.Settle(Near)
	w.Await(20*time.Second, "the alarm at the restored outpost", func() bool { return w.Leader(Far) != nil && w.Leader(Far).Alarmed(status.AlarmFork) })
	w.Await(2*time.Second, "it to stop accepting", func() bool { submit(); return errors.Is(refusal, replica.ErrHalted) })
	w.Await(20*time.Second, "the alarm elsewhere", func() bool { return w.Leader(Near).Alarmed(status.AlarmFork) })
	var hash entry.Hash
	w.Leader(Near).Replica.ReadAsync(func(l *ledger.Ledger, err error) {
		w.Must(err)
		hash, _, err = l.HashAt(before.FinalPosition)
		w.Must(err)
	})
	w.Sim.Run(100 * ms)
	w.Require(hash == before.FinalHash, "the history was rewritten")
}

func TestForgedReplayedAndForeignDatagramsChangeNothing(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	var heard [][]byte
	keep := func(id network.LinkID, datagram []byte) {
		if id == (network.LinkID{From: Far, To: Near}) {
			heard = append(heard, bytes.Clone(datagram))
		}
	}
	// The foreign network has the same shape and even the same keys, and is further along.
	foreign := NewWorld(t, loop.NewSim(2), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	foreign.Net.ID, foreign.tap, w.tap = "another", keep, keep
	foreign.Heal()
	foreign.Wait(foreign.Submit(foreign.Bulk(Far, 50)))
	foreign.Sim.Run(w.Sim.Now() + 5*time.Second)
	w.Settle(Far)
	w.Converge()

	w.tap = nil
	w.Blackout(Far, true)
	w.Sim.Run(2 * time.Second)
	before := w.Leader(Near).Own()
	for _, datagram := range heard {
		forged := bytes.Clone(datagram)
		forged[w.rand.IntN(len(forged))] ^= 1 << w.rand.IntN(8)
		for _, d := range [][]byte{datagram, forged, datagram[:w.rand.IntN(len(datagram))]} {
			w.inject(Near, w.upTo(time.Second), d)
			w.inject(Third, w.upTo(time.Second), d)
		}
	}
	w.Sim.Run(2 * time.Second)
	after := w.Leader(Near).Own()
	w.Require(len(heard) > 100 && after.Held[Far] == before.Held[Far] && after.Watermarks[Far] == before.Watermarks[Far],
		"%d datagrams moved %v to %v", len(heard), before, after)
	w.Finish()
}
