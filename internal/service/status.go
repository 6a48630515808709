package service

import (
	"context"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/service/admission"
)

// statusCalls answers the calls about this replica, which need no majority.
type statusCalls struct {
	*local
	peers  *peers
	shares *admission.Shares
	runID  string
}

func (s *statusCalls) Locate(context.Context, *api.LocateRequest) (*api.Location, error) {
	return s.location(s.node.Standing().Term), nil
}

// location reads the leader after the term was read, so it never pairs a new term with an old leader.
func (s *statusCalls) location(term uint64) *api.Location {
	out := &api.Location{
		Network: s.net().ID, Outpost: s.net().Name(s.home), Term: term, Speed: s.net().Speed, Emulated: s.net().Emulator != nil, Decimals: api.Decimals,
		Currency: string(s.node.Addresses().Currency), Genesis: timestamppb.New(s.net().Genesis), Crowded: s.shares.Crowded(),
		Outposts: each(s.node.Addresses().Outposts, func(o *network.Outpost) *api.Location_Site {
			site := &api.Location_Site{Name: o.Name}
			for slot := range o.Listed().All() {
				if site.Replicas = append(site.Replicas, o.Replicas[slot].API); o.Removed() != 0 {
					site.Numbers = append(site.Numbers, uint32(slot+1))
				}
			}
			return site
		}),
	}
	if leader := s.node.Leader(); leader >= 0 {
		out.Leader = s.peers.peer(leader).Address
	}
	return out
}

func (s *statusCalls) GetStatus(ctx context.Context, _ *api.GetStatusRequest) (*api.Status, error) {
	status := s.node.Status()
	status.Location, status.Replica.RunId = s.location(status.Replica.Term), s.runID
	if summary := s.node.Summary(); summary != nil {
		status.IncomingDetails = s.incomingDetails(summary)
	}
	for _, r := range status.Replicas {
		r.Api = s.peers.peer(network.SlotNumbered(r.Number)).Address
	}
	if who := callerOf(ctx); !who.Audits() && !who.Maintains() { // details name other customers' accounts, sums and the operator's folders
		for _, o := range status.Outposts {
			for _, alarm := range o.Alarms {
				alarm.Detail = ""
			}
		}
	}
	return status, nil
}
