package admission

import (
	"context"

	"meridian.example/meridian/internal/ledger"
)

// A token that sends as fast as it is answered (a heavy token) keeps the cores and the log busy, so
// every step of another token's call waits behind its work. While a light token is calling, a heavy
// token's work is therefore spread evenly over time. Heavy tokens don't slow each other.
//
// The costs are in seconds. They trade a heavy token's speed for the others' latency, as journal/shares.md measures.
const (
	turnCallCost     = 160e-6
	turnRowCost      = 10e-6
	turnTextByteCost = 100e-9
	// turnSlack is the work that may go at once, since timers are no finer.
	turnSlack = 1e-3
	// A token is heavy once its demand exceeds the fraction heavyPart of the rate that the costs allow, by heavyBurst seconds of work.
	// The fraction is well under one, so that a token that is being held back still counts as heavy.
	heavyPart  = 0.25
	heavyBurst = 0.03
	// heavySeconds is how long a token stays heavy.
	heavySeconds = 1.0
	// yieldSeconds is how long heavy tokens yield after a light one's call. It is short, so that a stray call costs them little.
	yieldSeconds = 0.25
)

// yields reports whether a token's work is being spread out. The caller holds the lock.
func (ss *Shares) yields(sh *share, now float64) bool {
	return now < sh.heavyUntil && ss.light.within(yieldSeconds, sh.id, now)
}

// mustYield counts work towards the token's demand, and reports whether the work must wait in its queue.
func (c *Caller) mustYield(cost float64) bool {
	const most = heavyBurst / heavyPart
	ss, sh, now := c.shares, c.share, uptime()
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if sh.demand.charge(now, cost/heavyPart); sh.demand.owed(now) > most {
		sh.demand.paidAt, sh.heavyUntil = now+most, now+heavySeconds
	}
	if c.yielding = ss.yields(sh, now); c.yielding {
		ss.yieldingUntil = now + yieldSeconds
	}
	c.favoured = now >= sh.heavyUntil && now < ss.yieldingUntil
	return c.yielding
}

// yield holds a call back for its own turn, if its token must yield.
func (c *Caller) yield(ctx context.Context) {
	if !c.privileged() && c.mustYield(turnCallCost) {
		c.queue(ctx, turnCallCost)
	}
}

// queue holds work until its token's earlier work has had its time.
// That is a few seconds at most, since the token's memory bounds the work that can be waiting.
func (c *Caller) queue(ctx context.Context, cost float64) {
	sh := c.share
	// Only the first in the queue watches the time. If each had a timer, all that fell due during a stall would go together.
	if !acquire(ctx, sh.firstInQueue) {
		return
	}
	defer func() { <-sh.firstInQueue }()
	if c.ended.Load() == nil {
		c.pause(ctx, seconds(sh.turns.owed(uptime())-turnSlack))
		sh.turns.charge(uptime(), cost)
	}
}

// turnCost is the cost of submitting requests.
func turnCost(requests []ledger.Request) float64 {
	text := 0
	for i := range requests {
		text += textBytes(&requests[i])
	}
	return float64(len(requests))*turnRowCost + float64(text)*turnTextByteCost
}
