package arriving_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestTheRoomForCoversGrowsWithTheAccounts(t *testing.T) {
	longtest.Slow(t)
	openings := []network.Opening{{Account: Account(Earth, 1), Name: "Payer", Balance: OpeningBalance}}
	for n := uint32(1); len(openings) < 1_000_000/3; n++ {
		openings = append(openings, network.Opening{Account: Account(Mars, n), Name: "Miner", Balance: OpeningBalance})
	}
	earth, mars := NewThreadedWith(t, Earth, openings), NewThreadedWith(t, Mars, openings)
	mars.Step(ledger.Step{CommonFormat: ledger.NewestFormat})
	mars.Hear(earth.Outpost)
	Want(t, "the room at first", mars.Summary().Room.Stamps(), entry.Stamp(time.Millisecond))
	Must(t, mars.Control(ledger.Control{Credit: entry.OnArrival}))
	Want(t, "one more opening", mars.Request(ledger.Request{Kind: entry.Open, To: Account(Mars, 0), Memo: "Miner"}).Outcome, ledger.Accepted)

	earth.Tick(time.Second)
	earth.Request(wage(7))
	earth.Tick(time.Second)
	mars.Tick(time.Second + time.Millisecond)
	mars.Hear(earth.Outpost)
	wantArrived(t, mars.Outpost, 0)
	mars.Tick(time.Millisecond)
	wantArrived(t, mars.Outpost, 7)
}
