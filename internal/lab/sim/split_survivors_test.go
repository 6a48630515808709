package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// Near's old disks are put back with no vault to catch them. Third has made one branch of its stream final, and far makes the other.
func TestAForkThatSplitsTheSurvivorsEndsWhenOneOfThemIsRestoredToo(t *testing.T) {
	longtest.Only(t)
	w := CalmWorld(t)
	w.opened = nil
	w.behind()
	var images []*vfs.MemFS
	for _, m := range w.Outposts[Near] {
		images = append(images, m.copyDisk())
	}
	pay := func(home entry.Outpost, amount entry.Amount) entry.Number {
		return w.payUnchecked(home, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(home), w.RichAccount(Third), amount)}}).Number
	}
	requireAtFar := func(stream entry.Outpost, n entry.Number, amount entry.Amount) {
		found, err := w.ledgerOf(w.Leader(Far)).Payment(stream, n)
		w.Require(err == nil && found.Row.Amount == amount, "far has %+v, %v", found, err)
	}
	w.Blackout(Far, true)
	first := pay(Near, 71)
	w.pass(3 * time.Minute)
	w.Blackout(Near, true)
	for _, m := range w.Outposts[Near] {
		m.CutPower()
		m.disk = images[m.Slot]
	}
	w.pass(2 * lightTime)
	w.Revive(Near)
	w.Sim.Run(3 * time.Second)
	pay(Near, 72)
	own := pay(Far, 73)
	w.darkenLink(Near, Far, false)
	clear(w.stalled)
	w.pass(5 * time.Minute)
	requireAtFar(Near, first, 72)

	w.destroy(Near)
	w.Blackout(Near, false)
	w.Blackout(Far, false)
	w.restore(Near, nil, ledger.Restore{})
	w.Await(time.Minute, "the restore to stop", func() bool {
		const why = "hold different entries of earth-1's stream"
		return w.Leader(Far).alarmSays(why) || w.Leader(Third).alarmSays(why)
	})
	w.destroy(Near)
	w.destroy(Far)
	w.pass(2 * lightTime)
	w.restore(Near, nil, ledger.Restore{})
	w.restore(Far, nil, ledger.Restore{})
	w.awaitServing(Near, Far)
	w.Await(time.Minute, "the fork to end", func() bool { return len(w.Leader(Third).Own().Alarms) == 0 })
	w.count[Near], w.count[Far] = w.recovered(Near).Recovered, w.recovered(Far).Recovered
	w.requireOneLedger()
	requireAtFar(Near, first, 71)
	requireAtFar(Far, own, 73)
}
