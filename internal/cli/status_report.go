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
	"meridian.example/meridian/internal/upkeep/keys"
	"meridian.example/meridian/internal/upkeep/sites"
)

// The roles that status tells apart, besides those that replicas report.
const (
	roleLeader      = "leader"
	roleWaiting     = "waiting"
	roleRejoining   = "rejoining"
	roleDeposed     = "deposed" // it claims to be the leader, but there is one in a later term
	roleUnreachable = "unreachable"
	rolePaused      = "paused"
	roleDown        = "down"
)

// statusReport is the JSON of `status`. Fields that end in _s are mission seconds.
type statusReport struct {
	Network      string             `json:"network"`
	Speed        float64            `json:"speed"`
	Outposts     []outpostReport    `json:"outposts"`
	Links        []linkReport       `json:"links"`
	LinkStates   []linkStateReport  `json:"link_states"`
	PlannedLinks []plannedLinkState `json:"planned_links,omitempty"`
	Emulator     *emulatorReport    `json:"emulator,omitempty"`
}

type outpostReport struct {
	Name string `json:"name"`
	sites.Standing
	// Reached says that a replica answered. If none did, the other fields come from the last announcement
	// that the outpost ReportedBy received, if there is one.
	Reached         bool                `json:"reached"`
	ReportedBy      string              `json:"news_from,omitempty"`
	ReportAge       float64             `json:"news_age_s"`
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
	DiskDays        *float64            `json:"disk_days"`   // null if the disk isn't filling
	VaultLag        *float64            `json:"vault_lag_s"` // in wall time; null if it ships to no vault, or wasn't reached
	DiskBoundBytes  int64               `json:"disk_bound_bytes,omitempty"`
	HistoryCopies   uint32              `json:"history_copies,omitempty"` // the fewest that any part of it has, if the outpost was reached
	CertificateDays *float64            `json:"certificate_days"`
	Replicas        []replicaReport     `json:"replicas"`
	Buildings       []buildingReport    `json:"buildings,omitempty"`
	ReadsFormat     uint32              `json:"reads_format"`
	Restorations    []restorationReport `json:"restorations,omitempty"`
	// GapUntil is when ReportedBy is next due to hear of it, during a planned gap.
	GapUntil      time.Time `json:"gap_until,omitzero"`
	PromisedUntil time.Time `json:"promised_until,omitzero"`
	// Unheard lists the outposts whose news is not current there, if it was reached. It lists itself if the cause lies with it.
	Unheard []unheardReport `json:"unheard,omitempty"`
	// ClearedThrough is the stamp up to which advices let all its accounts spend. Advices are those that it writes.
	ClearedThrough time.Time      `json:"cleared_through,omitzero"`
	Advices        []adviceReport `json:"advices,omitempty"`
	// Keys is nil unless the outpost was reached.
	Keys *keys.Report `json:"keys,omitempty"`
}

type adviceReport struct {
	To      string    `json:"to"`
	Through time.Time `json:"through"`
	Bytes   uint64    `json:"bytes"`
}

// restorationReport is what a restore from backup cost, in entries of the outpost's own stream.
type restorationReport struct {
	EndedAt time.Time `json:"ended_at"`
	// KeysLost came back from peers without their keys.
	KeysLost *rangeReport `json:"keys_lost"`
	// KeysUnknown means that nobody remembers which those were.
	KeysUnknown bool `json:"keys_unknown,omitempty"`
	// Remade were the newest on a last disk. They have their keys, and new ids.
	Remade *rangeReport `json:"remade,omitempty"`
	Lost   lostReport   `json:"lost"`
}

// lostReport is never null, since nobody can know that nothing was lost. Every acknowledged entry from
// First on is lost, unless it was remade. AtLeast counts those that are known to have existed, and Last is the last of them.
type lostReport struct {
	First   uint64 `json:"first"`
	Last    uint64 `json:"last"`
	AtLeast uint64 `json:"at_least"`
}

// newRestorationReport uses only the fields that a replica of any release fills.
func newRestorationReport(r *api.Restoration) restorationReport {
	last, kept := max(r.Issued, r.Recovered), r.Recovered+r.Remade
	return restorationReport{optionalTime(r.EndedAt), rangeAfter(r.Backup, r.Recovered), r.KeysUnknown, rangeAfter(r.Recovered, kept), lostReport{r.Recovered + 1, last, max(last, kept) - kept}}
}

