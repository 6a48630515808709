package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service/rpc"
)

func TestAScanWaitsOnlySoLongBehindOthers(t *testing.T) {
	for want, tokens := range map[error]token.ID{errBusy: 1, ErrOverloaded: 100} {
		inFakeTime(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			ss, start := newShares(), time.Now()
			var err error
			for id := token.ID(0); err == nil; id++ { // none of them ends
				turn := scanTurn{Caller: enterOn(ss, ss.uncounted(), 1+id%tokens, token.Holder, Read)}
				err = turn.await(ctx)
			}
			if waited := time.Since(start); !errors.Is(err, want) || waited != maxLineWait {
				t.Errorf("after %v it got %v, want %v", waited, err, want)
			}
		})
	}
}

func TestAStreamOutwaitsOtherScans(t *testing.T) {
	for _, tokens := range []token.ID{1, 100} {
		inFakeTime(t, func(t *testing.T) {
			const scanTime = 10 * maxLineWait
			ss, start := newShares(), time.Now()
			for id := token.ID(0); time.Since(start) < scanTime; id++ {
				turn := scanTurn{Caller: enterOn(ss, ss.uncounted(), 1+id%tokens, token.Holder, Stream)}
				if err := turn.await(t.Context()); err != nil {
					t.Fatalf("with %d tokens, a stream ended after %v: %v", tokens, time.Since(start), err)
				}
				time.AfterFunc(scanTime, turn.release)
			}
		})
	}
}

func TestAReadPassesALongLineOfStreams(t *testing.T) {
	const streams, scanTime = 500, 100 * time.Millisecond
	for _, tokens := range []token.ID{1, streams} {
		inFakeTime(t, func(t *testing.T) {
			ss := newShares()
			var scans sync.WaitGroup
			defer scans.Wait()
			for id := range token.ID(streams) {
				scans.Go(func() {
					turn := scanTurn{Caller: enterOn(ss, ss.uncounted(), 1+id%tokens, token.Gateway, Stream)}
					defer turn.release()
					if err := turn.await(t.Context()); err != nil {
						t.Errorf("a stream ended with %v", err)
					}
					time.Sleep(scanTime)
				})
			}
			time.Sleep(scanTime)
			read, start := scanTurn{Caller: enterOn(ss, ss.uncounted(), 1, token.Gateway, Read)}, time.Now()
			defer read.release()
			if err := read.await(t.Context()); err != nil || time.Since(start) > 5*scanTime {
				t.Errorf("beside the streams of %d tokens, a read got %v after %v", tokens, err, time.Since(start))
			}
		})
	}
}

// withMajority is a node that has a majority until lost is set, and has ended no token.
type withMajority struct {
	Overseer
	lost *atomic.Bool
}

func (n withMajority) Standing() raftgroup.Status {
	return raftgroup.Status{HasMajority: !n.lost.Load()}
}
func (withMajority) Revoked(ledger.TokenID) bool { return false }
func (withMajority) TokenTime() time.Time        { return time.Time{}.Add(-time.Hour) }

func TestAStreamInLineEndsASecondAfterItsReplicasMajority(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		lost := new(atomic.Bool)
		ss := newShares()
		go ss.Sweep(ctx, withMajority{lost: lost}, nil, nil)
		stream := func() *Caller {
			turn := &scanTurn{Caller: enterOn(ss, ss.uncounted(), 1, token.Holder, Stream)}
			go func() { _ = turn.await(ctx) }() // a played call is not cancelled
			time.Sleep(time.Minute)
			return turn.Caller
		}
		scanning, inLine := stream(), stream()
		lost.Store(true)
		if time.Sleep(rpc.ElectionWait / 2); inLine.ended.Load() != nil {
			t.Error("it did not outlast an election")
		}
		if time.Sleep(rpc.ElectionWait); inLine.ended.Load() != ErrNoLeader || scanning.ended.Load() != nil {
			t.Errorf("it ended with %v, and one that had its turn with %v", inLine.ended.Load(), scanning.ended.Load())
		}
	})
}

// askedForMajority counts how often it is asked for its standing.
type askedForMajority struct {
	withMajority
	looks *atomic.Int64
}

func (n askedForMajority) Standing() raftgroup.Status {
	n.looks.Add(1)
	return raftgroup.Status{HasMajority: true}
}

func TestASweepLooksForAMajorityOnlyWhileAStreamIsInLine(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		looks := new(atomic.Int64)
		ss := newShares()
		go ss.Sweep(ctx, askedForMajority{looks: looks}, nil, nil)
		for _, inLine := range []bool{false, true} { // the first stream has its turn at once
			turn := &scanTurn{Caller: enterOn(ss, ss.uncounted(), 1, token.Holder, Stream)}
			go func() { _ = turn.await(ctx) }() // a played call is not cancelled
			if time.Sleep(time.Minute); (looks.Load() > 0) != inLine {
				t.Errorf("a stream is in line: %v, and the sweeps looked %d times", inLine, looks.Load())
			}
		}
	})
}
