package admission

import (
	"cmp"
	"context"
	"math"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/rpc"
)

// How staff are paced. journal/shares.md has the measurements.
const (
	// staffSpeed lets one wasted body of the largest size pass without holding up the token's other calls.
	staffSpeed = 4
	// These are the most bytes of a body that one row of a batch, and one digest of a search, can need.
	rowTextBytes    = api.MaxBatchBytes / api.MaxBatch
	digestTextBytes = len("4294967295, ")
	// inflateStep is how much gzip is undone between two checks of the token's allowance.
	inflateStep = 64 << 10
	// A scan is free up to this time and this many rows.
	shortScan = time.Millisecond
	shortPage = 100
	// staffPageRowCost is discounted less than other staff work, since a row takes far longer to encode than to scan.
	staffPageRowCost = pageRowCost / 2
	// sweptRowsPerRow of a read about all of a token's accounts cost as much as one of those, since that one read stands for thousands.
	sweptRowsPerRow = 25
	// staffReplayCost lets about 100,000 payments that were in doubt after a failover be sent again without a wait.
	staffReplayCost = batchRowCost / 2
	// contentionSeconds is how long after another token's call long scans and replays are paced.
	contentionSeconds = 1.0
)

// waste is what a call did that was of no use to anyone.
type waste struct {
	// bodyBytes counts the bytes read and inflated. neededBytes is the most that the request found in them could need.
	bodyBytes, neededBytes    int
	invalidRows, replayedRows int
	malformed                 bool
	// prepaidBytes of the body have been charged for already, and inflatedBytes are yet to be.
	prepaidBytes, inflatedBytes int
}

// cost is negative for a useful call, which earns a credit of what its body would have cost.
// The credit keeps a gateway at full speed from being slowed by the bodies that overload cuts short.
func (w waste) cost() float64 {
	if w.malformed {
		return callCost + float64(w.bodyBytes)*bodyByteCost
	}
	return float64(w.bodyBytes-min(w.neededBytes, 2*w.bodyBytes))*bodyByteCost + float64(w.invalidRows)*batchRowCost
}

// recentCallers tells whether a token has the replica to itself.
type recentCallers struct {
	latest token.ID
	// latestAt is the time of that token's last call, and otherAt of any other's.
	latestAt, otherAt float64
}

func (r *recentCallers) record(id token.ID, now float64) {
	if id == 0 {
		return
	}
	if id != r.latest {
		r.latest, r.otherAt = id, r.latestAt
	}
	r.latestAt = now
}

// within reports whether a token other than id has called in the last span of seconds.
func (r *recentCallers) within(span float64, id token.ID, now float64) bool {
	at := r.latestAt
	if id == r.latest {
		at = r.otherAt
	}
	return at != 0 && now-at < span
}

// scanMeter is the meter that the token's scans are charged to, and wait for.
func (sh *share) scanMeter() *meter {
	if sh.limits.public {
		return &sh.work
	}
	return &sh.scanning
}

func (ss *Shares) owes(m *meter) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return m.owed(uptime()) > 0
}

// turn says how long a piece of work must wait for one of a token's meters. Unless that is above limit, it charges the cost.
func (ss *Shares) turn(sh *share, m *meter, cost float64, limit time.Duration) time.Duration {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	now := uptime()
	wait := seconds(m.owed(now) - allowanceBurst)
	if wait <= limit {
		m.charge(now, cost/sh.speed)
	}
	return wait
}

// awaitAdmission holds a new call until its token's earlier work is paid off, and fails if that would take too long.
// This is the only place where pacing turns a call away, and it takes no account of the call's own size.
func (c *Caller) awaitAdmission(ctx context.Context) *rpc.Problem {
	sh := c.share
	if !sh.limits.public && (!c.indebted || c.privileged()) {
		return nil
	}
	limit := c.mayHold(maxHold)
	wait := c.shares.turn(sh, &sh.work, callCost, limit)
	if wait > 0 && wait <= limit {
		c.pause(ctx, wait)
		// The calls ahead of this one may have cost much more than was known.
		wait, limit = c.shares.turn(sh, &sh.work, 0, 0), 2*limit
	}
	if wait > limit {
		return rateLimited(wait, "this token has had its share of this replica's time")
	}
	return c.ended.Load()
}

// awaitTurn charges for more work of a call that has been let in, and holds it until earlier work is paid off.
// Turning it away would charge for its body again with each retry, which could keep it out for ever.
func (c *Caller) awaitTurn(ctx context.Context, m *meter, cost float64) error {
	c.pause(ctx, c.shares.turn(c.share, m, cost, math.MaxInt64))
	return cmp.Or(c.whyEnded(), ctx.Err())
}

// paceInflating charges staff for gzip as it is undone, and a useful call gets that back at its end.
// Hundreds of small bodies may be let in together, and would otherwise take every core before the first was charged.
func (c *Caller) paceInflating(ctx context.Context, bytes int) error {
	w, sh := &c.waste, c.share
	if w.inflatedBytes += bytes; sh.limits.public || w.inflatedBytes < inflateStep {
		return nil
	}
	cost := float64(w.inflatedBytes) * bodyByteCost
	w.prepaidBytes, w.inflatedBytes = w.prepaidBytes+w.inflatedBytes, 0
	return c.awaitTurn(ctx, &sh.work, cost)
}

// chargeScan charges for a scan that has run. Staff pay only for a long one, and only while others are calling.
func (c *Caller) chargeScan(took time.Duration, rows int) {
	ss, sh, now := c.shares, c.share, uptime()
	ss.mu.Lock()
	defer ss.mu.Unlock()
	switch {
	case sh.limits.public:
		c.cost += scanCostFactor*took.Seconds() + float64(rows)*pageRowCost
		c.spend(now)
	case ss.recent.within(contentionSeconds, sh.id, now):
		if c.sweeps {
			rows /= sweptRowsPerRow
		}
		took, rows = max(took-shortScan, 0), max(rows-shortPage, 0)
		sh.scanning.charge(now, scanCostFactor*took.Seconds()/sh.speed+float64(rows)*staffPageRowCost)
	}
}

// spend charges the token for the call's work so far. The caller holds the lock.
func (c *Caller) spend(now float64) {
	cost := c.cost
	if !c.share.limits.public {
		cost = c.waste.cost() - float64(c.waste.prepaidBytes)*bodyByteCost
		if c.shares.recent.within(contentionSeconds, c.share.id, now) {
			cost += float64(c.waste.replayedRows) * staffReplayCost
		}
	}
	c.share.work.charge(now, cost/c.share.speed)
	c.cost, c.waste = 0, waste{}
}

// ChargeDigests corrects the charge for a search's body. Packed digests are next to free to decode, and the scan is charged for filtering by them.
func (c *Caller) ChargeDigests(digests int) {
	c.cost -= float64(min(4*digests, c.waste.bodyBytes)) * (bodyByteCost - discardedByteCost)
	c.waste.neededBytes += digestTextBytes * digests
}

// ChargeAsMalformed counts all of the call's work as waste.
func (c *Caller) ChargeAsMalformed() { c.waste.malformed = true }

// ChargeAsSweep says that the call reads all of the token's accounts, which makes its rows cheaper.
func (c *Caller) ChargeAsSweep() { c.sweeps = true }

// AwaitRead comes before each of the call's reads of the ledger. Admission has charged a holder for the first.
func (c *Caller) AwaitRead(ctx context.Context) error {
	if c.reads++; c.reads > 1 && c.share.limits.public {
		return c.awaitTurn(ctx, &c.share.work, callCost)
	}
	return nil
}
