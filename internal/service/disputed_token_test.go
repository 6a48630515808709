package service_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// disputing is a replica whose machines may disagree on every token.
type disputing struct {
	service.Node
	on *atomic.Bool
}

func (n disputing) TokenDisputed(time.Time) bool { return n.on.Load() }

func TestADisputedTokenIsUnavailableAndPaysNothing(t *testing.T) {
	t.Parallel()
	on := new(atomic.Bool)
	n := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return disputing{rig.Real(t, r), on} }})
	operator := n.Client(0, 0, client.Config{})
	rig.Must(operator.Pay(rig.Context(t), payment("ready")))(t)
	on.Store(true)
	// A deadline could cut the last attempt short, and its outcome would rightly be unknown.
	_, err := n.Client(0, 0, client.Config{MaxAttempts: 5}).Pay(rig.Context(t), payment("disputed"))
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Outcome != api.OutcomeUnavailable || !strings.Contains(e.Message, "machines disagree") {
		t.Fatalf("got %v", err)
	}
	on.Store(false)
	equal(t, "whether the retry is a replay", rig.Must(operator.Pay(rig.Context(t), payment("disputed")))(t).Replayed, false)
}
