package sim

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/replica"
)

// divergenceCheck reads a replica's log. A rebuild would mend, and so hide, a bug that makes replicas differ.
type divergenceCheck struct {
	slog.Handler
	m *machine
}

func (divergenceCheck) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError
}

func (c divergenceCheck) Handle(_ context.Context, r slog.Record) error {
	if w := c.m.w; strings.HasPrefix(r.Message, "replicas disagree") {
		w.sim.After(0, func() { w.require(w.planted, "%v came to another state than the other replicas", c.m) })
	}
	return nil
}

// plantedWorld is a calm one in which replicas may diverge.
func plantedWorld(t *testing.T) *world {
	w := calmWorld(t)
	w.planted = true
	w.watch()
	return w
}

// serve reads from a replica as the API does, and passes on what a client would be told.
func serve[T any](m *machine, read func(*ledger.Ledger) (T, error), told func(T, error)) {
	m.receive(0, func(r *replica.Replica) {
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
func (w *world) keepReading(odd *machine, was uint64, read func()) {
	w.t.Helper()
	for end := w.sim.Now() + 10*time.Second; odd.raftID() == was || !odd.votes(); w.sim.Run(ms) {
		w.require(w.sim.Now() < end, "%v was not rebuilt", odd)
		read()
	}
}

// onLeaderAndFollower runs a test with each as the odd replica. No other may lose its data.
func onLeaderAndFollower(t *testing.T, test func(w *world, leader, odd *machine)) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			w := plantedWorld(t)
			leader, odd, _ := w.roles(far)
			if role == "leader" {
				odd = leader
			}
			ids := map[*machine]uint64{}
			for _, m := range w.machines() {
				ids[m] = m.raftID()
			}
			test(w, leader, odd)
			w.tamper = nil
			w.payEverywhere()
			w.finish()
			for _, m := range w.machines() {
				w.require((m.raftID() != ids[m]) == (m == odd), "%v went from id %d to %d", m, ids[m], m.raftID())
			}
		})
	}
}

// The odd replica accepts a payment that the others refuse. The checker fails
// the test if that is acknowledged, and watch if its entry reaches another outpost.
func TestABalanceThatDivergesIsNeverSpent(t *testing.T) {
	t.Parallel()
	onLeaderAndFollower(t, func(w *world, leader, odd *machine) {
		payer, id, held := entry.NewAccount(far, 1), odd.raftID(), w.count[far]
		l := w.ledgerOf(odd)
		ledgertest.AddInMemory(l, payer, 1000)
		c := w.newCall(&ledger.Batch{Requests: []ledger.Request{w.payment(payer, w.richAccount(near), poor+1)}})
		w.send(leader, c, func() {})
		for end := w.sim.Now() + time.Second; ; w.sim.Run(20 * time.Microsecond) {
			w.require(w.sim.Now() < end, "the planted money was not spent")
			if _, err := l.Payment(far, held+1); err == nil {
				break
			}
		}
		w.keepReading(odd, id, func() {
			serve(odd, func(l *ledger.Ledger) (ledger.Balance, error) { return l.Balance(payer) }, func(b ledger.Balance, _ error) {
				w.require(b.Available == poor, "a balance of %d was served", b.Available)
			})
			w.require(odd.own().Held[far] <= held, "the entry was shown to the links")
		})
		w.require(c.answers == nil || c.answers[0].Outcome == ledger.Refused, "the answer was %+v", c.answers)
		retry := w.submit(c.batch)
		w.converge()
		w.require(retry.answers[0].Reason == ledger.InsufficientFunds && retry.answers[0].Replayed, "the retry got %+v", retry.answers)
	})
}

func TestABalanceThatDivergesWhileIdleIsNeverRead(t *testing.T) {
	t.Parallel()
	onLeaderAndFollower(t, func(w *world, _, odd *machine) {
		account := entry.NewAccount(far, 1)
		ledgertest.AddInMemory(w.ledgerOf(odd), account, 1)
		w.keepReading(odd, odd.raftID(), func() {
			serve(odd, func(l *ledger.Ledger) (ledger.Balance, error) { return l.Balance(account) }, func(b ledger.Balance, _ error) {
				w.require(b.Available == poor, "a balance of %d was served", b.Available)
			})
		})
	})
}

