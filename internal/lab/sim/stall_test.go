package sim

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/replica"
)

func TestALeaderThatLosesLongMessagesIsReplacedAndNamed(t *testing.T) {
	w := calmWorld(t)
	stop := w.load(200)
	w.sim.Run(500 * ms)
	sick, follower, _ := w.roles(far)
	sick.longest = 600
	c := w.submit(w.bulk(far, 200))
	w.await(3*time.Second, "another leader", func() bool { return w.leader(far) != nil && w.leader(far) != sick })
	w.await(5*time.Second, "an answer", func() bool { return c.answers != nil })
	w.require(follower.namesAsSick(sick, "its entries did not"), "it is not named")
	sick.longest = 0
	w.finishLoad(stop)
}

// The same leader gives up steps and payments, which are committed all the same once the disks wake.
func TestALeaderCarriesOnAfterItsFollowersDisksHung(t *testing.T) {
	w := calmWorld(t)
	stop := w.load(200)
	for range 3 {
		w.sim.Run(time.Second)
		leader, second, last := w.roles(far)
		term := leader.term()
		second.diskDelay, last.diskDelay = 4*time.Second, 4*time.Second
		w.sim.Run(2500 * ms)
		w.require(errors.Is(w.tryOnce(leader), replica.ErrNoMajority), "a payment was not turned away")
		w.require(leader.alarmed(replica.AlarmNoMajority) && second.alarmed(replica.AlarmNoMajority), "there is no alarm")
		second.diskDelay, last.diskDelay = 0, 0
		w.settle(far)
		w.require(leader.term() == term, "there was an election")
	}
	w.finishLoad(stop)
}
