package network

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// The outposts of the reference network.
const (
	Earth1 entry.Outpost = iota
	Earth2
	Luna
	Mars
	Ceres
)

// DefaultSpeed is how fast an emulated network runs unless told otherwise.
const DefaultSpeed = 60

var referenceNames = []string{"earth-1", "earth-2", "luna", "mars", "ceres"}

// Reference is the built-in network: five outposts of three replicas at 60x.
// It has no id, genesis or addresses yet.
func Reference() *Network { return Scaled(len(referenceNames), 3) }

// Scaled is the reference network cut down to its first outposts, or grown
// with stations that each have a near channel to one of the first three.
func Scaled(outposts, replicas int) *Network {
	n := &Network{Speed: DefaultSpeed}
	for i := range outposts {
		name := fmt.Sprintf("station-%d", i+1)
		if i < len(referenceNames) {
			name = referenceNames[i]
		}
		n.Outposts = append(n.Outposts, Outpost{Name: name, Replicas: make([]Replica, replicas)})
	}
	channel := func(a, b entry.Outpost, l Link) {
		if int(max(a, b)) < outposts {
			there, back := l, l
			there.From, there.To, back.From, back.To = a, b, b, a
			n.Links = append(n.Links, there, back)
		}
	}
	near := Link{Delay: 1300 * time.Millisecond, Jitter: 50 * time.Millisecond, Rate: 100_000_000, Loss: 0.001}
	far := func(delay time.Duration) Link {
		return Link{Delay: delay, Jitter: time.Second, Rate: 2_000_000, Loss: 0.02}
	}
	channel(Earth1, Earth2, near)
	channel(Earth1, Luna, near)
	channel(Earth2, Luna, near)
	channel(Earth1, Mars, far(22*time.Minute))
	channel(Earth2, Ceres, far(24*time.Minute))
	channel(Mars, Ceres, far(20*time.Minute))
	for i := len(referenceNames); i < outposts; i++ {
		channel(entry.Outpost(i%3), entry.Outpost(i), near)
	}
	return n
}

// LeadByLightTime gives every outpost its light time to the hub as its lead,
// so that its watermark reaches the hub just in time.
func (n *Network) LeadByLightTime(hub entry.Outpost) {
	for o := range n.Active().All() {
		n.Outposts[o].Lead = n.LightTime(o, hub)
	}
}
