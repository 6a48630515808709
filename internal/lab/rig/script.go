package rig

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service"
)

// Script stands in for the nodes of one outpost, so that a test decides who leads
// and what becomes of each batch. It serves payments and Locate only. Slot 0 leads at first.
type Script struct {
	// OnSubmit, if set, sees each batch that reaches the leader, and can hold or fail it.
	OnSubmit func(slot network.Slot, batch *ledger.Batch) error
	// Believes, if set, gives the slot that each replica takes for the leader.
	Believes func(slot network.Slot) network.Slot
	// Overloaded is what every node says of itself.
	Overloaded atomic.Bool
	// Ahead is how far the nodes' time is ahead of this machine's.
	Ahead time.Duration

	leader   atomic.Int64
	term     atomic.Uint64
	accepted atomic.Uint64
}

// Elect starts a new term under a leader, or under none if slot is -1.
func (s *Script) Elect(slot int) {
	s.leader.Store(int64(slot))
	s.term.Add(1)
}

// Accepted counts the requests accepted, a repeated one each time.
func (s *Script) Accepted() uint64 { return s.accepted.Load() }

// Node is for Options.Node.
func (s *Script) Node(_ testing.TB, r *folder.Replica) service.Node {
	return &scripted{script: s, slot: r.Slot, net: r.Network}
}

type scripted struct {
	service.Node
	script  *Script
	slot    network.Slot
	net     *network.Network
	watches watch.Index
}

func (*scripted) Summary() *ledger.Summary { return nil }

func (n *scripted) Watches() *watch.Index { return &n.watches }

func (n *scripted) Network() *network.Network   { return n.net }
func (n *scripted) Addresses() *network.Network { return n.net }

func (n *scripted) Revoked(ledger.TokenID) bool       { return false }
func (n *scripted) Debt(ledger.TokenID) time.Duration { return 0 }
func (n *scripted) TakesPayments() error              { return nil }
func (n *scripted) LogPaused() bool                   { return false }
func (n *scripted) Blocked() string                   { return "" }
func (n *scripted) Overloaded() bool                  { return n.script.Overloaded.Load() }

func (n *scripted) EndedByRestore(ledger.TokenID, entry.Incarnation) bool { return false }
func (n *scripted) AdminLife() entry.Incarnation                          { return 0 }

// Inspect only says that the node is current. A script has no ledger to read.
func (n *scripted) Inspect(context.Context) (*ledger.Ledger, error) { return nil, nil }

func (n *scripted) Read(ctx context.Context) (*ledger.Ledger, error) { return n.Inspect(ctx) }

func (n *scripted) CheckDisks() error                 { return nil }
func (n *scripted) CheckServes() error                { return nil }
func (n *scripted) AwaitVault(context.Context) string { return "" }

func (n *scripted) TokenTime() time.Time { return time.Now().Add(n.script.Ahead) }

func (*scripted) TokenDisputed(time.Time) bool { return false }

func (n *scripted) Leader() network.Slot {
	if n.script.Believes != nil {
		return n.script.Believes(n.slot)
	}
	return network.Slot(n.script.leader.Load())
}

func (n *scripted) Standing() raftgroup.Status {
	return raftgroup.Status{Term: n.script.term.Load()}
}

func (n *scripted) Submit(_ context.Context, batch *ledger.Batch) (ledger.Receipt, error) {
	if n.Leader() != n.slot {
		return ledger.Receipt{}, replica.ErrNotLeader
	}
	if n.script.OnSubmit != nil {
		if err := n.script.OnSubmit(n.slot, batch); err != nil {
			return ledger.Receipt{}, err
		}
	}
	answers := make([]ledger.Answer, len(batch.Requests))
	first := n.script.accepted.Add(uint64(len(answers))) - uint64(len(answers)) + 1
	for i := range answers {
		answers[i] = ledger.Answer{Outcome: ledger.Accepted, Number: entry.Number(first) + entry.Number(i)}
	}
	return ledger.Receipt{Answers: answers}, nil
}

func (n *scripted) Status() *api.Status {
	return &api.Status{Replica: new(api.ReplicaStatus)}
}
