package replica

import (
	"encoding/json"
	"sync"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
)

// In wall time.
const (
	gossipEvery = 200 * time.Millisecond
	silentAfter = 2 * time.Second
)

// roleUnreachable is the role of a replica that has not been heard lately.
const roleUnreachable = "unreachable"

// fellows is what the outpost's replicas tell each other outside Raft: their
// wall clocks, their free disk and their health.
type fellows struct {
	r *Replica
	// certTrouble is the last that was logged. It belongs to the chores loop.
	certTrouble string

	mu      sync.Mutex
	latest  []ReplicaStatus
	heardAt []time.Duration
	// first is the replica's size when first known, to tell how fast it grows.
	first struct {
		bytes int64
		at    time.Duration
	}
}

func newFellows(r *Replica, replicas int) *fellows {
	return &fellows{r: r, latest: make([]ReplicaStatus, replicas), heardAt: make([]time.Duration, replicas)}
}

// self describes this replica.
func (f *fellows) self() ReplicaStatus {
	c, g := &f.r.config, f.r.Group().Status()
	s := ReplicaStatus{Slot: c.Slot, Role: string(g.Role), Why: g.Why, Term: g.Term, Commit: g.Commit, Applied: g.Applied, ReadsFormat: link.Format}
	if l := f.r.ledger.Load(); l != nil {
		s.HistoryBytes, s.KeyBytes = l.Bytes()
		summary := l.Summary()
		s.FinalPosition, s.AppliedAt = summary.Final.Position, summary.Reading
	}
	c.Host.Describe(&s)
	s.Wall = c.Host.Wall()
	return s
}

func (f *fellows) tell() {
	s := f.self()
	if s.CertTrouble != f.certTrouble && s.CertTrouble != "" {
		f.r.log.Error("the certificate file can't be used, so the last good certificate stays", "err", s.CertTrouble)
	}
	f.certTrouble = s.CertTrouble
	f.note(s)
	if data, err := json.Marshal(s); err == nil {
		f.r.Group().Gossip(data)
	}
	if f.r.LogPaused() {
		f.r.announce() // no news will come, so waiting calls should fail and go elsewhere
	}
}

func (f *fellows) hear(slot int, data []byte) {
	var s ReplicaStatus
	if json.Unmarshal(data, &s) == nil && s.Slot == slot && slot < len(f.latest) {
		f.note(s)
	}
}

func (f *fellows) note(s ReplicaStatus) {
	f.r.time.heard(s.Slot, s.Wall)
	now := f.r.config.Runtime.Now()
	f.mu.Lock()
	f.latest[s.Slot], f.heardAt[s.Slot] = s, now
	if s.Slot == f.r.config.Slot && f.first.bytes == 0 && s.Applied >= s.Commit {
		f.first.bytes, f.first.at = s.HistoryBytes+s.KeyBytes, now
	}
	f.mu.Unlock()
	f.r.space.update(f.all())
}

// all lists the replicas by slot.
func (f *fellows) all() []ReplicaStatus {
	now := f.r.config.Runtime.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	all := make([]ReplicaStatus, len(f.latest))
	for slot, s := range f.latest {
		if s.Role == "" || now-f.heardAt[slot] > silentAfter {
			s = ReplicaStatus{Slot: slot, Role: roleUnreachable, Version: s.Version, ReadsFormat: s.ReadsFormat}
		}
		all[slot] = s
	}
	return all
}

// readFormat is the newest format that every replica has said it reads. One that was never heard may run any release.
func (f *fellows) readFormat() ledger.Format {
	f.mu.Lock()
	defer f.mu.Unlock()
	format := ledger.NewestFormat
	for _, s := range f.latest {
		format = min(format, max(ledger.Format(s.ReadsFormat), ledger.Format1))
	}
	return format
}

// diskDays is the mission days until the fullest disk is low, at the growth seen so far, or -1.
func (f *fellows) diskDays() float64 {
	c := &f.r.config
	f.mu.Lock()
	defer f.mu.Unlock()
	self := f.latest[c.Slot]
	grown, span := self.HistoryBytes+self.KeyBytes-f.first.bytes, c.Network.Mission(f.heardAt[c.Slot]-f.first.at)
	if f.first.bytes == 0 || grown <= 0 || span < time.Minute {
		return -1
	}
	return float64(max(f.r.space.least.Load()-c.Options.LowDisk, 0)) / float64(grown) * span.Hours() / 24
}
