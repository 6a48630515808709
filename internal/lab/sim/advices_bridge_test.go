package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// newCreditExcess is how much longer than its light time a wage takes to be spendable on Mars, behind a backlog. It is
// paid a while after both links have returned. With busy, Ceres makes a payment in the blackout's last minutes.
func newCreditExcess(t *testing.T, busy bool, after time.Duration) time.Duration {
	net := network.Scaled(5, 1)
	net.Speed = 600
	w := NewWorld(t, loop.NewSim(1), net)
	w.Heal()
	w.pass(30 * time.Minute) // every outpost hears which format the others read
	w.Blackout(network.Mars, true)
	w.stall(network.Mars)
	w.Wait(w.Submit(w.Bulk(network.Earth1, 200)))
	w.Wait(w.Submit(w.Bulk(network.Ceres, 200)))
	w.pass(48 * time.Minute)
	if busy {
		w.Wait(w.Pay(w.RichAccount(network.Ceres), w.RichAccount(network.Luna), 1))
	}
	w.pass(2 * time.Minute)
	w.Blackout(network.Mars, false)
	w.pass(after)
	w.Wait(w.Pay(w.RichAccount(network.Ceres), w.RichAccount(network.Luna), 1))
	earner := entry.NewAccount(network.Mars, 1)
	w.Wait(w.Pay(w.RichAccount(network.Earth1), earner, wage))
	paid := w.missionTime()
	w.Await(net.Wall(2*time.Hour), "the wage to clear", func() bool { return w.balanceOf(earner).Ahead.Unspent == wage })
	return w.missionTime().Sub(paid) - net.LightTime(network.Earth1, network.Mars)
}

func TestANewCreditWaitsOneLightTimeBehindABacklog(t *testing.T) {
	t.Parallel()
	for busy, after := range map[bool]time.Duration{false: 0, true: 25 * time.Minute} {
		if excess := newCreditExcess(t, busy, after); excess > 3*time.Minute {
			t.Errorf("a wage that was paid %v after the return cleared %v after its light time", after, excess)
		}
	}
}

// The entries of the blackout's last minutes are in the backlog, and no advice can sum them up until they have reached its author.
func TestKnownIssueACreditWaitsForTheLastEntriesOfABlackout(t *testing.T) {
	t.Parallel()
	excess := newCreditExcess(t, true, 0)
	if excess > 25*time.Minute {
		t.Fatalf("the wage cleared %v after its light time", excess)
	}
	knowntest.ExpectFailure(t, excess <= 3*time.Minute, "the wage cleared %v after its light time", excess)
}

// Far spends a wage that no advice has summed up, and that only it and the payer's outpost hold.
func TestOutpostsAreLostJustAfterAnAdviceWasCarriedOn(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]entry.Outpost{{Near}, {Far}, {Third}, {Near, Far}, {Far, Third}, {Near, Third}} {
		t.Run(fmt.Sprintf("%d", lost), func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			earner := w.behind()
			w.spendAhead(earner)
			for _, id := range []network.LinkID{{From: Near, To: Third}, {From: Far, To: Near}, {From: Far, To: Third}} {
				w.links[id].Weather.Dark = true
			}
			w.pass(2 * time.Minute)
			credit := w.Wait(w.Pay(w.RichAccount(Near), earner, wage))
			w.Await(w.Net.Wall(3*time.Minute), "the wage to clear", func() bool { return w.balanceOf(earner).Available == wage })
			debit := w.Wait(w.Pay(earner, w.RichAccount(Near), wage))
			w.Require(w.ledgerOf(w.Leader(Third)).Summary().View.Count(Near) < credit, "the third outpost holds the wage")
			for _, home := range lost {
				w.destroy(home)
			}
			w.pass(2 * lightTime)
			clear(w.stalled)
			for _, l := range w.links {
				l.Weather.Dark = false
			}
			for _, home := range lost {
				w.restore(home, nil, ledger.Restore{})
			}
			for _, home := range lost {
				w.count[home] = w.recovered(home).Recovered
			}
			var owed entry.Amount
			if len(lost) == 2 && !slices.Contains(lost, Far) { // the wage lies behind a gap that nobody can fill
				owed = 3 * wage
			}
			w.requireCovered(owed)
			if b := w.balanceOf(earner); !slices.Contains(lost, Far) {
				w.Require(w.count[Far] == debit && b.Final == 0 && b.Available == 0, "the spending was lost, or the wage was counted twice: %+v", b)
			}
		})
	}
}
