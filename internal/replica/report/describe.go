package report

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// leadSlack is how far a watermark must be beyond the clock and the lead to be shown as a promise.
const leadSlack = time.Minute

// Status is what this replica knows of itself, its outpost and the network. It needs no majority, so it may be stale.
// The API, the metrics and the commands all read this one message. The caller adds the addresses.
func (r *Reporter) Status() *api.Status {
	g, links, outposts := r.Group.Status(), r.Links.Status(), r.Outposts()
	here, gaps := &outposts[r.Home], r.Gaps(outposts)
	s := &api.Status{HasMajority: g.HasMajority, Clock: entry.Timestamp(here.Clock), Keys: r.Keys.Describe(links.Refused.Forged)}
	var life entry.Incarnation
	if l := r.Ledger.Current(); l != nil {
		sum := l.Summary()
		if life = sum.Closings.Current(r.Home); sum.Answer.Recovering {
			life = sum.Answer.Life
		}
		if sum.Reading > entry.TimeOf(r.File.Genesis) {
			s.ClockCommitted, s.ClockSkipped = entry.Timestamp(sum.Reading), durationpb.New(sum.Skipped())
		}
	}
	s.Incarnation = fmt.Sprintf("%x", uint64(life))
	members := r.Members.All()
	*members.At(r.Slot) = r.Members.Self()
	verdicts, wrongClocks := r.verdicts(&g), r.Members.WrongClocks(members)
	for _, m := range members.All() {
		described := r.describeReplica(&m, &verdicts[m.Slot], g.Apart[m.Slot], wrongClocks[m.Slot])
		r.Vault.DescribeWait(described, &m, members)
		described.Changing = g.Changing.Has(m.Slot) || !g.Members.Has(m.Slot)
		if s.Replicas = append(s.Replicas, described); m.Slot == r.Slot {
			s.Replica = described
		}
	}
	describeHistory(s, members, g.Holders)
	describeArchive(s, &r.File.Outposts[r.Home], members, here.Alarms)
	for i, news := range gaps.Outposts {
		o := r.describeOutpost(entry.Outpost(i), &outposts[i], here.Clock)
		o.Overdue, o.GapUntil = durationpb.New(news.Missed), entry.Timestamp(news.Until)
		o.News, o.DueAt, o.LightTime = news.State, entry.Timestamp(news.Due), durationpb.New(news.Light)
		if news.State == api.NewsConjunction {
			o.ConjunctionOf = r.Atlas.Network().Name(news.Of)
		}
		s.Outposts = append(s.Outposts, o)
	}
	if own := s.Outposts[r.Home]; own.News != api.NewsCurrent && own.HeldBackBy != "" {
		own.HeldBackBy = own.Name
	}
	s.FinalPosition, s.FinalHash = s.Outposts[r.Home].FinalPosition, s.Outposts[r.Home].FinalHash
	for i, stream := range s.Outposts[r.Home].Streams {
		stream.Overdue = durationpb.New(gaps.Watermarks[i])
	}
	for _, l := range gaps.Links {
		s.PlannedLinks = append(s.PlannedLinks, &api.PlannedLinkStatus{
			From: r.Atlas.Network().Name(l.ID.From), To: r.Atlas.Network().Name(l.ID.To), GapUntil: entry.Timestamp(l.GapUntil), Missed: durationpb.New(l.Missed),
		})
	}
	s.Buildings = r.describeBuildings(&g, members)
	r.describeRoster(s, outposts)
	o := r.outlook(outposts)
	o.DescribeLinks(s, links, r.heard(o.Now), &r.loads, gaps.Outposts, r.Ledger.Leading() && g.Role == raftgroup.RoleLeader)
	return s
}

func (r *Reporter) describeReplica(m *status.Member, v *health.Verdict, apart uint64, wrongClock time.Duration) *api.ReplicaStatus {
	out := &api.ReplicaStatus{
		Number: uint32(m.Slot + 1), Pid: int32(m.PID), Role: m.Role, Why: m.Why, Version: m.Version,
		Term: m.Term, Commit: m.Commit, Applied: m.Applied, LogPaused: m.LogPaused,
		RssBytes: m.RSSBytes, HistoryBytes: m.HistoryBytes, KeyBytes: m.KeyBytes, DiskFreeBytes: m.DiskFreeBytes,
		CertificatesExpireAt: entry.WallTimestamp(m.CertsExpire), Clock: entry.Timestamp(m.Wall),
		FinalPosition: uint64(m.FinalPosition), AppliedAt: entry.Timestamp(m.AppliedAt), Sick: r.describeSickness(m, v, apart),
	}
	risks := r.restartRisks(m, v, apart)
	if m.CertTrouble != "" { // this has an alarm of its own
		risks = append(risks, "its certificate file can't be used: "+m.CertTrouble)
	}
	out.RestartRisk = strings.Join(risks, "; ")
	if f := v.Figures; f != nil {
		out.Stalled, out.Waits = durationpb.New(f.Stalled), map[string]*durationpb.Duration{}
		for cause, wait := range f.Waits {
			out.Waits[health.Cause(cause).String()] = durationpb.New(wait)
		}
	}
	if wrongClock != 0 {
		out.WrongClock = durationpb.New(wrongClock)
	}
	return out
}