type rangeReport struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// rangeAfter is the range of numbers above before and up to last, or nil if that is empty.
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
	// LackingBytes is how much of the history it has yet to fetch.
	LackingBytes int64 `json:"lacking_bytes,omitempty"`
	// KeptBytes and ArchivedBytes are the files on its disk and those that have left it, if the disk has a bound or some have.
	KeptBytes     int64 `json:"kept_bytes,omitempty"`
	ArchivedBytes int64 `json:"archived_bytes,omitempty"`
	// FinalPosition and AppliedAt say how far the replica's own data reaches.
	FinalPosition uint64    `json:"final_position"`
	AppliedAt     time.Time `json:"applied_at,omitzero"`
	Sick          string    `json:"sick,omitempty"`
	// Wait is how long it made others wait in the last second, in wall milliseconds.
	Wait       float64 `json:"wait_ms"`
	WrongClock float64 `json:"wrong_clock_s,omitempty"`

	// Changing says that it is being added or removed.
	Changing bool `json:"changing,omitempty"`

	slot  network.Slot
	reach string
}

type emulatorReport struct {
	PID   int                  `json:"pid"`
	Error string               `json:"error,omitempty"`
	Links []emulator.LinkState `json:"links"`

	faults []string
}

func newStatusReport(n *network.Network, answers map[string]*replicaAnswer) *statusReport {
	// Each answer is matched to a replica by the identity in it, since --api may be a proxy's address.
	said := map[string][]*api.Status{}
	var all []*api.Status
	for _, a := range answers {
		if a.err == nil && a.status.GetLocation().GetNetwork() == n.ID {
			addUnheard(a.status, n.Names())
			said[a.status.Location.Outpost] = append(said[a.status.Location.Outpost], a.status)
			all = append(all, a.status)
		}
	}
	report := &statusReport{Network: n.ID, Speed: n.Speed, Links: []linkReport{}, LinkStates: []linkStateReport{}}
	for i, o := range n.Outposts {
		out := outpostReport{Name: o.Name, Reached: len(said[o.Name]) > 0, Alarms: []alarmReport{}}
		for home, slot := range n.Slots() {
			if int(home) == i {
				out.Replicas = append(out.Replicas, replicaReport{Name: n.ReplicaName(home, slot), slot: slot, Role: roleUnreachable, API: o.Replicas[slot].API})
			}
		}
		if out.Reached {
			best := slices.MaxFunc(said[o.Name], byAuthority)
			out.takeStatus(best.Outposts[i])
			out.takeUnheard(best)
			out.Keys, out.Buildings = newKeysReport(best.Keys), newBuildingReports(best)
			out.takeReplicas(best, said[o.Name])
			out.findCuts(best, said[o.Name], answers)
			report.takeLinks(best)
			report.takePlannedLinks(best, said[o.Name])
		} else {
			out.takeAnnouncement(all, i)
		}
		for slot, r := range out.Replicas {
			if a := answers[r.API]; a != nil && a.err != nil && (a.refused() || r.Role == roleUnreachable) {
				out.Replicas[slot].Why = a.err.Error()
			}
		}
		if out.Standing = membershipIn(all, i); o.Edition == network.Retired { // the others hear of it later
			out.Standing = sites.Standing{Membership: api.MemberRetired}
		}
		if out.Membership == api.MemberRetired && !out.Reached { // its last news would stand for ever
			out = outpostReport{Name: o.Name, Standing: out.Standing, Alarms: []alarmReport{}, Replicas: []replicaReport{}}
		}
		report.Outposts = append(report.Outposts, out)
	}
	report.settleLinks()
	return report
}

// byAuthority ranks replicas by how well they can speak for their outpost. A majority comes
// before the term, since a machine from before a restore counts the terms of another group.
func byAuthority(a, b *api.Status) int {
	rank := func(s *api.Status) (r [4]uint64) {
		if s.HasMajority {
			r[0] = 1
		}
		if s.GetReplica().GetRole() == roleLeader {
			r[2] = 1
		}
		r[1], r[3] = s.GetReplica().GetTerm(), s.FinalPosition
		return r
	}
	x, y := rank(a), rank(b)
	return slices.Compare(x[:], y[:])
}

