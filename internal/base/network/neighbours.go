package network

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Neighbours lists in order the outposts that have a link to or from home.
func (n *Network) Neighbours(home entry.Outpost) (all []entry.Outpost) {
	for _, l := range n.Links {
		switch home {
		case l.From:
			all = append(all, l.To)
		case l.To:
			all = append(all, l.From)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}
