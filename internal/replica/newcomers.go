package replica

import (
	"log/slog"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

// newcomers remembers, outside the replica's data, which outposts have been added (R22). An outpost that is restored
// from before that would otherwise go on without the newcomer, unless an older outpost survived to tell it.
// It remembers moves too, since a restored outpost would otherwise call a destroyed site for ever.
type newcomers struct {
	save func([]roster.Site) error
	log  *slog.Logger
	// saved has a site for each slot after the founders', and then those of the founders that have moved.
	// It belongs to the apply loop.
	saved []roster.Site
}

// follow must see a roster before the links do, since a newcomer copies entries as soon as it has a link.
// It carries on if the folder can't be written, as the outpost's other replicas and its vault remember too.
func (n *newcomers) follow(s *ledger.Summary) {
	r := &s.Roster
	if !r.Changed() {
		return
	}
	joined, moved := splitSaved(n.saved)
	first, changed := r.Founders(), false
	for i := range len(r.Members) - first {
		switch site := r.Site(entry.Outpost(first + i)); {
		case i == len(joined):
			joined, changed = append(joined, site), true
		case site.Edition > joined[i].Edition || site.Member != joined[i].Member:
			joined[i], changed = site, true
		}
	}
	for _, site := range r.Sites {
		asNew := func(old roster.Site) bool { return old.Slot == site.Slot && old.Edition >= site.Edition }
		if int(site.Slot) < first && site.Edition != network.Retired && !slices.ContainsFunc(moved, asNew) {
			moved, changed = append(slices.DeleteFunc(moved, func(old roster.Site) bool { return old.Slot == site.Slot }), site), true
		}
	}
	if !changed {
		return
	}
	n.saved = slices.Concat(joined, moved)
	if err := n.save(slices.Clone(n.saved)); err != nil {
		n.log.Error("can't note in the replica's folder which outposts have joined", "err", err)
	}
}

// splitSaved gives copies of the newcomers' sites and of the founders'.
func splitSaved(saved []roster.Site) (joined, moved []roster.Site) {
	for _, site := range saved {
		if site.Incarnation != 0 {
			joined = append(joined, site)
		} else {
			moved = append(moved, site)
		}
	}
	return joined, moved
}

// recalled lists the newcomers that a restored outpost must ask, by slot: those that were saved, and then the network file's.
// The founders that have moved follow.
func (c *Config) recalled() []roster.Site {
	sites, moved := splitSaved(c.Newcomers)
	for slot := c.Network.Founders() + len(sites); slot < len(c.Network.Outposts); slot++ {
		site := roster.SiteIn(c.Network, entry.Outpost(slot))
		// The file has no card, so any site that a peer sends is better. One that it has as retired is asked too,
		// since it doesn't say whether that one had joined.
		site.Edition = 0
		sites = append(sites, site)
	}
	return append(sites, moved...)
}

// forgotten has those of the recalled sites whose slots or moves a restored outpost lacks. It adopts them before it bids.
func forgotten(recalled []roster.Site, r *roster.Roster) []roster.Site {
	return slices.DeleteFunc(slices.Clone(recalled), func(s roster.Site) bool {
		return int(s.Slot) < len(r.Members) && (s.Edition == network.Retired || !r.Lacks(&s))
	})
}
