package network

import (
	"fmt"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Edition puts the changes to outposts' sites in order. A founder that has never moved has 0.
type Edition uint64

// Retired is the last edition of an outpost's site. The outpost keeps its slot and its name, and has no links.
const Retired Edition = 1 << 40

// Founders is how many outposts the network began with. They have the first slots.
func (n *Network) Founders() int {
	if i := slices.IndexFunc(n.Outposts, func(o Outpost) bool { return o.Incarnation != 0 }); i >= 0 {
		return i
	}
	return len(n.Outposts)
}

// Active has the outposts that are not retired.
func (n *Network) Active() (active entry.Outposts) {
	for slot := range n.Outposts {
		if n.Outposts[slot].Edition != Retired {
			active |= 1 << slot
		}
	}
	return active
}

// First is the first outpost that is not retired.
func (n *Network) First() entry.Outpost {
	return entry.Outpost(bits.TrailingZeros64(uint64(n.Active())))
}

// CheckActive fails for an outpost that has retired.
func (n *Network) CheckActive(o entry.Outpost) error {
	if !n.Active().Has(o) {
		return fmt.Errorf("%s has retired, and its accounts are closed; every other outpost has their history", n.Name(o))
	}
	return nil
}

// UpTo is the network of the first so many slots.
func (n *Network) UpTo(slots int) *Network {
	if slots >= len(n.Outposts) {
		return n
	}
	c := n.among(entry.FirstOutposts(slots))
	c.Outposts = c.Outposts[:slots]
	return c
}

// among is a copy that has only the links between some outposts.
func (n *Network) among(some entry.Outposts) *Network {
	c := n.Clone()
	c.Links = slices.DeleteFunc(c.Links, func(l Link) bool { return !some.Has(l.From) || !some.Has(l.To) })
	return c
}

// Gap finds two of some outposts that no path through only those outposts joins.
func (n *Network) Gap(some entry.Outposts) (_ LinkID, found bool) {
	c, all := n.among(some), slices.Collect(some.All())
	for _, o := range all {
		for _, path := range []LinkID{{all[0], o}, {o, all[0]}} {
			if c.LightTime(path.From, path.To) == Unreachable {
				return path, true
			}
		}
	}
	return LinkID{}, false
}
