package replica

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/clock"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

// gossip is what the outpost's replicas say of themselves in their heartbeats, such as their wall clocks and their free disk.
type gossip struct {
	place
	state    *state
	host     Host
	reads    ledger.Format
	now      func() time.Duration
	log      *slog.Logger
	group    gossipGroup
	clock    gossipClock
	reporter gossipReporter
	space    interface {
		update(status.Members, *raftgroup.Status)
	}
	bound *diskBound
	vault interface{ report() vault.Report }
	keys  interface{ report() status.KeyReport }
	fs    vfs.FS
	dir   string

	// surveyed is the part of this replica's description that takes I/O to find out.
	surveyed  atomic.Pointer[status.Member]
	unreached atomic.Uint64
	growth    growth

	mu     sync.Mutex
	latest []status.Member
}

// gossipGroup is what gossip needs of the Raft group.
type gossipGroup interface {
	Status() raftgroup.Status
	counted() network.SlotSet
}

// gossipClock is what gossip needs of the timekeeper.
type gossipClock interface {
	vote() clock.Vote
	heardOf(*status.Member, network.SlotSet)
}

// gossipReporter is what the replicas' Reporters pool.
type gossipReporter interface {
	TellHearing() status.Hearing
	Standstill() status.Standstill
	HeardOf(*status.Member)
}

// newGossip completes g, whose dependencies are set.
func newGossip(g *gossip) *gossip {
	g.latest = make([]status.Member, network.MaxReplicas)
	g.surveyed.Store(&status.Member{})
	g.survey()
	return g
}

// survey looks at the machine and the ledger's files, and may block.
func (g *gossip) survey() *status.Member {
	s := &status.Member{Slot: g.slot, ReadsFormat: byte(cmp.Or(g.reads, ledger.NewestFormat)), SetAside: raftgroup.SetAside(g.fs, g.dir)}
	if l := g.state.ledger.Load(); l != nil {
		s.HistoryBytes, s.KeyBytes = l.Bytes()
		g.growth.observe(size{s.HistoryBytes + s.KeyBytes, l.Summary().Reading, g.net.Mission(g.now())})
	}
	g.host.Describe(s)
	if was := g.surveyed.Swap(s); s.CertTrouble != was.CertTrouble && s.CertTrouble != "" {
		g.log.Error("the certificate file can't be used", "err", s.CertTrouble)
	}
	return s
}

// Self describes this replica, and never blocks.
func (g *gossip) Self() status.Member {
	s, raft := *g.surveyed.Load(), g.group.Status()
	s.Role, s.Why, s.Term, s.Commit, s.Applied = string(raft.Role), raft.Why, raft.Term, raft.Commit, raft.Applied
	if l := g.state.ledger.Load(); l != nil {
		summary := l.Summary()
		s.FinalPosition, s.AppliedAt = summary.Final.Position, summary.Reading
	}
	s.Wall, s.Clock, s.Hearing, s.Unreached = g.host.Wall(), g.clock.vote(), g.reporter.TellHearing(), g.unreached.Load()
	s.Standstill, s.Vault, s.Keys, s.LogPaused = g.reporter.Standstill(), g.vault.report(), g.keys.report(), raft.LogPaused
	s.Cold = status.Cold{Lacking: raft.Lacking, Stuck: raft.Stuck, Kept: raft.Kept + g.bound.indexed.Load(), Archived: raft.Archived}
	return s
}

// tell describes this replica to its own parts, and gives the description for the others.
func (g *gossip) tell() []byte {
	s := g.Self()
	g.record(s)
	data, _ := json.Marshal(s) // with none, the others keep the last
	return data
}

func (g *gossip) hear(slot network.Slot, data []byte) {
	var s status.Member
	if json.Unmarshal(data, &s) == nil && s.Slot == slot && int(slot) < len(g.latest) {
		g.record(s)
	}
}

func (g *gossip) record(s status.Member) {
	g.clock.heardOf(&s, g.group.counted())
	g.reporter.HeardOf(&s)
	s.WallAhead = s.Wall.Sub(g.host.Wall())
	g.mu.Lock()
	g.latest[s.Slot] = s
	g.mu.Unlock()
	g.space.update(g.All(), new(g.group.Status()))
}

// All describes the outpost's replicas, and this one in any case.
func (g *gossip) All() status.Members {
	raft := g.group.Status()
	g.mu.Lock()
	defer g.mu.Unlock()
	return network.ForSlots(raft.Members.With(g.slot), func(slot network.Slot) status.Member {
		s := g.latest[slot]
		if s.Role == "" || slot != g.slot && !raft.Up[slot] {
			return status.Member{Slot: slot, Role: status.RoleUnreachable, Version: s.Version, ReadsFormat: s.ReadsFormat}
		}
		return s
	})
}

func (g *gossip) DaysUntilUsed(spare int64) float64 { return g.growth.daysUntilUsed(spare) }

// wrongClockBy is how far, in mission time, a replica's clock must be from the others' to be named.
const wrongClockBy = time.Minute

// WrongClocks gives how far each replica's wall clock is ahead of a majority's, or 0 unless it is far off.
func (g *gossip) WrongClocks(replicas status.Members) []time.Duration {
	wrong := make([]time.Duration, network.MaxReplicas)
	limit := max(wrongClockBy, g.net.Mission(wallLasts)) // a heartbeat's delay is part of what is measured
	heard := replicas.Where(func(s status.Member) bool { return s.Wall != 0 })
	for slot := range heard.All() {
		s := replicas.At(slot)
		agreeing := heard & replicas.Where(func(o status.Member) bool { return (o.WallAhead - s.WallAhead).Abs() <= limit/2 })
		if agreeing.Count() <= replicas.Slots().Count()/2 {
			continue
		}
		for other := range heard.All() {
			if off := replicas.At(other).WallAhead - s.WallAhead; off.Abs() > limit {
				wrong[other] = off
			}
		}
		break
	}
	return wrong
}

// readFormat is the newest format that every replica has said it reads. One that was never heard may run the previous release.
func (g *gossip) readFormat() ledger.Format {
	g.mu.Lock()
	defer g.mu.Unlock()
	format := ledger.NewestFormat
	for slot := range g.group.Status().Members.With(g.slot).All() {
		format = min(format, ledger.Format(g.latest[slot].ReadsFormat))
	}
	return max(format, g.oldest)
}
