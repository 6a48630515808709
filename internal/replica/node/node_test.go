package node_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/node"
	"meridian.example/meridian/internal/service"
)

func TestACopyOfAFolderDoesNotStartBesideItsOriginal(t *testing.T) {
	run := func(dir string) error {
		n, err := node.Open(rig.Must(folder.Load(dir))(t), "test", slog.New(slog.DiscardHandler), nil)
		if err != nil {
			return err
		}
		return n.Close()
	}
	original, copied := "", t.TempDir()
	rig.Start(t, rig.Options{Replicas: 1, Node: func(_ testing.TB, r *folder.Replica) service.Node {
		original = r.Dir
		return nil
	}})
	if err := run(original); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if err := run(copied); err == nil || !strings.Contains(err.Error(), "is a copy of") {
		t.Errorf("the copy got %v", err)
	}
	if err := run(original); err != nil {
		t.Errorf("the original got %v", err)
	}
}

func TestAVouchOutwaitsALoopThatSendsOtherCallersAway(t *testing.T) {
	var n *node.Node
	rig.Start(t, rig.Options{Replicas: 1, Node: func(_ testing.TB, r *folder.Replica) service.Node {
		n = rig.Must(node.Open(r, "test", slog.New(slog.DiscardHandler), nil))(t)
		return nil
	}})
	ctx := rig.Context(t)
	hold, release := context.WithCancel(ctx)
	defer func() {
		release()
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	}()
	stuck := make(chan error)
	for held := false; !held; held = <-stuck == nil { // a replica that is still opening has nothing to vouch for
		n.Group().Vouch(func(err error) { // this runs on the Raft loop
			if stuck <- err; err == nil {
				<-hold.Done()
			}
		})
	}
	n.HandOver() // needs that loop, so it returns only once callers are sent away

	ended, end := context.WithCancel(ctx)
	end()
	if err := n.Vouch(ended, false); !errors.Is(err, replica.ErrUnknown) {
		t.Errorf("a vouch that its caller gave up got %v", err)
	}
	time.AfterFunc(100*time.Millisecond, release)
	if err := n.Vouch(ctx, false); err != nil {
		t.Errorf("the vouch got %v", err)
	}
}

// The caller of a read judges a token by the majority's time.
func TestAReadFailsWhileOnlyOneClockIsHeard(t *testing.T) {
	longtest.Slow(t)
	var alone *node.Node
	rig.Start(t, rig.Options{Replicas: 3, Node: func(t testing.TB, r *folder.Replica) service.Node {
		if r.Slot == 0 {
			alone = rig.Real(t, r).(*node.Node)
		}
		return nil
	}})
	caughtUp := func(done func(*ledger.Ledger, error)) { done(nil, nil) }
	if _, err := node.ReadBy(alone, rig.Context(t), caughtUp); !errors.Is(err, replica.ErrNoMajority) {
		t.Errorf("the read ends with %v", err)
	}
}
