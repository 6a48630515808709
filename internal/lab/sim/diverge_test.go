package sim

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/status"
)

// plantedWorld is a calm one in which replicas may diverge.
func plantedWorld(t *testing.T) *World {
	w := CalmWorld(t)
	w.planted = true
	w.Watch()
	return w
}

// serve reads from a replica as the API does, and passes on what a client would be told.
func serve[T any](m *Machine, read func(*ledger.Ledger) (T, error), told func(T, error)) {
	m.Receive(0, func(r *replica.Replica) {
		r.ReadAsync(func(l *ledger.Ledger, err error) {
			if err != nil {
				return
			}
			result, err := read(l)
			if err = r.Check(err); !errors.Is(err, replica.ErrUnavailable) {
				r.ConfirmAsync(l, func(unconfirmed error) {
					if unconfirmed == nil {
						told(result, err)
					}
				})
			}
		})
	})
}

// keepReading runs read every millisecond, until the odd replica has been rebuilt and votes again.
func (w *World) keepReading(odd *Machine, was uint64, read func()) {
	w.t.Helper()
	for end := w.Sim.Now() + 10*time.Second; odd.raftID() == was || !odd.votes(); w.Sim.Run(ms) {
		w.Require(w.Sim.Now() < end, "%v was not rebuilt", odd)
		read()
	}
}

// onLeaderAndFollower runs a test with each as the odd replica. No other may lose its data.
func onLeaderAndFollower(t *testing.T, test func(w *World, leader, odd *Machine)) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			w := plantedWorld(t)
			leader, odd, _ := w.Roles(Far)
			if role == "leader" {
				odd = leader
			}
			ids := map[*Machine]uint64{}
			for _, m := range w.Machines() {
				ids[m] = m.raftID()
			}
			test(w, leader, odd)
			w.tamper = nil
			w.payEverywhere()
			w.Finish()
			for _, m := range w.Machines() {
				w.Require((m.raftID() != ids[m]) == (m == odd), "%v went from id %d to %d", m, ids[m], m.raftID())
			}
		})
	}
}

// The odd replica accepts a payment that the others refuse. The checker fails
// the test if that is acknowledged, and watch if its entry reaches another outpost.
func TestABalanceThatDivergesIsNeverSpent(t *testing.T) {
	t.Parallel()
	onLeaderAndFollower(t, func(w *World, leader, odd *Machine) {
		payer, id, held := entry.NewAccount(Far, 1), odd.raftID(), w.count[Far]
		l := w.ledgerOf(odd)
		l.Hooks().AddInMemory(payer, 1000)
		c := w.newCall(&ledger.Batch{Requests: []ledger.Request{w.Payment(payer, w.RichAccount(Near), poor+1)}})
		w.send(leader, c, func() {})
		for end := w.Sim.Now() + time.Second; ; w.Sim.Run(20 * time.Microsecond) {
			w.Require(w.Sim.Now() < end, "the planted money was not spent")
			if _, err := l.Payment(Far, held+1); err == nil {
				break
			}
		}
		w.keepReading(odd, id, func() {
			serve(odd, func(l *ledger.Ledger) (ledger.Balance, error) { return l.Balance(payer) }, func(b ledger.Balance, _ error) {
				w.Require(b.Available == poor, "a balance of %d was served", b.Available)
			})
			w.Require(odd.Own().Held[Far] <= held, "the entry was shown to the links")
		})
		w.Require(c.Answers == nil || c.Answers[0].Outcome == ledger.Refused, "the answer was %+v", c.Answers)
		retry := w.Submit(c.batch)
		w.Converge()
		w.Require(retry.Answers[0].Reason == ledger.InsufficientFunds && retry.Answers[0].Replayed, "the retry got %+v", retry.Answers)
	})
}

func TestABalanceThatDivergesWhileIdleIsNeverRead(t *testing.T) {
	t.Parallel()
	onLeaderAndFollower(t, func(w *World, _, odd *Machine) {
		account := entry.NewAccount(Far, 1)
		w.ledgerOf(odd).Hooks().AddInMemory(account, 1)
		w.keepReading(odd, odd.raftID(), func() {
			serve(odd, func(l *ledger.Ledger) (ledger.Balance, error) { return l.Balance(account) }, func(b ledger.Balance, _ error) {
				w.Require(b.Available == poor, "a balance of %d was served", b.Available)
			})
		})
	})
}

