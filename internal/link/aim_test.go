package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

// arrive hands a datagram to an outpost at one address, from which the others get their copies.
func (o *outpost) arrive(to network.Destination, datagram []byte) {
	if to.IsReceiver() && o.receiverDown || slices.Contains(o.blocked, to) {
		return
	}
	if !to.IsReceiver() {
		i := slices.IndexFunc(o.replicas, func(r *replica) bool { return r.slot == network.Slot(to) })
		if i < 0 || !o.replicas[i].Deliver(datagram) {
			return
		}
	}
	for _, r := range o.replicas {
		if r.slot != network.Slot(to) {
			r.Deliver(datagram)
		}
	}
}

const entranceFormat = "leader %d, receiver down %t"

// withEntrance replaces a status by the outpost's entrance, once that differs from the usual one.
func (o *outpost) withEntrance(status []byte) []byte {
	if o.leader == nil || !o.receiverDown && (o.leader.slot == 0 || o.net.Outposts[o.id].Receiver != "") {
		return status
	}
	return fmt.Appendf(nil, entranceFormat, o.leader.slot, o.receiverDown)
}

func readEntrance(status []byte) (e Entrance) {
	_, _ = fmt.Sscanf(string(status), entranceFormat, &e.Leader, &e.ReceiverDown) // any other status means the usual entrance
	return e
}

// loseReplica kills the replica at an index for good. The first is the leader.
func (o *outpost) loseReplica(i int) {
	o.replicas[i].process.Kill()
	o.replicas[i].Stop()
	if o.replicas = slices.Delete(o.replicas, i, i+1); i == 0 {
		o.leader = nil
		o.after(500*time.Millisecond, o.elect)
	}
}

// production is a chain of outposts of three replicas at speed 1, with or without receivers.
func production(t *testing.T, outposts int, delay time.Duration, receivers bool, change func(*network.Link)) *world {
	net := network.Scaled(outposts, 3)
	net.Speed, net.Links = 1, slices.DeleteFunc(net.Links, func(l network.Link) bool { return max(l.From, l.To)-min(l.From, l.To) > 1 })
	for i := range net.Links {
		l := &net.Links[i]
		if l.Delay, l.Rate, l.Loss = delay, 2e6, 0.02; change != nil {
			change(l)
		}
	}
	for home, slot := range net.Slots() {
		if !receivers {
			net.Outposts[home].Replicas[slot].Link = "simulated"
		}
	}
	return newWorld(t, net, 3, 1, Options{})
}

func TestOneCopyDeliversTheRateWhateverDies(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const backlog = 15 * time.Minute
	nothing := func(*world) {}
	for _, c := range []struct {
		name      string
		receivers bool
		midway    func(*world)
		limit     float64 // times the floor
	}{
		{"receiver", true, nothing, 1.15},
		{"receiver, the leader dies", true, func(w *world) { w.outposts[earth2].loseReplica(0) }, 1.15},
		{"the receiver dies", true, func(w *world) { w.outposts[earth2].receiverDown = true }, 1.2},
		{"both receivers die", true, func(w *world) { w.outposts[earth1].receiverDown, w.outposts[earth2].receiverDown = true, true }, 1.2},
		{"no receiver, a follower dies", false, func(w *world) { w.outposts[earth2].loseReplica(1) }, 1.15},
		{"no receiver, the leader dies", false, func(w *world) { w.outposts[earth2].loseReplica(0) }, 1.2},
		{"no receiver, both leaders die", false, func(w *world) { w.outposts[earth1].loseReplica(0); w.outposts[earth2].loseReplica(0) }, 1.2},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := production(t, 2, time.Second, c.receivers, func(l *network.Link) { l.Rate = 500_000 })
			w.rate = 0
			w.grow(earth1, backlog.Seconds()*500_000/8/blockBytes*0.98)
			done := w.caughtUp()
			w.run(backlog / 2)
			c.midway(w)
			took := backlog/2 + w.until(backlog, done)
			t.Logf("%.3f times the floor", float64(took)/float64(backlog))
			if overflow := w.model(earth1, earth2).Counters.Overflow; float64(took) > c.limit*float64(backlog) || overflow.Datagrams > 0 {
				t.Errorf("it took %v, and the link's queue dropped %+v", took, overflow)
			}
		})
	}
}

