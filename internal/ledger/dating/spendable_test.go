package dating_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// Each step is committed a second after its clock was read, just before the next is proposed.
func TestSpendableByIsAfterEveryReadThatShowedACreditWaiting(t *testing.T) {
	const tick = 250 * time.Millisecond
	for _, release := range []ledger.ReleaseTime{0, ledger.ReleaseAfter(time.Minute)} {
		all := NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		Converge(all)
		paid := earth.Request(ledger.Request{From: employer, To: worker, Amount: 300, Release: release})
		earth.Tick(time.Second)
		all[Ceres].Tick(time.Second)
		mars.Hear(earth)
		by := func() entry.Time {
			rows := []ledger.Row{mars.Row(Earth, paid.Number)}
			mars.DateCredits(rows, mars.Clock, tick)
			return rows[0].SpendableBy
		}
		var waitedAt entry.Time
		for mars.BalanceOf(worker).Available == OpeningBalance {
			proposed := new(all[Ceres].Watermark())
			proposed.Limit = 100
			command := proposed.Command(mars.Writes, mars.Clock)
			mars.Clock = mars.Clock.Add(time.Second)
			waitedAt = mars.Clock
			Want(t, "the time while it waits", by(), 0)
			mars.Commit(command, nil)
		}
		Want(t, "the time before the next step", by(), waitedAt.Add(tick))
		mars.Tick(0)
		mars.Tick(time.Hour)
		Want(t, "the time later", by(), waitedAt.Add(tick))
		mars.UntilSnapshot()
		mars.Crash()
		mars.Tick(time.Hour)
		Want(t, "the time after a restart", by(), waitedAt.Add(tick))
	}
}
