package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

// pairWorld is two outposts with a short link. A newcomer is linked to the second, and is not started.
func pairWorld(t *testing.T, speed float64) *World {
	t.Parallel()
	n := WithNewcomers(SmallNetwork(2, 1, func() time.Duration { return 100 * ms }), 1, func(entry.Outpost) network.Link {
		return network.Link{To: Far, Delay: 2 * time.Second, Rate: 2_000_000}
	})
	n.Speed = speed
	w := NewWorld(t, loop.NewSim(1), n)
	w.stopped = 1 << Third
	w.Heal()
	w.requireFinality(Near)
	w.Sim.Run(n.Wall(time.Minute))
	return w
}

// Its last entry is final before its next status, so the other outpost's newest is still from its restore.
func TestAnOutpostThatLeavesJustAfterItsRestoreLearnsThatItHasRetired(t *testing.T) {
	w := pairWorld(t, 1)
	w.restoreFromPeers(Far)
	w.Retire(Far, w.RichAccount(Near))
	w.Await(5*time.Minute, "far to call itself retired", func() bool { return w.summaryAt(Far).Roster.Retired().Has(Far) })
}

// The newcomer reports to the old site, so nobody hears it until it has been told of the move.
func TestANewcomerIsToldOfAMoveFromBeforeItStarted(t *testing.T) {
	w := pairWorld(t, network.DefaultSpeed)
	w.Must(w.seat(Near, Third))
	w.Must(w.changeAt(Near, roster.Command{Move: new(roster.SiteIn(w.Net, Far))}))
	hasMove := func(r *roster.Roster) bool { return len(r.Members) > int(Third) && r.Site(Far).Edition != 0 }
	w.awaitRosterAt(Far, "the move", hasMove)
	w.pass(10 * time.Minute)
	w.severed = []network.LinkID{{From: Third, To: Far}}
	w.Restart(Third)
	w.awaitRosterAt(Third, "the newcomer to hear of the move", hasMove)
	w.severed = nil
	w.awaitServing(Third)
}

func TestARestoredSponsorTurnsAwayNoOutpostWhoseJoinAnotherMayHold(t *testing.T) {
	w := pairWorld(t, network.DefaultSpeed)
	w.Must(w.seat(Near, Third))
	w.pass(time.Minute)
	backup := w.backUp(Near)
	w.Restart(Third)
	w.awaitRosterAt(Far, "the join", func(r *roster.Roster) bool { return r.First(entry.Join, Third) != nil })
	w.Stop(Third)
	w.Blackout(Near, true)
	w.destroy(Near)
	w.beginRestore(Near, backup, ledger.Restore{})
	for range 2 { // before and after it has heard the other member
		w.pass(5 * time.Minute)
		w.requireRefusal(w.changeAt(Near, roster.Command{Withdraw: new(Third)}), "may have joined")
		w.Require(!w.Leader(Near).alarmSays("--unjoined"), "its alarm advises what it refuses")
		w.Blackout(Near, false)
	}
}
