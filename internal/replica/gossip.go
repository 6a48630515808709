package replica

import (
	"encoding/json"
	"log/slog"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// These are in wall time. A replica counts as unreachable after ten missed rounds.
const (
	gossipEvery = 200 * time.Millisecond
	silentAfter = 2 * time.Second
)

// roleUnreachable is the role of a replica that has not been heard lately.
const roleUnreachable = "unreachable"

// gossip is what the outpost's replicas tell each other outside Raft: their
// wall clocks, their free disk and their health.
type gossip struct {
	place
	state       *state
	host        Host
	now         func() time.Duration
	log         *slog.Logger
	groupStatus func() raftgroup.Status
	// send goes to all the other replicas.
	send func([]byte)
	// onWall and onReplicas are called whenever a replica has described itself, this one included.
	onWall     func(slot int, wall entry.Time)
	onReplicas func([]MemberStatus)
	// onLogPaused is called regularly while this replica's log is paused.
	onLogPaused func()

	// certTrouble is the last certificate error that was logged. It belongs to the chores loop.
	certTrouble string

	mu      sync.Mutex
	latest  []MemberStatus
	heardAt []time.Duration
	// first is the replica's size when first known, to tell how fast it grows.
	first struct {
		bytes int64
		at    time.Duration
	}
}

// newGossip completes g, whose dependencies are set.
func newGossip(g *gossip) *gossip {
	g.latest, g.heardAt = make([]MemberStatus, g.replicas()), make([]time.Duration, g.replicas())
	return g
}

// self describes this replica.
func (g *gossip) self() MemberStatus {
	raft := g.groupStatus()
	s := MemberStatus{Slot: g.slot, Role: string(raft.Role), Why: raft.Why, Term: raft.Term, Commit: raft.Commit, Applied: raft.Applied, ReadsFormat: link.Format}
	if l := g.state.ledger.Load(); l != nil {
		s.HistoryBytes, s.KeyBytes = l.Bytes()
		summary := l.Summary()
		s.FinalPosition, s.AppliedAt = summary.Final.Position, summary.Reading
	}
	g.host.Describe(&s)
	s.Wall = g.host.Wall()
	return s
}

// tell describes this replica to the others, and to its own parts.
func (g *gossip) tell() {
	s := g.self()
	if s.CertTrouble != g.certTrouble && s.CertTrouble != "" {
		g.log.Error("the certificate file can't be used, so the last good certificate stays", "err", s.CertTrouble)
	}
	g.certTrouble = s.CertTrouble
	g.record(s)
	if data, err := json.Marshal(s); err == nil {
		g.send(data)
	}
	if g.groupStatus().LogPaused {
		g.onLogPaused() // the ledger will not change, so waiting calls should fail and go elsewhere
	}
}

func (g *gossip) hear(slot int, data []byte) {
	var s MemberStatus
	if json.Unmarshal(data, &s) == nil && s.Slot == slot && slot < len(g.latest) {
		g.record(s)
	}
}

func (g *gossip) record(s MemberStatus) {
	g.onWall(s.Slot, s.Wall)
	now := g.now()
	g.mu.Lock()
	g.latest[s.Slot], g.heardAt[s.Slot] = s, now
	if s.Slot == g.slot && g.first.bytes == 0 && s.Applied >= s.Commit {
		g.first.bytes, g.first.at = s.HistoryBytes+s.KeyBytes, now
	}
	g.mu.Unlock()
	g.onReplicas(g.all())
}

// all lists the replicas by slot.
func (g *gossip) all() []MemberStatus {
	now := g.now()
	g.mu.Lock()
	defer g.mu.Unlock()
	all := make([]MemberStatus, len(g.latest))
	for slot, s := range g.latest {
		if s.Role == "" || now-g.heardAt[slot] > silentAfter {
			s = MemberStatus{Slot: slot, Role: roleUnreachable, Version: s.Version, ReadsFormat: s.ReadsFormat}
		}
		all[slot] = s
	}
	return all
}

// readFormat is the newest format that every replica has said it reads. One that was never heard may run any release.
func (g *gossip) readFormat() ledger.Format {
	g.mu.Lock()
	defer g.mu.Unlock()
	format := ledger.NewestFormat
	for _, s := range g.latest {
		format = min(format, max(ledger.Format(s.ReadsFormat), ledger.Format1))
	}
	return format
}

// diskDays is the mission days until spare bytes are used up at the growth seen so far, or -1 if that is unknown.
func (g *gossip) diskDays(spare int64) float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	self := g.latest[g.slot]
	grown, span := self.HistoryBytes+self.KeyBytes-g.first.bytes, g.net.Mission(g.heardAt[g.slot]-g.first.at)
	if g.first.bytes == 0 || grown <= 0 || span < time.Minute {
		return -1
	}
	return float64(spare) / float64(grown) * span.Hours() / 24
}
