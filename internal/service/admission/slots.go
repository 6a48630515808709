package admission

import (
	"context"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// busyRetry is the time to retry for a call that finds no room.
	busyRetry = 250 * time.Millisecond
	// maxLineWait is how long a long call waits for room in all. The Go client leaves an attempt that is silent for 5 s.
	maxLineWait = 3 * time.Second
	// impatientFor is how long a token's short calls don't wait for room, after one has waited in vain.
	impatientFor = 5 * time.Second
	// lightPage is the largest page that may have a place in the lane for light readers.
	lightPage = 2 * gate.Large
)

var (
	// ErrOverloaded is for a call that the replica has no room for.
	ErrOverloaded = &rpc.Problem{Reason: api.ReasonOverloaded, Message: "this replica has too much to do; try again shortly, with the same key"}
	// errStaffBusy reads the same to the caller, but is the token's own doing.
	errStaffBusy = new(*ErrOverloaded)
	errBusy      = rateLimited(busyRetry, "this token has as many calls in progress as its share allows")
)

// charge is one call's part of what its token has in progress.
type charge struct {
	used  *atomic.Int64
	bytes int64
}

// raise brings the charge up to bytes, if the token's other calls are below limit. It may overdraw that by three eighths, or
// by any amount if those have little, so that the largest legal call fits.
// A call that doesn't fit gives up its charge in the same step, so of several that grow at once, one always finishes.
func (c *charge) raise(bytes, limit int64) bool {
	for bytes > c.bytes {
		used, next := c.used.Load(), bytes
		if others := used - c.bytes; others >= limit || others > limit/4 && others+bytes > limit/8*11 {
			next = 0
		}
		if c.used.CompareAndSwap(used, used-c.bytes+next) {
			c.bytes = next
			return next != 0
		}
	}
	return true
}

func (c *charge) release() {
	c.used.Add(-c.bytes)
	c.bytes = 0
}

// overShare is the problem of a token that is at its cap. For the roles whose cap is most of a lane, that is overload.
func (l *limits) overShare() *rpc.Problem {
	if l.public {
		return errBusy
	}
	return errStaffBusy
}

// take finds room for a request that will need declared bytes, and needs arrived bytes so far.
// The token is charged for the first, and a lane only for the second, so that a slow upload keeps nothing that it doesn't use.
func (c *Caller) take(ctx context.Context, declared, arrived int64) *rpc.Problem {
	bytes, sh := callBytes+c.headerBytes+arrived, c.share
	charged := gate.SlotFor(max(bytes, callBytes+declared))
	if max(charged, c.own.bytes) > gate.Medium {
		if !c.own.raise(charged, sh.limits.inProgress[c.class.kind()]) {
			return sh.limits.overShare()
		}
		return c.await(ctx, &c.slot, c.shares.room.general, bytes, max(c.own.bytes, c.largest))
	}
	problem := c.takeShort(charged)
	if problem == nil || sh.limits.public || problem == errStaffBusy && c.hasLongCalls() {
		return problem
	}
	// A gateway's burst is over in moments, and an HTTP/2 connection is not read while a few of its calls wait here. If no
	// room comes, the calls that have it may need that connection to be read. So for a while the rest are refused at once.
	defer sh.inLine.Add(-1)
	if sh.inLine.Add(1) > sh.limits.inLine || seconds(uptime()) < time.Duration(sh.impatientUntil.Load()) {
		return problem
	}
	for end := time.Now().Add(c.mayHold(maxHold)); problem != nil && time.Now().Before(end) && rpc.Pause(ctx, time.Millisecond); {
		problem = c.takeShort(charged)
	}
	if problem != nil {
		sh.impatientUntil.Store(int64(seconds(uptime()) + impatientFor))
	}
	return problem
}

// hasLongCalls reports whether the token has more in progress than short calls could explain. Its room will then not be free in a moment.
func (c *Caller) hasLongCalls() bool {
	c.shares.mu.Lock()
	defer c.shares.mu.Unlock()
	return c.own.used.Load() > int64(len(c.share.calls))*gate.Medium
}

