package replica

import (
	"log/slog"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
)

// newcomers remembers, outside the replica's data, which outposts have joined (R22). An outpost that is restored
// from before a join would otherwise go on without the newcomer, unless an older outpost survived to tell it.
type newcomers struct {
	save func([]roster.Site) error
	log  *slog.Logger
	// saved has a site for each slot after the founders', up to the last that has joined. It belongs to the apply loop.
	saved []roster.Site
}

// follow must see a roster before the links do, since a newcomer serves once its join has been reported.
// It carries on if the folder can't be written, as the outpost's other replicas and its vault remember too.
func (n *newcomers) follow(r *roster.Roster) {
	if r.Events == nil {
		return
	}
	first, end, changed := r.Founders(), len(r.Members), false
	for r.Vacant.Has(entry.Outpost(end - 1)) {
		end--
	}
	for i := range end - first {
		switch site := r.Site(entry.Outpost(first + i)); {
		case i == len(n.saved):
			n.saved, changed = append(n.saved, site), true
		case site.Edition > n.saved[i].Edition || site.Member != n.saved[i].Member:
			n.saved[i], changed = site, true
		}
	}
	if !changed {
		return
	}
	if err := n.save(slices.Clone(n.saved)); err != nil {
		n.log.Error("can't note in the replica's folder which outposts have joined", "err", err)
	}
}

// recalled lists the newcomers that a restored outpost must ask, by slot: those that were saved, and then the network file's.
func (c *Config) recalled() []roster.Site {
	sites := slices.Clone(c.Newcomers)
	for slot := c.Network.Founders() + len(sites); slot < len(c.Network.Outposts); slot++ {
		site := roster.SiteIn(c.Network, entry.Outpost(slot))
		// The file has no card, so any site that a peer sends is better. It has no links either for one that has retired.
		if site.Withdrawn = site.Edition == network.Retired; !site.Withdrawn {
			site.Edition = 0
		}
		sites = append(sites, site)
	}
	return sites
}

// forgotten has those of the recalled sites whose slots a restored outpost lacks. It adopts them before it bids.
func forgotten(recalled []roster.Site, r *roster.Roster) []roster.Site {
	return recalled[min(len(r.Members)-r.Founders(), len(recalled)):]
}