// describeAdvices gives one for each receiver, as the metrics need. A large advice has a recent one beside it, and the two count together.
func describeAdvices(n *network.Network, advices [][]advice.Chunk) (out []*api.OutpostStatus_Advice) {
	var through [entry.MaxOutposts]entry.Stamp
	var bytes [entry.MaxOutposts]uint64
	for _, chunks := range advices {
		for _, c := range chunks {
			through[c.Receiver], bytes[c.Receiver] = max(through[c.Receiver], c.Through), bytes[c.Receiver]+uint64(len(c.Encoded))
		}
	}
	for to, size := range bytes {
		if size > 0 {
			out = append(out, &api.OutpostStatus_Advice{To: n.Name(entry.Outpost(to)), Through: entry.Timestamp(through[to]), Bytes: size})
		}
	}
	return out
}

func (r *Reporter) describeOutpost(outpost entry.Outpost, o *status.Outpost, now entry.Time) *api.OutpostStatus {
	if !o.Heard {
		return &api.OutpostStatus{Name: r.Atlas.Network().Name(outpost)}
	}
	out := &api.OutpostStatus{
		Name: r.Atlas.Network().Name(outpost), Heard: true, Clock: entry.Timestamp(o.Clock), Age: durationpb.New(o.Age),
		Leader: uint32(o.Leader + 1), Roles: o.Roles, Version: o.Version, ReadsFormat: uint32(o.ReadsFormat),
		FinalPosition: uint64(o.FinalPosition), Pending: o.Pending(), ClearedThrough: entry.Timestamp(o.Cleared),
		Frontier: entry.Timestamp(o.Frontier), FinalThrough: entry.Timestamp(o.FinalThrough), Lead: durationpb.New(o.Lead), CertificatesExpireAt: entry.WallTimestamp(o.CertsExpire),
	}
	if o.Held != nil { // or else this replica has yet to open its ledger
		out.FinalHash, out.HeldBackBy = o.FinalHash.String(), r.Atlas.Network().Name(o.HeldBackBy)
	}
	out.Advices = describeAdvices(r.Atlas.Network(), o.Advices)
	for i := range o.Plans {
		out.Plans = append(out.Plans, DescribePlan(&o.Plans[i]))
	}
	for _, r := range o.Restorations {
		out.Restorations = append(out.Restorations, &api.Restoration{
			EndedAt: entry.Timestamp(cmp.Or(r.Proposed, r.Ended)), Backup: uint64(r.Backup), Recovered: uint64(r.Recovered), Issued: uint64(r.Issued),
			LostFrom: uint64(r.Recovered + 1), LostAtLeast: uint64(max(r.Issued, r.Recovered+r.Remade) - r.Recovered - r.Remade), Remade: uint64(r.Remade),
			KeysUnknown: r.KeysUnknown,
		})
	}
	for _, a := range o.Alarms {
		out.Alarms = append(out.Alarms, &api.OutpostStatus_Alarm{Kind: string(a.Kind), Detail: a.Detail})
	}
	for i := range min(len(o.Held), len(o.Watermarks)) {
		out.Streams = append(out.Streams, &api.OutpostStatus_Stream{
			Name: r.Atlas.Network().Name(entry.Outpost(i)), Held: uint64(o.Held[i]), Watermark: entry.Timestamp(o.Watermarks[i]), Behind: i < len(o.Behind) && o.Behind[i],
		})
	}
	if o.VaultLag != nil {
		out.VaultLag = durationpb.New(*o.VaultLag)
	}
	if o.DiskDays >= 0 {
		out.DiskDays = &o.DiskDays
	}
	if int(outpost) < len(o.Watermarks) && entry.Time(o.Watermarks[outpost]) > now.Add(o.Lead+leadSlack) {
		out.PromisedUntil = entry.Timestamp(o.Watermarks[outpost])
	}
	return out
}

// DescribePlan is a planned conjunction as the API gives it.
func DescribePlan(p *ledger.Plan) *api.Plan {
	return &api.Plan{
		Id: p.ID, Start: entry.Timestamp(p.Start), End: entry.Timestamp(p.End),
		PromiseAt: entry.Timestamp(p.PromiseAt), Until: entry.Timestamp(p.Until), Promised: p.Promised,
	}
}
