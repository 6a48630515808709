package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
)

func TestRowsAreRepeatedAndMaskedWhileLeadersDie(t *testing.T) {
	longtest.Slow(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := CalmWorldOf(t, seed+1)
			stop := w.Load(10)
			for range 12 {
				w.repeatRowsInABatch()
				w.retryAMaskedRow()
			}
			stop()
			w.Finish()
		})
	}
}

// submitToFar settles a batch, and often kills the leader while it is on its way.
func (w *World) submitToFar(b *ledger.Batch) *Call {
	c := w.Submit(b)
	if w.rand.IntN(3) == 0 {
		leader, _, _ := w.Roles(Far)
		w.Sim.Run(w.upTo(4 * ms))
		leader.Kill()
	}
	w.Await(10*time.Second, "an answer", func() bool { return c.Answers != nil })
	w.Revive(Far)
	return c
}

// repeatRowsInABatch pays some rows singly, and then all of them as an atomic batch.
func (w *World) repeatRowsInABatch() {
	b, payers := &ledger.Batch{Atomic: true, AnyPayer: w.rand.IntN(2) == 0, Key: w.newKey()}, []entry.Account{w.RichAccount(Far), w.RichAccount(Far)}
	rows := make([]check.BatchRow, 2+w.rand.IntN(3))
	for i := range rows {
		rows[i] = check.BatchRow{Payer: pick(w.Sim, payers...), Earlier: w.rand.IntN(2) == 0}
		if b.Requests = append(b.Requests, w.Payment(rows[i].Payer, w.RichAccount(Near), 1)); rows[i].Earlier {
			w.Wait(w.Submit(&ledger.Batch{Requests: b.Requests[i : i+1]}))
		}
	}
	for i, a := range w.submitToFar(b).Answers {
		rows[i].Number = a.Number
	}
	w.submitToFar(b)
	leader, _, _ := w.Roles(Far)
	for _, row := range rows {
		found, err := w.ledgerOf(leader).KeyReader().Find(row.Payer, b.Key)
		w.Must(err)
		w.Checker.SawBatchKey(b.Key, rows, row.Payer, found.Row.Number)
	}
}

// retryAMaskedRow has a holder pay a row under the key of a request that comes later. Half of the rows give less than that asks.
func (w *World) retryAMaskedRow() {
	row := w.Payment(w.RichAccount(Far), w.RichAccount(Near), 5)
	asked := row
	asked.PayeeName = w.balanceOf(row.To).Name
	switch soon := w.missionTime().Add(10 * time.Minute); w.rand.IntN(8) {
	case 0:
		row.Amount = 1
	case 1:
		row.To = w.RichAccount(Third)
	case 2:
		row.Memo += "?"
	case 3:
		row.Release = ledger.ReleaseAt(soon)
	case 4, 5:
		asked.Release = ledger.ReleaseAt(soon)
	}
	mask := binary.BigEndian.AppendUint64(nil, asked.Fingerprint()^row.Fingerprint())
	w.submitToFar(&ledger.Batch{Atomic: true, Key: w.newKey(), Requests: []ledger.Request{row}, Masks: mask})
	w.submitToFar(&ledger.Batch{AnyPayer: true, Requests: []ledger.Request{asked}})
}