func (c *Caller) takeShort(bytes int64) *rpc.Problem {
	kind, limits, room := c.class.kind(), c.share.limits, c.shares.room
	if !c.own.raise(bytes, limits.inProgress[kind]) {
		return limits.overShare()
	}
	if bytes <= c.slot.Bytes() {
		return nil
	}
	light := c.own.used.Load() <= limits.light
	reserve := room.reads
	if kind == kindWrites {
		reserve = room.payments
	}
	// Any token's Locate leaves room for an operator's commands, and those for Freeze and RevokeToken.
	if c.class == Urgent && (room.commands.Below(0.25) || c.privileged() && (c.stops || room.commands.Below(0.5))) {
		reserve = room.commands
	}
	// A short call is never made to give way, so holders, who are many, leave half of the general lane.
	welcome := !limits.public || room.general.Below(0.5)
	if light && c.slot.Take(reserve, bytes) || welcome && c.slot.Take(room.general, bytes) {
		return nil
	}
	room.general.Want(bytes)
	return ErrOverloaded
}

// takePage finds room for a page until it has been sent, which a slow reader can make long.
// Taking nothing first finds out whether the page is worth reading.
func (c *Caller) takePage(ctx context.Context, bytes int64) *rpc.Problem {
	limits, room := c.share.limits, c.shares.room
	switch {
	case !c.ownPage.raise(max(bytes, 1), limits.inProgress[kindPages]):
		return limits.overShare()
	case bytes == 0, c.ownPage.used.Load() <= lightPage && room.reads.Below(0.5) && c.page.Take(room.reads, bytes):
		return nil
	}
	return c.await(ctx, &c.page, room.pages, min(bytes, largestPage), 0)
}

// await takes a slot of so many bytes, for a call that may come to need most. If it must wait, it asks for twice as many, so that it waits only a few times.
func (c *Caller) await(ctx context.Context, slot *gate.Slot, lane *gate.Lane, bytes, most int64) *rpc.Problem {
	defer c.noteSlots()
	if bytes > max(slot.Bytes(), gate.Medium) {
		memory.AwaitCollector()
	}
	if slot.Take(lane, bytes) {
		return nil
	}
	ample := max(bytes, min(2*bytes, most, largestCall))
	atOnce := gate.SlotFor(max(bytes, min(ample, lane.Limit()-gate.Large)))
	if !c.slow() { // two slow calls would displace each other for ever
		lane.Want(atOnce)
	}
	defer c.share.inLine.Add(-1)
	if c.share.inLine.Add(1) > c.share.limits.inLine {
		return ErrOverloaded
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, c.mayHold(maxLineWait-c.inLineFor))
	defer cancel()
	granted := slot.Await(ctx, lane, atOnce) || atOnce > lane.Limit() && slot.Await(ctx, lane, bytes) // the lane may have shrunk meanwhile
	if c.inLineFor += time.Since(start); !granted {
		return ErrOverloaded
	}
	return nil
}

// UnsentPages counts the bytes of the pages that the token's calls have yet to send.
func (c *Caller) UnsentPages() *atomic.Int64 { return c.ownPage.used }

// ReleasePage follows the sending of a page.
func (c *Caller) ReleasePage() {
	c.ownPage.release()
	c.page.Release()
	c.call.ForgetWaits() // a stream is slow or not by each page
	c.noteSlots()
}

// Shrink gives back all that a call needs no longer once its answer is short, or nearly all written.
func (c *Caller) Shrink() {
	c.slot.ShrinkTo(gate.SlotFor(callBytes + c.headerBytes))
	if c.own.bytes > c.slot.Bytes() {
		c.own.used.Add(c.slot.Bytes() - c.own.bytes)
		c.own.bytes = c.slot.Bytes()
	}
	c.ReleasePage()
}

func acquire(ctx context.Context, slots chan<- struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
