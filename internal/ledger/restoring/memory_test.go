package restoring_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestARestoreReservesItsRehearsalsMemoryFromItsFirstStep(t *testing.T) {
	const life = 7
	o, budget := NewOutpost(t, Mars), memory.New(0)
	o.Memory = budget
	o.Crash()
	reserved := func() int64 {
		o.Tick(time.Second)
		return budget.HeldBy(memory.Rehearsal)
	}
	Want(t, "the reserve before a restore", reserved(), 0)
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
	forAccounts := int64(o.Summary().Accounts) * history.RehearsalBytesPerAccount
	Want(t, "the reserve during it", reserved(), forAccounts)

	overdraft := entry.Entry{Stamp: entry.Stamp(o.Clock), From: Account(Mars, 1), To: Account(Mars, 2), Amount: 2 * OpeningBalance}
	_, err := o.Rehearse(history.Rehearsal{Counts: o.Summary().Final.Counts, Home: Mars, Tail: []entry.Entry{overdraft}, Spendable: make([]entry.Stamp, 3)})
	Must(t, err)
	Want(t, "whether a cover adds to it", reserved() > forAccounts, true)

	cuts := []closing.Cut{{Stream: Mars, Count: AccountsEach, Opens: life, Floor: entry.Stamp(o.Clock)}}
	Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: &closing.Closing{ID: 2, Cuts: cuts, Needs: make([]closing.Prefix, 3)}}}))
	Want(t, "the reserve after it", reserved(), 0)
}
