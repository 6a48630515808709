package roster

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
)

// Site is where an outpost is, since it joined or last moved. It holds no secret.
type Site struct {
	Slot entry.Outpost
	Member
	Edition  network.Edition   `json:",omitempty"`
	Replicas []network.Replica `json:",omitempty"`
	Receiver string            `json:",omitempty"`
	// Links replace all the earlier ones to and from the outpost.
	Links []network.Link `json:",omitempty"`
	// Card lets a neighbour work out the keys of its links with a newcomer.
	Card *keyring.Card `json:",omitempty"`
	// Withdrawn says that the outpost was retired before it had joined.
	Withdrawn bool `json:",omitempty"`
}

// SiteIn is an outpost's site as a network file has it.
func SiteIn(n *network.Network, slot entry.Outpost) Site {
	o := &n.Outposts[slot]
	links := slices.DeleteFunc(slices.Clone(n.Links), func(l network.Link) bool { return l.From != slot && l.To != slot })
	replicas := slices.Clone(o.Replicas)
	for i := range replicas {
		replicas[i].Building = ""
	}
	return Site{Slot: slot, Member: Member{o.Name, o.Incarnation}, Edition: o.Edition, Replicas: replicas, Receiver: o.Receiver, Links: links}
}

// Site is an outpost's newest, which has no Edition if it has never had one.
func (r *Roster) Site(slot entry.Outpost) Site {
	if i, found := r.placeOf(slot); found {
		return r.Sites[i]
	}
	return Site{Slot: slot, Member: r.Members[slot]}
}

func (r *Roster) placeOf(slot entry.Outpost) (int, bool) {
	return slices.BinarySearchFunc(r.Sites, slot, func(s Site, slot entry.Outpost) int { return cmp.Compare(s.Slot, slot) })
}

// Retired has the outposts whose links are closed. A site that says so counts only once the last entry is held, since a restore may need them.
func (r *Roster) Retired() (retired entry.Outposts) {
	for i := range r.Sites {
		if s := &r.Sites[i]; s.Edition == network.Retired && (r.Left.Has(s.Slot) || s.Withdrawn && r.Vacant.Has(s.Slot)) {
			retired |= 1 << s.Slot
		}
	}
	return retired
}

// Lacks reports whether Adopt would take a site in. A member keeps its links until its last entry is held, since a restore may need them.
func (r *Roster) Lacks(s *Site) bool {
	if int(s.Slot) < len(r.Members) {
		return r.Members[s.Slot] == s.Member && s.Edition > r.Site(s.Slot).Edition && (s.Edition != network.Retired || !r.Current().Has(s.Slot))
	}
	return int(s.Slot) == len(r.Members) && s.Slot < entry.MaxOutposts && s.Incarnation != 0 && r.slotOf(s.Name) < 0
}

// Adopt takes in a site that is newer than its outpost's, or that has the next slot.
func (r *Roster) Adopt(s Site) {
	if !r.Lacks(&s) || int(s.Slot) == len(r.Members) && r.Add(s.Member) != nil {
		return
	}
	i, found := r.placeOf(s.Slot)
	if r.Sites = slices.Clone(r.Sites); found {
		r.Sites[i] = s
	} else {
		r.Sites = slices.Insert(r.Sites, i, s)
	}
}

// Publish adopts a site from an operator, under a new edition. It is the time in seconds, so that of two changes which are made apart the later stands.
func (r *Roster) Publish(s Site, now entry.Time) error {
	if i, found := r.placeOf(s.Slot); found && r.Sites[i].Edition != network.Retired && r.Sites[i].Edition != 0 {
		if s.Edition = r.Sites[i].Edition; reflect.DeepEqual(s, r.Sites[i]) {
			return nil
		}
	}
	s.Edition = network.Edition(max(now.UTC().Unix(), 1))
	for _, other := range r.Sites {
		if other.Edition != network.Retired {
			s.Edition = max(s.Edition, other.Edition+1)
		}
	}
	switch slot := r.slotOf(s.Name); {
	case r.Lacks(&s):
		r.Adopt(s)
		return nil
	case slot >= 0 && r.Retired().Has(entry.Outpost(slot)):
		return fmt.Errorf("%s has retired, and a name is never used again", s.Name)
	case slot >= 0:
		return fmt.Errorf("the name %s has been used for another outpost", s.Name)
	}
	return fmt.Errorf("%s can't have slot %d, since the roster here has %d outposts; another may have been added meanwhile, so try again", s.Name, s.Slot, len(r.Members))
}