// The odd replica records a refusal under one key, and the others under another. No balance or stream differs.
func TestARecordedAnswerThatDivergesIsNeverServed(t *testing.T) {
	t.Parallel()
	onLeaderAndFollower(t, func(w *World, leader, odd *Machine) {
		payer, id, oddKey := entry.NewAccount(Far, 1), odd.raftID(), "changed-key"
		if odd == leader {
			oddKey = "planted-key"
		}
		w.tamper = func(to *Machine, msg []byte) []byte {
			if odd == leader || to == odd && odd.raftID() == id {
				return bytes.ReplaceAll(msg, []byte("planted-key"), []byte("changed-key"))
			}
			return msg
		}
		answered, recorded := errors.New("no answer"), false
		batch := &ledger.Batch{Requests: []ledger.Request{{From: payer, To: w.RichAccount(Near), Amount: poor + 1, Key: "planted-key"}}}
		leader.Replica.SubmitAsync(batch, func(_ ledger.Receipt, err error) { answered = err })
		w.keepReading(odd, id, func() {
			if recorded && odd != leader { // a late follower that got the true command would give an odd leader a majority
				w.tamper = nil
			}
			serve(odd, func(l *ledger.Ledger) (ledger.Found, error) {
				found, err := l.PaymentByKey(payer, oddKey)
				recorded = recorded || err == nil
				return found, err
			}, func(found ledger.Found, err error) {
				w.Require(errors.Is(err, ledger.ErrNotFound), "the odd record was served: %+v, %v", found, err)
			})
		})
		w.Require(recorded, "no read found the odd record")
		w.Require(odd == leader && errors.Is(answered, replica.ErrUnknown) || odd != leader && answered == nil, "the client was told: %v", answered)
	})
}

func TestWithNoAgreeingMajorityTheOutpostHalts(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, thirdIs := range []string{"different too", "down"} {
		t.Run("the third is "+thirdIs, func(t *testing.T) {
			w := plantedWorld(t)
			leader, second, last := w.Roles(Far)
			payer, ids := entry.NewAccount(Far, accountsEach), []uint64{leader.raftID(), second.raftID(), last.raftID()}
			if thirdIs == "down" {
				last.Kill()
			} else {
				w.ledgerOf(last).Hooks().AddInMemory(payer, 2)
			}
			w.ledgerOf(leader).Hooks().AddInMemory(payer, 1)
			held, batch := w.count[Far], &ledger.Batch{Requests: []ledger.Request{w.Payment(payer, w.RichAccount(Near), 1)}}
			c := w.newCall(batch)
			w.send(leader, c, func() {})
			w.Sim.Run(3 * time.Second)
			w.Require(errors.Is(c.lastErr, replica.ErrUnknown), "the payment got %+v, %v", c.Answers, c.lastErr)
			_, err := w.offer(Far, batch)
			w.Require(errors.Is(err, replica.ErrHalted), "its retry got %v", err)
			for _, m := range []*Machine{leader, second} {
				serve(m, func(l *ledger.Ledger) (ledger.Balance, error) { return l.Balance(payer) }, func(b ledger.Balance, _ error) {
					w.Require(false, "%v served %+v", m, b)
				})
				w.Require(m.Alarmed(status.AlarmDiverged), "%v has no alarm", m)
			}
			w.Sim.Run(3 * time.Second)
			w.Require(w.heldAt(Near, Far) == held, "the entry was sent")
			w.Require(slices.Equal(ids, []uint64{leader.raftID(), second.raftID(), last.raftID()}), "a replica gave up its data")

			last.Kill() // a restart replays the log from a snapshot that a majority had confirmed
			last.Start()
			w.keepReading(leader, ids[0], func() {})
			w.Require(w.Wait(w.Submit(batch)) == held+1, "the payment was made twice")
			w.Finish()
			w.Require(!second.Alarmed(status.AlarmDiverged) && second.raftID() == ids[1] && last.raftID() == ids[2], "the majority did not carry on")
		})
	}
}

// If it were saved, a replica that then joined would copy it, and the two would outvote the correct replica.
func TestAStateThatDivergesIsNeverSavedAsASnapshot(t *testing.T) {
	w := plantedWorld(t)
	leader, _, last := w.Roles(Far)
	last.Kill()
	w.ledgerOf(leader).Hooks().AddInMemory(entry.NewAccount(Far, accountsEach), 1)
	saved := leader.sizes("/snapshot")
	batch := w.Bulk(Far, 6000) // enough for a snapshot at the next step
	w.send(leader, w.newCall(batch), func() {})
	w.Sim.Run(3 * time.Second)
	w.Require(reflect.DeepEqual(saved, leader.sizes("/snapshot")), "the leader saved a snapshot")
	last.Start()
	w.keepReading(leader, leader.raftID(), func() {})
	w.Submit(batch)
	w.Finish()
}
