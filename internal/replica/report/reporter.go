// Package report makes a replica's status and raises its alarms.
//
// A Reporter asks the replica's parts through the interfaces of Config, so it can't propose a command or
// answer a client. Its own state is what takes time to judge: when links were heard, how they cope, and how long finality has stood still.
package report

import (
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// Config is what a Reporter reads. Each part must be safe for concurrent use. An alarm is "" if nothing is wrong.
type Config struct {
	// File is the network at the start, and Atlas has its outposts and links as they are now.
	File  *network.Network
	Atlas interface {
		Network() *network.Network
		Addresses() *network.Network
	}
	Home entry.Outpost
	Slot network.Slot
	// OldestFormat is the format of the previous release.
	OldestFormat ledger.Format

	Ledger  Ledger
	Links   Links
	Members Members
	Clock   Clock
	Disks   Disks
	Vault   Vault

	Group   interface{ Status() raftgroup.Status }
	Monitor interface{ Figures() *health.Figures }
	Digests interface{ Disputed() bool }
	Keys    interface {
		Describe(refused uint64) *api.Keys
	}
	Formats  interface{ Alarm(*ledger.Summary) string }
	Contacts interface {
		Alarm(p *contacts.Plan, now entry.Time) string
	}
	Carried  interface{ Alarm() string }
	Restores interface {
		Alarm(*ledger.Summary) (_ status.Alarm, raised bool)
	}
}

// Ledger is the replica's state.
type Ledger interface {
	// Current is nil while the ledger is being replaced.
	Current() *ledger.Ledger
	// Announced is the last summary that a majority has confirmed, or nil.
	Announced() *ledger.Summary
	Leading() bool
}

// Links is what a Reporter needs of link.Links.
type Links interface {
	Status() link.Status
	Unheard(from entry.Outpost) (_ time.Duration, ever bool)
	Recall(from entry.Outpost, unheard time.Duration)
}

// Members is what the outpost's replicas say of themselves.
type Members interface {
	// Self is fresh, and All is as of each replica's last heartbeat.
	Self() status.Member
	All() status.Members
	WrongClocks(status.Members) []time.Duration
	// DaysUntilUsed is how long this replica's data takes to grow by some bytes, or -1.
	DaysUntilUsed(spare int64) float64
}

// Clock is the outpost's.
type Clock interface {
	Now() entry.Time
	Alarm(leading bool) string
}

// Disks is the free space of the outpost's replicas.
type Disks interface {
	Spare() int64
	Alarm() string
}

// Vault judges the outpost's vault by what the replicas report of it.
type Vault interface {
	Lag(status.Members) *time.Duration
	Alarm(members status.Members, lag *time.Duration, hasMajority bool) string
	DescribeWait(out *api.ReplicaStatus, m *status.Member, members status.Members)
}

// Reporter describes a replica, its outpost and the network. Its methods are safe for concurrent use.
type Reporter struct {
	Config
	hearing    hearing
	standstill standstill
	loads      outlook.Loads
	muffling   muffling
}

func (r *Reporter) outlook(statuses []status.Outpost) *outlook.Outlook {
	return outlook.New(r.Forecast(statuses[r.Home].Clock), r.Atlas.Network(), r.Home, r.Ledger.Announced(), statuses)
}

// Estimate says when an entry that this outpost knows of should be final at another, or here.
func (r *Reporter) Estimate(row ledger.Row, at entry.Outpost) outlook.Estimate {
	return r.outlook(r.Newest()).Estimate(row, at)
}

// Gaps compares the result of Outposts with the contact plan.
func (r *Reporter) Gaps(outposts []status.Outpost) outlook.Gaps {
	o := r.outlook(outposts)
	return o.Gaps(r.heard(o.Now))
}

// WatchLoads must be called every outlook.LoadsEvery, on one loop. It may read entries from disk.
func (r *Reporter) WatchLoads() error {
	l, links := r.Ledger.Current(), r.Links.Status()
	if l == nil || len(links.Sightings) == 0 {
		return nil
	}
	return r.loads.Look(r.outlook(r.Newest()), l.Summary().View, links)
}
