package front

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	// resetAfter is how long a caller has to read an early answer. curl drops an answer that it reads together with its stream's reset.
	resetAfter = 250 * time.Millisecond
	// mostUnfinished fit in what a quiet connection counts as. Any more are reset at once.
	mostUnfinished = 4
)

// unfinished is a connection's streams that were answered before their requests had ended. Each is reset, unless its caller ends it first.
type unfinished struct {
	mu  sync.Mutex
	all []awaitedEnd
}

type awaitedEnd struct {
	id    uint32
	reset *time.Timer
}

// resetSoon asks the caller to stop sending a request that has its answer.
func (h *http2Conn) resetSoon(id uint32) {
	h.ignore(id)
	u := &h.unfinished
	reset := func() { _ = h.out.reset(id, http2.ErrCodeNo) } // a failure cuts the connection
	u.mu.Lock()
	room := len(u.all) < mostUnfinished
	if room {
		u.all = append(u.all, awaitedEnd{id, time.AfterFunc(resetAfter, func() {
			reset() // it keeps its place while it writes, so a caller that doesn't read holds up only a few
			u.remove(id, func(*time.Timer) bool { return true })
		})})
	}
	if u.mu.Unlock(); !room {
		reset()
	}
}

// ended follows the caller's own end of a stream.
func (u *unfinished) ended(id uint32) { u.remove(id, (*time.Timer).Stop) }

func (u *unfinished) remove(id uint32, may func(*time.Timer) bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.all = slices.DeleteFunc(u.all, func(e awaitedEnd) bool { return e.id == id && may(e.reset) })
}
