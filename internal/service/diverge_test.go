package service_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/node"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service"
)

// richLeader starts real replicas, and gives account 1 an extra 1,000 in the leader's memory.
func richLeader(t *testing.T) (n *rig.Network, nodes []*node.Node, leader network.Slot) {
	t.Parallel()
	n = rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node {
		nodes = append(nodes, rig.Real(t, r).(*node.Node))
		return nodes[r.Slot]
	}})
	for ctx := rig.Context(t); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if leader = nodes[0].Leader(); leader < 0 {
			continue
		}
		if l, err := nodes[leader].Read(ctx); err == nil && l.Format() == ledger.NewestFormat {
			l.Hooks().AddInMemory(entry.NewAccount(0, 1), 1000)
			return n, nodes, leader
		}
	}
	t.Fatal("no leader reached the newest format")
	return nil, nil, 0
}

func overdraft() *api.Payment {
	return &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: rig.Balance + 1}
}

func TestALeaderThatDivergesIsRebuiltAndTheClientGetsTheMajoritysAnswer(t *testing.T) {
	n, nodes, leader := richLeader(t)
	id := nodes[leader].Group().Status().ID
	c := n.Client(0, leader, client.Config{})
	if answer := rig.Must(c.Pay(rig.Context(t), overdraft()))(t); answer.Reason != "insufficient_funds" {
		t.Fatalf("the answer is %v", answer)
	}
	labtest.Await(t, "the old leader to be rebuilt", func() bool {
		s := nodes[leader].Group().Status()
		return s.ID != id && s.Role == raftgroup.RoleFollower
	})
	l := rig.Must(nodes[leader].Read(rig.Context(t)))(t)
	if got := rig.Must(l.Balance(entry.NewAccount(0, 1)))(t); got.Available != rig.Balance {
		t.Fatalf("the rebuilt replica has %+v", got)
	}
}

func TestNoReadIsAnsweredWhileNoMajorityAgrees(t *testing.T) {
	n, nodes, leader := richLeader(t)
	nodes[(leader+1)%3].SetFaults(folder.Faults{IsolateIn: true, IsolateOut: true})
	batch := &ledger.Batch{Requests: []ledger.Request{{Key: "k", From: entry.NewAccount(0, 1), To: entry.NewAccount(0, 2), Amount: rig.Balance + 1}}}
	if receipt, err := nodes[leader].Submit(rig.Context(t), batch); !errors.Is(err, replica.ErrUnknown) {
		t.Fatalf("the payment got %v, %v", receipt, err)
	}
	c := n.Client(0, leader, client.Config{})
	awaitStatus(t, c, func(s *api.Status) bool {
		return slices.ContainsFunc(s.Outposts[0].Alarms, func(a *api.OutpostStatus_Alarm) bool { return a.Kind == "diverged" })
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if balance, err := c.GetBalance(ctx, &api.GetBalanceRequest{Account: "earth-1:2"}); err == nil {
		t.Fatalf("it served %v", balance)
	}
	nodes[(leader+1)%3].SetFaults(folder.Faults{})
	if got := available(t, c, "earth-1:2"); got != rig.Balance {
		t.Fatalf("with the third replica back, it shows %d", got)
	}
}
