package admission

import (
	"time"

	"meridian.example/meridian/internal/service/gate"
)

// A long call keeps its slot for as long as its caller takes to send the request and read the answer. That harms nobody
// while there is room. Once others lack room in a lane, slow calls may keep only half of its size, or less if a call needs more.

// slowAfter is how long a call may wait for its caller in all before it is slow.
const slowAfter = 2 * time.Second

var errGaveWay = rateLimited(busyRetry, "the call was slow to send its request or to read its response, and others needed its memory")

func (c *Caller) slow() bool {
	waited, _ := c.call.Waited()
	return waited > slowAfter
}

// noteSlots tells the sweep how much the call has of the lanes in which slow calls give way.
func (c *Caller) noteSlots() {
	var bytes int64
	if c.own.bytes > gate.Medium && c.slot.In(c.shares.room.general) {
		bytes = c.slot.Bytes()
	}
	if c.page.In(c.shares.room.pages) {
		bytes += c.page.Bytes()
	}
	c.long.Store(bytes)
}

// giveWay ends the largest slow call, if they keep too much while a call or the budget lacks room.
func (ss *Shares) giveWay() {
	for _, lane := range []*gate.Lane{ss.room.general, ss.room.pages} {
		if wanted, size := lane.Wanted(), lane.Limit(); wanted > 0 || lane.Over() && ss.room.budget.SpareForCallers() < 0 {
			ss.endSlowCall(max(size-max(wanted, size/2), 0))
		}
	}
}

func (ss *Shares) endSlowCall(mayKeep int64) {
	var largest *Caller
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, sh := range ss.byToken {
		for c := range sh.calls {
			// A call that is not waiting for its caller now is being settled.
			if _, waiting := c.call.Waited(); waiting && c.slow() && c.ended.Load() == nil {
				if mayKeep -= c.long.Load(); largest == nil || c.long.Load() > largest.long.Load() {
					largest = c
				}
			}
		}
	}
	if mayKeep < 0 && largest.end(errGaveWay) {
		largest.share.trouble.stalled++
	}
}
