package link

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/policy"
)

// In silence a sheaf's members get 1/aloneShare of what the sheaf does. A member that arrives whole is as good as parity, so
// this wastes only their margins. A larger share would overlap more with a better link (journal/sheaves.md).
const aloneShare = 15

// aloneLap sends a sheaf's members by themselves, one after another. A silent link can't know that its sheaf is of no use, as when
// the far end has no room for it, or too little arrives before it is replaced. The lap outlasts sheaves, so it ends however often they change.
type aloneLap struct {
	cells []group.Cell // yet to finish, the oldest first
	sent  int          // shards of the first
	owed  float64      // shards
}

// next gives nil if it is the sheaf's turn.
func (a *aloneLap) next(groups []*sentGroup, link *policy.Link) (*sentGroup, policy.Choice) {
	if a.owed <= 0 {
		return nil, policy.Choice{}
	}
	if len(a.cells) == 0 {
		for _, g := range slices.SortedStableFunc(slices.Values(groups), func(a, b *sentGroup) int { return cmp.Compare(a.order.stamp, b.order.stamp) }) {
			if g.sheaved {
				a.cells = append(a.cells, g.cell)
			}
		}
	}
	for ; len(a.cells) > 0; a.cells, a.sent = a.cells[1:], 0 {
		if i := slices.IndexFunc(groups, func(g *sentGroup) bool { return g.cell == a.cells[0] }); i >= 0 {
			if short := int(link.Whole(&groups[i].Group)) - a.sent; short > 0 {
				return groups[i], policy.Choice{Reason: policy.Needed, Shards: min(short, link.Run)}
			}
		}
	}
	return nil, policy.Choice{}
}

// count takes a run of a group, or of the sheaf if that is nil.
func (a *aloneLap) count(g *sentGroup, shards int) {
	switch {
	case g == nil:
		a.owed = min(a.owed+float64(shards)/aloneShare, maxRun)
	case len(a.cells) > 0 && g.cell == a.cells[0]:
		a.sent, a.owed = a.sent+shards, max(a.owed-float64(shards), -maxRun)
	}
}
