package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/emulator"
)

// The roles that status tells apart, besides those that replicas report.
const (
	roleLeader      = "leader"
	roleWaiting     = "waiting"
	roleDeposed     = "deposed" // it says that it leads, but another leads in a later term
	roleUnreachable = "unreachable"
	rolePaused      = "paused"
	roleDown        = "down"
)

// statusReport is the JSON of `status`. Fields that end in _s are mission seconds.
type statusReport struct {
	Network  string          `json:"network"`
	Speed    float64         `json:"speed"`
	Outposts []outpostReport `json:"outposts"`
	Links    []linkReport    `json:"links"`
	Emulator *emulatorReport `json:"emulator,omitempty"`
}

type outpostReport struct {
	Name string `json:"name"`
	// Reached says that a replica answered. If none did, the rest is NewsFrom's news, if anyone has any.
	Reached         bool                `json:"reached"`
	NewsFrom        string              `json:"news_from,omitempty"`
	NewsAge         float64             `json:"news_age_s"`
	Leader          int                 `json:"leader"` // from 1, or 0
	Version         string              `json:"version"`
	Clock           time.Time           `json:"clock,omitzero"`
	Frontier        time.Time           `json:"frontier,omitzero"`
	FinalPosition   uint64              `json:"final_position"`
	FinalHash       string              `json:"final_hash"`
	Pending         uint64              `json:"pending"`
	HeldBackBy      string              `json:"held_back_by"`
	Lead            float64             `json:"lead_s"`
	Alarms          []alarmReport       `json:"alarms"`
	DiskDays        *float64            `json:"disk_days"` // null if the disk isn't filling
	CertificateDays *float64            `json:"certificate_days"`
	Replicas        []replicaReport     `json:"replicas"`
	ReadsFormat     uint32              `json:"reads_format"`
	Restorations    []restorationReport `json:"restorations,omitempty"`
}

// restorationReport is what a restore from backup cost, in entries of the outpost's own stream.
type restorationReport struct {
	EndedAt time.Time `json:"ended_at"`
	// KeysLost came back from peers without their keys.
	KeysLost *rangeReport `json:"keys_lost"`
	Lost     lostReport   `json:"lost"`
}

// lostReport is never null, since nobody can know that nothing was lost. All that was
// acknowledged from First on is lost. AtLeast entries are known to be, which end at Last.
type lostReport struct {
	First   uint64 `json:"first"`
	Last    uint64 `json:"last"`
	AtLeast uint64 `json:"at_least"`
}

// newRestorationReport uses only the fields that a replica of any release fills.
func newRestorationReport(r *api.Restoration) restorationReport {
	last := max(r.Issued, r.Recovered)
	return restorationReport{optionalTime(r.EndedAt), rangeAfter(r.Backup, r.Recovered), lostReport{r.Recovered + 1, last, last - r.Recovered}}
}

type rangeReport struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// rangeAfter is the numbers after one up to another, or nil if there are none.
func rangeAfter(before, last uint64) *rangeReport {
	if last <= before {
		return nil
	}
	return &rangeReport{before + 1, last}
}

type alarmReport struct {
	Kind   string `json:"kind"`
	Detail string `json:"detail,omitempty"`
}

type replicaReport struct {
	Name         string `json:"name"`
	Role         string `json:"role"`
	Why          string `json:"why,omitempty"`
	API          string `json:"api"`
	PID          int    `json:"pid"`
	Dir          string `json:"dir"`
	Version      string `json:"version"`
	Term         uint64 `json:"term"`
	Applied      uint64 `json:"applied"`
	RSSBytes     int64  `json:"rss_bytes"`
	HistoryBytes int64  `json:"history_bytes"`
	KeyBytes     int64  `json:"key_bytes"`
	// FinalPosition and AppliedAt say how far the replica's own data reaches.
	FinalPosition uint64    `json:"final_position"`
	AppliedAt     time.Time `json:"applied_at,omitzero"`

	reach string
}

// linkReport is a link as its sender sees it.
type linkReport struct {
	From           string  `json:"from"`
	To             string  `json:"to"`
	Dark           bool    `json:"dark"`
	BacklogEntries uint64  `json:"backlog_entries"`
	BacklogBytes   uint64  `json:"backlog_bytes"`
	Use            float64 `json:"use"`
	Loss           float64 `json:"loss"`
	CatchUp        float64 `json:"catch_up_s"`
}

type emulatorReport struct {
	PID   int                  `json:"pid"`
	Error string               `json:"error,omitempty"`
	Links []emulator.LinkState `json:"links"`

	faults []string
}

func newStatusReport(n *network.Network, answers map[string]*replicaAnswer) *statusReport {
	// Answers are placed by who they say they are, since --api may be a proxy's address.
	said := map[string][]*api.Status{}
	var all []*api.Status
	for _, a := range answers {
		if a.err == nil && a.status.GetLocation().GetNetwork() == n.ID && len(a.status.Outposts) == len(n.Outposts) {
			said[a.status.Location.Outpost] = append(said[a.status.Location.Outpost], a.status)
			all = append(all, a.status)
		}
	}
	report := &statusReport{Network: n.ID, Speed: n.Speed, Links: []linkReport{}}
	for i, o := range n.Outposts {
		out := outpostReport{Name: o.Name, Reached: len(said[o.Name]) > 0, Alarms: []alarmReport{}}
		for home, slot := range n.Slots() {
			if int(home) == i {
				out.Replicas = append(out.Replicas, replicaReport{Name: n.ReplicaName(home, slot), Role: roleUnreachable, API: o.Replicas[slot].API})
			}
		}
		if out.Reached {
			best := slices.MaxFunc(said[o.Name], byAuthority)
			out.takeNews(best.Outposts[i])
			out.takeReplicas(best, said[o.Name])
			report.takeLinks(best)
		} else {
			out.takeHearsay(all, i)
		}
		for slot, r := range out.Replicas {
			if a := answers[r.API]; a != nil && a.err != nil && (a.refused() || r.Role == roleUnreachable) {
				out.Replicas[slot].Why = a.err.Error()
			}
		}
		report.Outposts = append(report.Outposts, out)
	}
	return report
}

