package service

import (
	"time"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/service/gate"
)

// A long call keeps its slot for as long as its caller takes to send the request and read the answer. That harms nobody
// while its lane has room. Once others lack room, slow calls may keep only half of the lane, or less if a call needs more.

// slowAfter is how long a call may wait for its caller in all before it is slow.
const slowAfter = 2 * time.Second

var errGaveWay = rateLimited(busyRetry, "the call was slow to send its request or to read its response, and others needed its memory")

// contended gives the lanes in which slow calls give way: those of a caller's slot, and of its page.
func (r *room) contended() [2]*gate.Lane { return [...]*gate.Lane{r.general, r.pages} }

// wish is a slot that a call is waiting for.
type wish struct {
	lane  *gate.Lane
	bytes int64
}

func (c *caller) slow() bool {
	waited, _ := c.call.Waited()
	return waited > slowAfter
}

// noteSlots tells the sweep what the call has of the contended lanes.
func (c *caller) noteSlots() {
	var request, page int64
	if c.own.bytes > gate.Medium && c.slot.In(c.shares.room.general) {
		request = c.slot.Bytes()
	}
	if c.page.In(c.shares.room.pages) {
		page = c.page.Bytes()
	}
	c.long[0].Store(request)
	c.long[1].Store(page)
}

// tight reports whether memory is short, or a great many holders are connected. The large lanes are then cut beforehand, since they fill faster than the heap is measured.
func (r *room) tight() bool {
	_, places := r.lobby.use()
	return r.lobby.short.Now() || int64(places)*placeBytes+r.connections.Used() > r.manyWaiting
}

// tendLanes makes slow calls give way. While the process is over its budget, it also cuts
// the large lanes as the replica's other queues are cut, though never below what one call needs.
func (ss *shares) tendLanes() {
	tight := memory.Short(ss.room.tight)
	for i, lane := range ss.room.contended() {
		size := int64(tight.Cut(int(lane.Size())))
		lane.Narrow(max(size, ss.giveWay(i, size)+lane.Parked()))
	}
}

// giveWay ends the largest slow call in a contended lane of some size, if they keep too much. It gives the largest slot that a call lacks.
func (ss *shares) giveWay(i int, size int64) (lacked int64) {
	lane := ss.room.contended()[i]
	// A slow call makes none give way, or two such would displace each other for ever.
	wanted, held := lane.Wanted(), int64(0)
	var largest *caller
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, sh := range ss.byToken {
		for c := range sh.calls {
			if w := c.awaited.Load(); w != nil && w.lane == lane {
				if lacked = max(lacked, w.bytes); !c.slow() {
					wanted = max(wanted, w.bytes)
				}
			} else if bytes := c.long[i].Load(); bytes > 0 && c.ended.Load() == nil && c.awaitsCaller() && c.slow() {
				if held += bytes; largest == nil || bytes > largest.long[i].Load() {
					largest = c
				}
			}
		}
	}
	if wanted > 0 && held > max(size-max(wanted, size/2), 0) && largest.end(errGaveWay) {
		largest.share.trouble.stalled++
	}
	return max(lacked, wanted)
}

// awaitsCaller reports whether the call is waiting for its caller now, and so is not being settled.
func (c *caller) awaitsCaller() bool {
	_, now := c.call.Waited()
	return now
}
