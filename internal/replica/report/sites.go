package report

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/status"
)

// Roster describes the outposts as this replica knows them. It is nil whenever RosterProgress is.
func (r *Reporter) Roster() *api.Roster {
	p := r.RosterProgress(r.Newest())
	if p == nil {
		return nil
	}
	sponsor, _ := p.Roster.Sponsor()
	out := &api.Roster{Sponsor: p.Net.Name(sponsor)}
	for o := range entry.Outpost(len(p.Statuses)) {
		out.Members = append(out.Members, &api.Roster_Member{Site: DescribeSite(p.Net, p.Roster.Site(o)), Membership: p.Membership(o)})
	}
	return out
}

// RosterProgress is nil before format 5, and for a moment as the roster grows.
func (r *Reporter) RosterProgress(statuses []status.Outpost) *outlook.RosterProgress {
	s := r.Ledger.Announced()
	if s == nil || len(s.Roster.Members) != len(statuses) {
		return nil
	}
	return &outlook.RosterProgress{Net: r.Atlas.Network().UpTo(len(statuses)), Home: r.Home, Summary: s, Statuses: statuses}
}

// describeRoster adds to a status which outposts are joining or leaving.
func (r *Reporter) describeRoster(s *api.Status, statuses []status.Outpost) {
	p := r.RosterProgress(statuses)
	if p == nil {
		return
	}
	sponsor, _ := p.Roster.Sponsor()
	s.Sponsor = p.Net.Name(sponsor)
	joining := p.Membership(r.Home).State == api.MemberJoining
	for o, out := range s.Outposts {
		other := entry.Outpost(o) != r.Home
		switch out.Membership = p.Membership(entry.Outpost(o)); {
		case other && (out.Membership.State == api.MemberRetired || joining && !p.Net.Active().Has(entry.Outpost(o))): // a newcomer's file says so first
			out.Membership, out.Overdue, out.Alarms = &api.Membership{State: api.MemberRetired}, nil, nil
		case other && p.Roster.Vacant.Has(r.Home): // it holds none of the roster yet
			out.Membership = nil
		}
	}
	for o, stream := range s.Outposts[r.Home].Streams {
		if !p.Roster.Current().Has(entry.Outpost(o)) {
			stream.Overdue = nil
		}
	}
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