// byAuthority ranks replicas by how well they can speak for their outpost.
func byAuthority(a, b *api.Status) int {
	rank := func(s *api.Status) int {
		switch {
		case s.GetReplica().GetRole() == roleLeader:
			return 2
		case s.HasMajority:
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(a.GetReplica().GetTerm(), b.GetReplica().GetTerm()), rank(a)-rank(b), cmp.Compare(a.FinalPosition, b.FinalPosition))
}

func (o *outpostReport) takeNews(news *api.OutpostStatus) {
	o.NewsAge, o.Leader, o.Version = news.Age.AsDuration().Seconds(), int(news.Leader), news.Version
	o.FinalPosition, o.FinalHash, o.Pending, o.HeldBackBy = news.FinalPosition, news.FinalHash, news.Pending, news.HeldBackBy
	o.Lead, o.DiskDays = news.Lead.AsDuration().Seconds(), news.DiskDays
	o.Clock, o.Frontier = optionalTime(news.Clock), optionalTime(news.Frontier)
	if news.CertificatesExpireAt != nil {
		o.CertificateDays = new(time.Until(news.CertificatesExpireAt.AsTime()).Hours() / 24)
	}
	o.ReadsFormat = news.ReadsFormat
	for _, r := range news.Restorations {
		o.Restorations = append(o.Restorations, newRestorationReport(r))
	}
	for _, a := range news.Alarms {
		o.Alarms = append(o.Alarms, alarmReport{a.Kind, a.Detail})
	}
}

// takeReplicas prefers a replica's own word to what the best one has heard of it.
func (o *outpostReport) takeReplicas(best *api.Status, answers []*api.Status) {
	described := slices.Clone(best.Replicas)
	for _, s := range answers {
		described = append(described, s.Replica)
	}
	for _, d := range described {
		if number := int(d.GetNumber()); number >= 1 && number <= len(o.Replicas) {
			r := &o.Replicas[number-1]
			r.Role, r.Why, r.PID, r.Version, r.Term, r.Applied = d.Role, d.Why, int(d.Pid), d.Version, d.Term, d.Applied
			r.RSSBytes, r.HistoryBytes, r.KeyBytes = d.RssBytes, d.HistoryBytes, d.KeyBytes
			r.FinalPosition, r.AppliedAt = d.FinalPosition, optionalTime(d.AppliedAt)
			if d.Role == roleWaiting {
				r.reach = describeDisk(d)
			}
			if r.Role == roleLeader && d.Term < best.GetReplica().GetTerm() {
				r.Role = roleDeposed
			}
		}
	}
	o.findLeader()
}

func (o *outpostReport) findLeader() {
	o.Leader = 1 + slices.IndexFunc(o.Replicas, func(r replicaReport) bool { return r.Role == roleLeader })
}

// takeHearsay uses the freshest news that other outposts have of outpost i.
func (o *outpostReport) takeHearsay(answers []*api.Status, i int) {
	if len(answers) == 0 {
		return
	}
	from := freshestNews(answers, i)
	if news := from.Outposts[i]; news.Heard {
		o.NewsFrom = from.Location.Outpost
		o.takeNews(news)
		for slot, role := range news.Roles[:min(len(news.Roles), len(o.Replicas))] {
			o.Replicas[slot].Role = role
		}
	}
}

// freshestNews picks the answer with the latest news of outpost i, if any has news. There must be an answer.
func freshestNews(answers []*api.Status, i int) *api.Status {
	return slices.MaxFunc(answers, func(a, b *api.Status) int {
		return a.Outposts[i].Clock.AsTime().Compare(b.Outposts[i].Clock.AsTime())
	})
}

func (r *statusReport) takeLinks(s *api.Status) {
	for _, l := range s.Links {
		r.Links = append(r.Links, linkReport{l.From, l.To, l.Dark, l.BacklogEntries, l.BacklogBytes, l.Use, l.Loss, l.CatchUp.AsDuration().Seconds()})
	}
}

// addLocal adds what the network's folder and its emulator can tell.
func (r *statusReport) addLocal(ctx context.Context, l *lab.Lab) {
	for _, replica := range l.Replicas() {
		o := &r.Outposts[replica.Home]
		out := &o.Replicas[replica.Slot]
		if !replica.Here() {
			continue
		}
		out.Dir = replica.Dir
		if usage, running := lab.UsageOf(replica.PID()); !running {
			*out = replicaReport{Name: out.Name, Role: roleDown, API: out.API, Dir: out.Dir}
		} else if out.PID = replica.PID(); usage.Paused {
			out.Role, out.Why, out.RSSBytes = rolePaused, "", usage.RSS
		}
		o.findLeader()
	}
	if l.Network.Emulator == nil {
		return
	}
	links, err := l.Links(ctx)
	r.Emulator = &emulatorReport{PID: l.EmulatorPID(), Links: links, faults: linkFaults(l.Network, links)}
	if err != nil {
		r.Emulator.Error = err.Error()
	}
}
