package replica

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
)

// Roster describes the outposts as this replica knows them.
func (r *Replica) Roster() (*api.Roster, error) {
	p := r.rosterProgress(r.outposts())
	if p == nil {
		return nil, ErrUnavailable
	}
	sponsor, _ := p.Roster.Sponsor()
	out := &api.Roster{Sponsor: p.net.Name(sponsor)}
	for o := range entry.Outpost(len(p.statuses)) {
		out.Members = append(out.Members, &api.Roster_Member{Site: DescribeSite(p.net, p.Roster.Site(o)), Membership: p.membership(o)})
	}
	return out, nil
}

// DescribeSite gives a site as the API has it. n names the outposts.
func DescribeSite(n *network.Network, s roster.Site) *api.Site {
	out := &api.Site{Name: s.Name, Slot: uint32(s.Slot), Incarnation: uint64(s.Incarnation), Edition: uint64(s.Edition), Receiver: s.Receiver}
	for _, r := range s.Replicas {
		out.Replicas = append(out.Replicas, &api.Site_Replica{Api: r.API, Raft: r.Raft, Link: r.Link, Removed: r.Removed})
	}
	for _, l := range s.Links {
		out.Links = append(out.Links, &api.Site_Link{
			From: n.Name(l.From), To: n.Name(l.To), Delay: durationpb.New(l.Delay), Jitter: durationpb.New(l.Jitter), Rate: l.Rate, Loss: l.Loss, Via: l.Via, Mtu: uint32(l.MTU),
		})
	}
	if s.Card != nil {
		text, _ := s.Card.MarshalText() // it never fails
		out.Card = string(text)
	}
	return out
}

// ReadSite is the reverse, for one of n's slots or the next. It also gives a copy of n with that site, which may fail its checks.
func ReadSite(n *network.Network, in *api.Site) (s roster.Site, with *network.Network, _ error) {
	if in == nil || int(in.Slot) > len(n.Outposts) {
		return s, nil, errors.New("give the site of an outpost in the roster, or of one for its next slot")
	}
	s = roster.Site{Slot: entry.Outpost(in.Slot), Edition: network.Edition(in.Edition), Receiver: in.Receiver}
	s.Name, s.Incarnation = in.Name, entry.Incarnation(in.Incarnation)
	if with = n.Clone(); int(s.Slot) == len(n.Outposts) {
		with.Outposts = append(with.Outposts, network.Outpost{Name: s.Name, Incarnation: s.Incarnation})
	}
	for _, r := range in.Replicas {
		s.Replicas = append(s.Replicas, network.Replica{API: r.Api, Raft: r.Raft, Link: r.Link, Removed: r.Removed})
	}
	for _, l := range in.Links {
		from, err1 := with.Outpost(l.From)
		to, err2 := with.Outpost(l.To)
		if err := cmp.Or(err1, err2); err != nil {
			return s, nil, err
		}
		s.Links = append(s.Links, network.Link{
			From: from, To: to, Delay: l.Delay.AsDuration(), Jitter: l.Jitter.AsDuration(), Rate: l.Rate, Loss: l.Loss, Via: l.Via, MTU: int(l.Mtu),
		})
	}
	newest := s
	newest.Edition = cmp.Or(s.Edition, network.Retired-1)
	if newest.PutIn(with); in.Card == "" {
		return s, with, nil
	}
	s.Card = new(keyring.Card)
	return s, with, s.Card.UnmarshalText([]byte(in.Card))
}
