package sim

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/status"
)

func TestALeaderThatLosesLongMessagesIsReplacedAndNamed(t *testing.T) {
	w := CalmWorld(t)
	stop := w.Load(200)
	w.Sim.Run(500 * ms)
	sick, follower, _ := w.Roles(Far)
	sick.longest = 600
	c := w.Submit(w.Bulk(Far, 200))
	w.Await(3*time.Second, "another leader", func() bool { return w.Leader(Far) != nil && w.Leader(Far) != sick })
	w.Await(5*time.Second, "an answer", func() bool { return c.Answers != nil })
	w.Require(follower.namesAsSick(sick, "its entries did not"), "it is not named")
	sick.longest = 0
	w.finishLoad(stop)
}

// The same leader gives up steps and payments, which are committed all the same once the disks wake.
func TestALeaderCarriesOnAfterItsFollowersDisksHung(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	stop := w.Load(200)
	for range 3 {
		w.Sim.Run(time.Second)
		leader, second, last := w.Roles(Far)
		term := leader.term()
		second.diskDelay, last.diskDelay = 4*time.Second, 4*time.Second
		w.Sim.Run(2500 * ms)
		w.Require(errors.Is(w.tryOnce(leader), replica.ErrNoMajority), "a payment was not turned away")
		w.Require(leader.Alarmed(status.AlarmNoMajority) && second.Alarmed(status.AlarmNoMajority), "there is no alarm")
		second.diskDelay, last.diskDelay = 0, 0
		w.Settle(Far)
		w.Require(leader.term() == term, "there was an election")
	}
	w.finishLoad(stop)
}
