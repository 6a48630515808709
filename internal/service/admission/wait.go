package admission

import (
	"cmp"
	"context"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// answerMargin is kept from a caller's deadline, so that the answer arrives before it.
	answerMargin = 50 * time.Millisecond
	// A read sleeps for at least minSleep, so that a busy account's news comes in pages.
	minSleep = 5 * time.Millisecond
	// One that any command wakes sleeps longer, the more there are. That keeps them all to 2,500 looks a second, and a holder's to a quarter of its allowance.
	vagueSleep, holdersVagueSleep = 400 * time.Microsecond, time.Duration(4 * callCost * float64(time.Second))
	// A look that takes over longLook is waiting for something, and leaves its turn to other tokens.
	longLook = 100 * time.Millisecond
)

// ErrStopping ends the reads that wait at a replica that stops.
var ErrStopping = rpc.Problemf(api.ReasonNoMajority, "this replica is stopping; go on at another")

// waiter is a read that may wait for news.
type waiter struct {
	*Caller
	lobby  *lobby
	limits *limits
	news   chan struct{}
	// alarm, if set, ends the next sleep even without news. While it is awake, place is its line's own or its party's spare.
	alarm time.Time
	place chan struct{}

	// The rest is written under the lobby's lock.
	party  *party
	line   *line
	places int
	bytes  int64
}

func (c *Caller) asWaiter() *waiter {
	if c.waiter == nil {
		c.waiter = &waiter{Caller: c, lobby: c.shares.room.lobby, limits: c.share.limits, news: make(chan struct{}, 1)}
	}
	return c.waiter
}

// mayWait finds the call a place in the lobby, which it keeps until it ends.
func (c *Caller) mayWait() *rpc.Problem {
	const usualBody = 256 // a stream asks before its body is read
	w := c.asWaiter()
	return w.lobby.takePlaces(w, c.headerBytes+int64(max(c.bodyBytes, usualBody)))
}

// AwaitNews calls look, and again whenever the topic has changed, until that is done or fails, or wait has passed, or the caller may have left.
// look may narrow the topic. clock is the time that tokens expire by.
func (c *Caller) AwaitNews(ctx context.Context, index *watch.Index, clock func() time.Time, wait time.Duration, topic *watch.Topic, look func() (done bool, err error)) error {
	w, until := c.asWaiter(), time.Now().Add(min(wait, api.MaxWait))
	// A stream has no last answer to make time for. It would send empty pages, without a pause, until its deadline.
	if deadline, ok := ctx.Deadline(); ok && c.class != Stream {
		until = earlier(until, deadline.Add(-answerMargin))
	}
	w.goToEndOfLine(ctx)
	changes := watch.Watch{Wake: w.wake}
	defer index.Remove(&changes)
	for slept := false; ; {
		watched := *topic
		select {
		case <-w.news:
		default:
		}
		index.Add(&changes, watched) // first, so that no change is missed
		done, err := w.look(ctx, slept, look)
		if done || err != nil || !time.Now().Before(until) || rpc.IsClosed(c.halfClosed) {
			return err
		}
		if slept = watched == *topic; !slept {
			continue
		}
		if problem := c.mayWait(); problem != nil {
			return problem
		}
		// Every look checks the token.
		expires := time.Now().Add(min(c.Expires.Sub(clock()), api.MaxWait))
		if w.sleep(ctx, until, earlier(expires, w.alarm), watched == watch.Anything); ctx.Err() != nil {
			return cmp.Or(c.whyEnded(), ctx.Err())
		}
	}
}

func (w *waiter) wake() {
	select {
	case w.news <- struct{}{}:
	default:
	}
}

// sleep keeps nothing of the token's share but its place in the lobby. Neither news nor the alarm ends it before its least time.
func (w *waiter) sleep(ctx context.Context, until, alarm time.Time, vague bool) {
	w.leaveLine()
	w.suspend()
	defer w.resume()
	least := minSleep
	if w.alarm = (time.Time{}); vague {
		// Every token gets an equal part of the looks, so one with thousands of such reads slows only its own.
		reads, parties := w.lobby.countVague(w.party, 1)
		defer w.lobby.countVague(w.party, -1)
		if least += time.Duration(reads*parties) * vagueSleep; w.limits.public {
			least = max(least, time.Duration(reads)*holdersVagueSleep)
		}
	}
	notBefore, timer := earlier(time.Now().Add(least), until), time.NewTimer(time.Until(earlier(until, alarm)))
	defer timer.Stop()
	sleep := func(news <-chan struct{}) {
		select {
		case <-news:
		case <-timer.C:
		case <-ctx.Done():
		case <-w.halfClosed:
		}
	}
	if sleep(w.news); time.Now().Before(notBefore) {
		timer.Reset(time.Until(notBefore))
		sleep(nil)
	}
	w.joinLine(ctx)
}

// look runs f, in its turn if the read has just been woken.
func (w *waiter) look(ctx context.Context, woken bool, f func() (bool, error)) (bool, error) {
	if !woken {
		return f()
	}
	if !acquire(ctx, w.party.looking) {
		return false, ctx.Err()
	}
	defer func() { <-w.party.looking }()
	if w.yield(ctx); !acquire(ctx, w.lobby.looking) {
		return false, ctx.Err()
	}
	leaveTurn := sync.OnceFunc(func() { <-w.lobby.looking })
	defer leaveTurn()
	defer time.AfterFunc(longLook, leaveTurn).Stop()
	return f()
}

// goToEndOfLine comes between a stream's pages. One that always has news would otherwise keep its place for ever.
func (w *waiter) goToEndOfLine(ctx context.Context) {
	if w.place != nil && (len(w.line.awake) == cap(w.line.awake) || len(w.party.spare) == cap(w.party.spare)) {
		w.leaveLine()
		w.suspend()
		defer w.resume()
		w.joinLine(ctx)
	}
}

// joinLine waits until the read may be awake, or ctx ends.
func (w *waiter) joinLine(ctx context.Context) {
	if !acquire(ctx, w.line.awake) {
		return
	}
	select {
	case w.line.own <- struct{}{}:
		w.place = w.line.own
	case w.party.spare <- struct{}{}:
		w.place = w.party.spare
	case <-ctx.Done():
		<-w.line.awake
	}
}

func (w *waiter) leaveLine() {
	if w.place != nil {
		<-w.place
		<-w.line.awake
	}
	w.place = nil
}

func (w *waiter) leave() {
	if w.leaveLine(); w.party != nil {
		w.lobby.leave(w)
	}
}

func earlier(a, b time.Time) time.Time {
	if !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// Waits reports whether the call is a stream, or has asked to wait for news.
func (c *Caller) Waits() bool { return c.waiter != nil }

// WakeBy ends the next sleep of a read that may wait, even if there is no news.
func (c *Caller) WakeBy(at time.Time) { c.waiter.alarm = at }