// The odd replica records a refusal under one key, and the others under another. No balance or stream differs.
func TestARecordedAnswerThatDivergesIsNeverServed(t *testing.T) {
	t.Parallel()
	onLeaderAndFollower(t, func(w *world, leader, odd *machine) {
		payer, id, oddKey := entry.NewAccount(far, 1), odd.raftID(), "changed-key"
		if odd == leader {
			oddKey = "planted-key"
		}
		w.tamper = func(to *machine, msg []byte) []byte {
			if odd == leader || to == odd && odd.raftID() == id {
				return bytes.ReplaceAll(msg, []byte("planted-key"), []byte("changed-key"))
			}
			return msg
		}
		answered, recorded := errors.New("no answer"), false
		batch := &ledger.Batch{Requests: []ledger.Request{{From: payer, To: w.richAccount(near), Amount: poor + 1, Key: "planted-key"}}}
		leader.replica.SubmitAsync(batch, func(_ ledger.Receipt, err error) { answered = err })
		w.keepReading(odd, id, func() {
			if recorded {
				w.tamper = nil
			}
			serve(odd, func(l *ledger.Ledger) (ledger.Found, error) {
				found, err := l.PaymentByKey(payer, oddKey)
				recorded = recorded || err == nil
				return found, err
			}, func(found ledger.Found, err error) {
				w.require(errors.Is(err, ledger.ErrNotFound), "the odd record was served: %+v, %v", found, err)
			})
		})
		w.require(recorded, "no read found the odd record")
		w.require(odd == leader && errors.Is(answered, replica.ErrUnknown) || odd != leader && answered == nil, "the client was told: %v", answered)
	})
}

func TestWithNoAgreeingMajorityTheOutpostHalts(t *testing.T) {
	t.Parallel()
	for _, thirdIs := range []string{"different too", "down"} {
		t.Run("the third is "+thirdIs, func(t *testing.T) {
			w := plantedWorld(t)
			leader, second, last := w.roles(far)
			payer, ids := entry.NewAccount(far, accountsEach), []uint64{leader.raftID(), second.raftID(), last.raftID()}
			if thirdIs == "down" {
				last.kill()
			} else {
				ledgertest.AddInMemory(w.ledgerOf(last), payer, 2)
			}
			ledgertest.AddInMemory(w.ledgerOf(leader), payer, 1)
			held, batch := w.count[far], &ledger.Batch{Requests: []ledger.Request{w.payment(payer, w.richAccount(near), 1)}}
			c := w.newCall(batch)
			w.send(leader, c, func() {})
			w.sim.Run(3 * time.Second)
			w.require(errors.Is(c.lastErr, replica.ErrUnknown), "the payment got %+v, %v", c.answers, c.lastErr)
			_, err := w.offer(far, batch)
			w.require(errors.Is(err, replica.ErrHalted), "its retry got %v", err)
			for _, m := range []*machine{leader, second} {
				serve(m, func(l *ledger.Ledger) (ledger.Balance, error) { return l.Balance(payer) }, func(b ledger.Balance, _ error) {
					w.require(false, "%v served %+v", m, b)
				})
				w.require(m.alarmed(replica.AlarmDiverged), "%v has no alarm", m)
			}
			w.sim.Run(3 * time.Second)
			w.require(w.heldAt(near, far) == held, "the entry was sent")
			w.require(slices.Equal(ids, []uint64{leader.raftID(), second.raftID(), last.raftID()}), "a replica gave up its data")

			last.kill() // a restart replays the log from a snapshot that a majority had confirmed
			last.start()
			w.keepReading(leader, ids[0], func() {})
			w.require(w.wait(w.submit(batch)) == held+1, "the payment was made twice")
			w.finish()
			w.require(!second.alarmed(replica.AlarmDiverged) && second.raftID() == ids[1] && last.raftID() == ids[2], "the majority did not carry on")
		})
	}
}

// If it were saved, a replica that then joined would copy it, and the two would outvote the correct replica.
func TestAStateThatDivergesIsNeverSavedAsASnapshot(t *testing.T) {
	w := plantedWorld(t)
	leader, _, last := w.roles(far)
	last.kill()
	ledgertest.AddInMemory(w.ledgerOf(leader), entry.NewAccount(far, accountsEach), 1)
	saved := leader.sizes("/snapshot")
	batch := w.bulk(far, 6000) // enough for a snapshot at the next step
	w.send(leader, w.newCall(batch), func() {})
	w.sim.Run(3 * time.Second)
	w.require(reflect.DeepEqual(saved, leader.sizes("/snapshot")), "the leader saved a snapshot")
	last.start()
	w.keepReading(leader, leader.raftID(), func() {})
	w.submit(batch)
	w.finish()
}
