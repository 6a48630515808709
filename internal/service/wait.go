package service

import (
	"context"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/rpc"
)

// A held call polls the ledger. A busy ledger changes thousands of times a second, so the
// call sleeps between polls, and sleeps longer the more calls are held.
const (
	minSleep = 5 * time.Millisecond
	// sleepPerHeld keeps the wake-ups of all held calls to about 20,000 a second.
	sleepPerHeld = 50 * time.Microsecond
	// sleepPerPoll is the ratio of sleep to polling, which keeps all polls to about an eighth of a core.
	sleepPerPoll = 8
	// A poll is assumed to cost at least minPoll, for its read barrier. Time beyond maxPoll is
	// ignored, since it comes from a first page or a passing stall and won't be repeated.
	minPoll = 25 * time.Microsecond
	maxPoll = 2 * time.Millisecond
	// pacedSleep keeps a holder's polls to a quarter of its allowance.
	pacedSleep = time.Duration(4 * callCost * float64(time.Second))
	// answerMargin is kept from a caller's deadline, so that the answer arrives before it.
	answerMargin = 50 * time.Millisecond
)

// await calls poll whenever the ledger may have changed, until it is done or has
// failed, wait has passed, or the server stops.
//
// Polls are rationed. If hint is set, it is asked far more often, and by
// reporting true has the next poll made at once. It must cost next to nothing.
func (s *service) await(ctx context.Context, wait time.Duration, hint func() bool, poll func() (done bool, err error)) error {
	end := time.Now().Add(min(wait, api.MaxWait))
	// A stream has no last answer to make time for. It would send empty pages, without a pause, until its deadline.
	if deadline, ok := ctx.Deadline(); ok && callerOf(ctx).class != classStream && deadline.Add(-answerMargin).Before(end) {
		end = deadline.Add(-answerMargin)
	}
	waiting, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for who := callerOf(ctx); ; {
		changed := s.node.Changed() // taken first, so that no change is missed
		who.readTime = 0
		if done, err := poll(); done || err != nil || waiting.Err() != nil {
			return err
		}
		if !who.mayWait() {
			return errNoWaiting
		}
		s.shares.hold(who.share, who.readTime)
		s.sleepUntilPoll(waiting, who.share, changed, hint)
		s.shares.unhold(who.share)
		if s.stopped() {
			return errStopping
		}
	}
}

// sleepUntilPoll returns once the ledger has changed and another poll is due, or waiting has ended.
func (s *service) sleepUntilPoll(waiting context.Context, sh *share, changed <-chan struct{}, hint func() bool) {
	for began := time.Now(); ; {
		brief, full := s.shares.pollIntervals(sh)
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

func (ss *shares) hold(sh *share, poll time.Duration) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	sh.pollTime += (min(poll, maxPoll) - sh.pollTime) / 8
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

// pollIntervals gives the time between one held call's hints, and between its polls. Every
// token gets an equal part of both, so one with thousands of feeds slows only its own.
func (ss *shares) pollIntervals(sh *share) (brief, full time.Duration) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	crowd := time.Duration(min(sh.held*ss.holding, 2*ss.held))
	full = crowd * sleepPerPoll * (minPoll + sh.pollTime)
	if sh.limits.public {
		full = max(full, time.Duration(sh.held)*pacedSleep)
	}
	return minSleep + crowd*sleepPerHeld, full
}

func (ss *shares) heldCalls() int {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.held
}

var errStopping = rpc.Problemf(api.ReasonNoMajority, "this replica is stopping; go on at another")