func (o *outpostReport) takeStatus(reported *api.OutpostStatus) {
	o.ReportAge, o.Leader, o.Version = reported.Age.AsDuration().Seconds(), int(reported.Leader), reported.Version
	o.FinalPosition, o.FinalHash, o.Pending, o.HeldBackBy = reported.FinalPosition, reported.FinalHash, reported.Pending, reported.HeldBackBy
	o.Lead, o.DiskDays = reported.Lead.AsDuration().Seconds(), reported.DiskDays
	o.Clock, o.Frontier = optionalTime(reported.Clock), optionalTime(reported.Frontier)
	if reported.VaultLag != nil {
		o.VaultLag = new(reported.VaultLag.AsDuration().Seconds())
	}
	if reported.CertificatesExpireAt != nil {
		o.CertificateDays = new(time.Until(reported.CertificatesExpireAt.AsTime()).Hours() / 24)
	}
	o.ReadsFormat = reported.ReadsFormat
	o.GapUntil, o.PromisedUntil = timeIfSet(reported.GapUntil), timeIfSet(reported.PromisedUntil)
	o.ClearedThrough = optionalTime(reported.ClearedThrough)
	for _, a := range reported.Advices {
		o.Advices = append(o.Advices, adviceReport{a.To, a.Through.AsTime(), a.Bytes})
	}
	for _, r := range reported.Restorations {
		o.Restorations = append(o.Restorations, newRestorationReport(r))
	}
	for _, a := range reported.Alarms {
		o.Alarms = append(o.Alarms, alarmReport{a.Kind, a.Detail})
	}
}

// takeReplicas prefers each replica's own answer to what the most authoritative replica reports about it.
func (o *outpostReport) takeReplicas(best *api.Status, answers []*api.Status) {
	described := slices.Clone(best.Replicas)
	o.HistoryCopies, o.DiskBoundBytes = best.HistoryCopies, best.DiskBoundBytes
	for _, s := range answers {
		described = append(described, s.Replica)
	}
	for _, d := range described {
		if r := o.replicaIn(network.SlotNumbered(d.GetNumber())); r != nil {
			r.Role, r.Why, r.PID, r.Version, r.Term, r.Applied = d.Role, d.Why, int(d.Pid), d.Version, d.Term, d.Applied
			r.RSSBytes, r.HistoryBytes, r.KeyBytes, r.LackingBytes = d.RssBytes, d.HistoryBytes, d.KeyBytes, d.LackingBytes
			if r.ArchivedBytes = d.ArchivedBytes; best.DiskBoundBytes > 0 || d.ArchivedBytes > 0 {
				r.KeptBytes = d.KeptBytes
			}
			r.FinalPosition, r.AppliedAt = d.FinalPosition, optionalTime(d.AppliedAt)
			// A sick replica can't always tell that it is.
			r.Sick, r.WrongClock = cmp.Or(d.Sick, r.Sick), cmp.Or(d.WrongClock.AsDuration().Seconds(), r.WrongClock)
			r.Wait = 0
			for _, wait := range d.Waits {
				r.Wait += 1000 * wait.AsDuration().Seconds()
			}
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
	o.Leader = 0
	if i := slices.IndexFunc(o.Replicas, func(r replicaReport) bool { return r.Role == roleLeader }); i >= 0 {
		o.Leader = o.Replicas[i].slot.Number()
	}
}

// replicaIn gives nil if the network file lists no replica in that slot.
func (o *outpostReport) replicaIn(slot network.Slot) *replicaReport {
	if i := slices.IndexFunc(o.Replicas, func(r replicaReport) bool { return r.slot == slot }); i >= 0 {
		return &o.Replicas[i]
	}
	return nil
}

// takeAnnouncement fills in outpost i from the freshest announcement that another outpost has received from it.
func (o *outpostReport) takeAnnouncement(answers []*api.Status, i int) {
	if len(answers) == 0 {
		return
	}
	from := freshestAbout(answers, i)
	if reported := from.Outposts[i]; reported.Heard {
		o.ReportedBy = from.Location.Outpost
		o.takeStatus(reported)
		for slot, role := range network.Slotted(reported.Roles) {
			if r := o.replicaIn(slot); r != nil {
				r.Role = role
			}
		}
	}
}

// freshestAbout picks the answer with the latest announcement from outpost i, if any has one. answers
// must not be empty.
func freshestAbout(answers []*api.Status, i int) *api.Status {
	return slices.MaxFunc(answers, func(a, b *api.Status) int {
		return a.Outposts[i].Clock.AsTime().Compare(b.Outposts[i].Clock.AsTime())
	})
}

// addLocal adds what the network's folder and its emulator can tell.
func (r *statusReport) addLocal(ctx context.Context, l *lab.Lab) {
	for _, replica := range l.Replicas() {
		if int(replica.Home) >= len(r.Outposts) { // it has been added since the command began
			break
		}
		o := &r.Outposts[replica.Home]
		out := o.replicaIn(replica.Slot)
		if out == nil || !replica.Here() {
			continue
		}
		out.Dir = replica.Dir
		if usage, running := lab.UsageOf(replica.PID()); !running {
			*out = replicaReport{Name: out.Name, Role: roleDown, API: out.API, Dir: out.Dir, slot: out.slot}
		} else if out.PID = replica.PID(); usage.Paused {
			out.Role, out.Why, out.Sick, out.RSSBytes = rolePaused, "", "", usage.RSS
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
