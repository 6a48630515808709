package service

import (
	"context"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/rpc"
)

// A busy ledger changes thousands of times a second, so a held call rests between
// looks, and for longer the more are held.
const (
	minRest = 5 * time.Millisecond
	// restPerHeld keeps the wake-ups of all held calls to about 20,000 a second.
	restPerHeld = 50 * time.Microsecond
	// restPerLook times the length of a look keeps all looks to about an eighth of a core.
	restPerLook = 8
	// A look is taken to last from minLook, for its read barrier, to maxLook. Longer ones are first pages and hiccups.
	minLook = 25 * time.Microsecond
	maxLook = 2 * time.Millisecond
	// pacedRest keeps a holder's looks to a quarter of its allowance.
	pacedRest = time.Duration(4 * callCost * float64(time.Second))
	// answerMargin is kept from a caller's deadline, so that the answer arrives before it.
	answerMargin = 50 * time.Millisecond
)

// await calls look whenever the ledger may have changed, until it is done or has
// failed, wait has passed, or the server stops.
//
// Looks are rationed. If hint is set, it is asked far more often, and by
// reporting true has the next look made at once. It must cost next to nothing.
func (s *service) await(ctx context.Context, wait time.Duration, hint func() bool, look func() (done bool, err error)) error {
	end := time.Now().Add(min(wait, api.MaxWait))
	if deadline, ok := ctx.Deadline(); ok && deadline.Add(-answerMargin).Before(end) {
		end = deadline.Add(-answerMargin)
	}
	waiting, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for who := callerOf(ctx); ; {
		changed := s.node.Changed() // taken first, so that no change is missed
		who.readTime = 0
		if done, err := look(); done || err != nil || waiting.Err() != nil {
			return err
		}
		s.shares.hold(who.share, who.readTime)
		s.rest(waiting, who.share, changed, hint)
		s.shares.unhold(who.share)
		if s.stopped() {
			return errStopping
		}
	}
}

// rest returns once the ledger has changed and another look is due, or waiting has ended.
func (s *service) rest(waiting context.Context, sh *share, changed <-chan struct{}, hint func() bool) {
	for began := time.Now(); ; {
		brief, full := s.shares.rests(sh)
		if !rpc.Pause(waiting, brief) {
			return
		}
		select {
		case <-changed:
		case <-waiting.Done():
			return
		case <-s.stopping:
			return
		}
		if time.Since(began) >= full || hint != nil && hint() {
			return
		}
	}
}

func (ss *shares) hold(sh *share, look time.Duration) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	sh.look += (min(look, maxLook) - sh.look) / 8
	ss.held++
	if sh.held++; sh.held == 1 {
		ss.holding++
	}
}

func (ss *shares) unhold(sh *share) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.held--
	if sh.held--; sh.held == 0 {
		ss.holding--
	}
}

// rests gives the time between one held call's hints, and between its looks. Every
// token gets an equal part of both, so one with thousands of feeds slows only its own.
func (ss *shares) rests(sh *share) (brief, full time.Duration) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	crowd := time.Duration(min(sh.held*ss.holding, 2*ss.held))
	full = crowd * restPerLook * (minLook + sh.look)
	if sh.limits.public {
		full = max(full, time.Duration(sh.held)*pacedRest)
	}
	return minRest + crowd*restPerHeld, full
}

func (ss *shares) heldCalls() int {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.held
}

var errStopping = rpc.Problemf(api.ReasonNoMajority, "this replica is stopping; go on at another")