func TestASenderFollowsTheLeaderToAnotherBuildingsReceiver(t *testing.T) {
	w := production(t, 2, time.Second, false, nil)
	far, site := w.outposts[earth2], &w.net.Outposts[earth2]
	for slot, building := range []string{"a", "b", "c"} {
		site.Replicas[slot].Building, site.Receivers = building, append(site.Receivers, network.Receiver{Building: building, Address: building})
	}
	w.rate = 0
	w.run(10 * time.Second)
	far.loseReplica(0)
	far.blocked = []network.Destination{0, 1, 2, network.ToReceiver, network.ToReceiverOf(0), network.ToReceiverOf(2)}
	w.grow(earth1, 1000)
	w.until(30*time.Second, w.caughtUp())
}

// So it is once every replica has been renewed, unknown to the sender's file, and the first building's receiver dies.
func TestASenderFindsTheOnlyReceiverThatWorks(t *testing.T) {
	t.Parallel()
	const delay = time.Second
	w := production(t, 2, delay, false, nil)
	far, site := w.outposts[earth2], &w.net.Outposts[earth2]
	for slot, building := range []string{"a", "b", "c"} {
		site.Replicas[slot].Building, site.Receivers = building, append(site.Receivers, network.Receiver{Building: building, Address: building})
	}
	w.rate = 0
	w.run(10 * delay)
	far.blocked = []network.Destination{0, 1, 2, network.ToReceiver, network.ToReceiverOf(0), network.ToReceiverOf(1)}
	w.grow(earth1, 1000)
	w.until(2*time.Minute, w.caughtUp())
	w.until(20*time.Minute, func() bool {
		return slices.Equal(*w.outposts[earth1].leader.out[0].paced.To.Load(), []network.Destination{network.ToReceiverOf(2)})
	})
}

// On a long link, whatever is lost in flight costs a round trip.
func TestAReceiverLosesNothingInFlightWhenAReplicaDies(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const delay = 10 * time.Minute
	for _, receivers := range []bool{true, false} {
		w := production(t, 2, delay, receivers, nil)
		w.rate = 0
		w.run(3 * delay)
		w.grow(earth1, 2e6)
		done := w.caughtUp()
		w.run(delay / 2)
		w.outposts[earth2].loseReplica(0)
		took := delay/2 + w.until(4*delay, done)
		t.Logf("with receivers %v, it took %v", receivers, took)
		if receivers && took > delay+2*time.Minute {
			t.Errorf("it took %v", took)
		}
	}
}

func TestWithoutAReceiverLiveEntriesOutlastTheFarLeader(t *testing.T) {
	t.Parallel()
	const delay = 3 * time.Minute
	w := production(t, 2, delay, false, nil)
	w.run(3 * delay)
	w.watch()
	w.outposts[earth2].loseReplica(0)
	w.run(4 * delay)
	if late := w.finalityLateness(); late > 15*time.Second {
		t.Errorf("entries were up to %v late", late)
	}
}

func TestDatagramsFitTheMTU(t *testing.T) {
	t.Parallel()
	for _, mtu := range []int{576, 1281, 9000} {
		t.Run(fmt.Sprint(mtu), func(t *testing.T) {
			w, largest := production(t, 2, time.Second, true, func(l *network.Link) { l.MTU = mtu }), 0
			w.tap = func(_ network.LinkID, d []byte) { largest = max(largest, len(d)) }
			w.grow(earth1, 500_000)
			w.until(2*time.Minute, w.caughtUp())
			if room := min(mtu-network.IPv6HeaderBytes, network.MaxDatagram); largest > room || largest < room-8 {
				t.Errorf("the largest datagram had %d bytes, with room for %d", largest, room)
			}
		})
	}
}