// Over gives the network that a file describes, with the sites that are newer than the file. It has the roster's slots, and no others.
// The outpost at home keeps its links when it retires, since it may be the one that has to say so.
func (r *Roster) Over(file *network.Network, home entry.Outpost) *network.Network {
	n := file.Clone()
	for _, m := range r.Members[min(len(n.Outposts), len(r.Members)):] {
		n.Outposts = append(n.Outposts, network.Outpost{Name: m.Name, Incarnation: m.Incarnation})
	}
	byEdition := func(a, b Site) int { return cmp.Compare(a.Edition, b.Edition) }
	for _, s := range slices.SortedStableFunc(slices.Values(r.Sites), byEdition) {
		if (s.Slot == home || !r.Retired().Has(s.Slot)) && s.Edition == network.Retired {
			if s.Edition--; s.Links == nil || s.Slot == home && n.Outposts[home].Edition != 0 { // it may have been moved since
				continue
			}
		}
		if filed := n.Outposts[s.Slot].Edition; s.Edition > filed || filed == network.Retired && s.Slot != home && r.needs(&s) {
			s.PutIn(n)
		}
	}
	return n.UpTo(len(r.Members))
}

// needs reports whether a site is that of a member whose retirement the roster lacks. A restore can undo one that a file still has.
// It may have undone the join too.
func (r *Roster) needs(s *Site) bool {
	return (!r.Vacant.Has(s.Slot) || s.Edition != 0) && r.Site(s.Slot).Edition != network.Retired
}

// PutIn gives an outpost of n this site. Of a link's two ends, the one with the later edition says whether there is such a link.
func (s *Site) PutIn(n *network.Network) {
	o := &n.Outposts[s.Slot]
	if o.Edition = s.Edition; s.Replicas != nil {
		o.Replicas, o.Receiver = s.replicasOver(o.Replicas), s.Receiver
		if s.Receiver != "" || o.Buildings() == nil {
			o.Receivers = nil
		}
	}
	decides := func(l network.Link) bool {
		far := l.From + l.To - s.Slot
		if l.From != s.Slot && l.To != s.Slot || int(far) >= len(n.Outposts) {
			return false
		}
		// A later newcomer may hear of this site before its own, which could then never reach it.
		end := &n.Outposts[far]
		awaitsItsSite := far > s.Slot && end.Incarnation != 0 && end.Edition == 0
		return end.Edition <= s.Edition && (!awaitsItsSite || s.Edition == network.Retired || s.has(l.ID()))
	}
	n.Links = slices.DeleteFunc(n.Links, decides)
	for _, l := range s.Links {
		if decides(l) && s.Edition != network.Retired {
			n.Links = append(n.Links, l)
		}
	}
}

// replicasOver keeps the buildings that a file names, unless the site has a replica that the file lacks.
func (s *Site) replicasOver(filed []network.Replica) []network.Replica {
	replicas := slices.Clone(s.Replicas)
	for i, r := range replicas {
		if i < len(filed) && filed[i].Raft == r.Raft && !filed[i].Removed {
			replicas[i].Building = filed[i].Building
		} else if !r.Removed {
			return slices.Clone(s.Replicas)
		}
	}
	return replicas
}

func (s *Site) has(id network.LinkID) bool {
	return slices.ContainsFunc(s.Links, func(l network.Link) bool { return l.ID() == id })
}
