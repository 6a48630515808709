package service

import (
	"context"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/health"
)

func (s *service) Locate(context.Context, *api.LocateRequest) (*api.Location, error) {
	return s.location(s.node.Status().Self.Term), nil
}

// location reads the leader after the term was read, so it never pairs a new term with an old leader.
func (s *service) location(term uint64) *api.Location {
	out := &api.Location{
		Network: s.net.ID, Outpost: s.net.Name(s.home), Term: term, Speed: s.net.Speed, Emulated: s.net.Emulator != nil, Decimals: api.Decimals,
		Outposts: each(s.sites.Load().outposts, func(o *network.Outpost) *api.Location_Site {
			return &api.Location_Site{Name: o.Name, Replicas: each(o.Replicas, func(r *network.Replica) string { return r.API })}
		}),
	}
	if leader := s.node.Leader(); leader >= 0 {
		out.Leader = s.peer(leader).Address
	}
	return out
}

func (s *service) GetStatus(context.Context, *api.GetStatusRequest) (*api.Status, error) {
	status := s.node.Status()
	here := &status.Outposts[s.home]
	out := &api.Status{
		Location:      s.location(status.Self.Term),
		Replica:       s.replicaStatus(&status.Self),
		Replicas:      each(status.Replicas, s.replicaStatus),
		HasMajority:   status.HasMajority,
		Links:         each(status.Links, s.linkStatus),
		Clock:         stamp(s.node.Now()),
		FinalPosition: uint64(here.FinalPosition),
		FinalHash:     here.FinalHash.String(),
	}
	for i := range status.Outposts {
		out.Outposts = append(out.Outposts, s.outpostStatus(entry.Outpost(i), &status.Outposts[i]))
	}
	s.addGaps(out, &status)
	return out, nil
}

func (s *service) replicaStatus(r *replica.MemberStatus) *api.ReplicaStatus {
	out := &api.ReplicaStatus{
		Number: uint32(r.Slot + 1), Api: s.peer(r.Slot).Address, Pid: int32(r.PID), Role: r.Role, Why: r.Why, Version: r.Version,
		Term: r.Term, Commit: r.Commit, Applied: r.Applied,
		RssBytes: r.RSSBytes, HistoryBytes: r.HistoryBytes, KeyBytes: r.KeyBytes, DiskFreeBytes: r.DiskFreeBytes,
		CertificatesExpireAt: wallStamp(r.CertsExpire), Clock: stamp(r.Wall),
		FinalPosition: uint64(r.FinalPosition), AppliedAt: stamp(r.AppliedAt), Sick: r.Sick,
	}
	if r.Health != nil {
		out.Waits = map[string]*durationpb.Duration{}
		for cause, wait := range r.Health.Waits {
			out.Waits[health.Cause(cause).String()] = durationpb.New(wait)
		}
	}
	if r.WrongClock != 0 {
		out.WrongClock = durationpb.New(r.WrongClock)
	}
	return out
}

func (s *service) outpostStatus(outpost entry.Outpost, o *replica.OutpostStatus) *api.OutpostStatus {
	if !o.Heard {
		return &api.OutpostStatus{Name: s.net.Name(outpost)}
	}
	out := &api.OutpostStatus{
		Name: s.net.Name(outpost), Heard: true, Clock: stamp(o.Clock), Age: durationpb.New(o.Age),
		Leader: uint32(o.Leader + 1), Roles: o.Roles, Version: o.Version,
		FinalPosition: uint64(o.FinalPosition), FinalHash: o.FinalHash.String(), Pending: o.Pending(),
		Frontier: stamp(o.Frontier), HeldBackBy: s.net.Name(o.HeldBackBy),
		Lead: durationpb.New(o.Lead), Plans: each(o.Plans, planMessage), CertificatesExpireAt: wallStamp(o.CertsExpire),
		ReadsFormat: uint32(o.ReadsFormat),
		Restorations: each(o.Restorations, func(r *ledger.Restoration) *api.Restoration {
			return &api.Restoration{
				EndedAt: stamp(r.Ended), Backup: uint64(r.Backup), Recovered: uint64(r.Recovered), Issued: uint64(r.Issued),
				LostFrom: uint64(r.Recovered + 1), LostAtLeast: uint64(max(r.Issued, r.Recovered+r.Remade) - r.Recovered - r.Remade), Remade: uint64(r.Remade),
			}
		}),
		Alarms: each(o.Alarms, func(a *replica.Alarm) *api.OutpostStatus_Alarm {
			return &api.OutpostStatus_Alarm{Kind: string(a.Kind), Detail: a.Detail}
		}),
	}
	for i := range min(len(o.Held), len(o.Watermarks)) {
		out.Streams = append(out.Streams, &api.OutpostStatus_Stream{
			Name: s.net.Name(entry.Outpost(i)), Held: uint64(o.Held[i]), Watermark: stamp(o.Watermarks[i]), Behind: i < len(o.Behind) && o.Behind[i],
		})
	}
	if o.DiskDays >= 0 {
		out.DiskDays = &o.DiskDays
	}
	return out
}

func (s *service) linkStatus(l *replica.LinkStatus) *api.LinkStatus {
	return &api.LinkStatus{
		From: s.net.Name(s.home), To: s.net.Name(l.To), Dark: l.Dark,
		BacklogEntries: l.BacklogEntries, BacklogBytes: l.BacklogBytes, UnconfirmedEntries: l.UnconfirmedEntries,
		Use: l.Use, Loss: l.Loss, CatchUp: durationpb.New(l.CatchUp), SentBytes: l.SentBytes,
		SendErrors: l.SendErrors, SendError: l.SendError,
		Delay: durationpb.New(l.Delay), Rate: l.Rate, FileDelay: durationpb.New(l.FileDelay), FileRate: l.FileRate,
	}
}
