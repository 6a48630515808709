package client

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// leastWindowedRows is the size from which a batch waits for the window. Smaller ones cost a replica little to read.
	leastWindowedRows = 100
	// An attempt that fails after slowFailure is a sign of an outpost that has more than it can do. An election takes less.
	slowFailure = time.Second
)

// window limits the rows of the large batches that a client has under way, as TCP's limits bytes. There is no limit until
// an attempt fails slowly. Otherwise retries can use all the time of an outpost that is starved of CPU, and none is answered.
// journal/failures-at-peak.md has the measurements.
type window struct {
	mu sync.Mutex
	// One batch may always be under way, even if it has more rows than limit.
	used, limit int
	waiting     []*windowTurn
}

type windowTurn struct {
	rows     int
	deadline time.Time
	given    chan struct{}
}

func newWindow() *window { return &window{limit: math.MaxInt32} }

// enter waits for room, and reports false if ctx ended first. The call with the most time left goes first.
// In the order of arrival, a long queue would send each call just before its deadline, and none would be answered.
func (w *window) enter(ctx context.Context, rows int) bool {
	deadline, _ := ctx.Deadline()
	turn := &windowTurn{rows, deadline, make(chan struct{})}
	w.mu.Lock()
	place := sort.Search(len(w.waiting), func(i int) bool { return w.waiting[i].deadline.Before(deadline) })
	w.waiting = slices.Insert(w.waiting, place, turn)
	w.admit()
	w.mu.Unlock()
	select {
	case <-turn.given:
		return true
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := slices.Index(w.waiting, turn); i >= 0 {
		w.waiting = slices.Delete(w.waiting, i, i+1)
	} else {
		w.used -= rows
	}
	w.admit()
	return false
}

// leave ends an attempt. An answer adds its rows to the limit, which so doubles with each round trip. A slow failure takes them off.
func (w *window) leave(rows int, answered bool, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch slow := took >= slowFailure; {
	case answered && slow: // it may be near all that the outpost can do, or only far away
		w.limit = min(w.limit, math.MaxInt32-rows) + rows/8
	case answered:
		w.limit = min(w.limit, math.MaxInt32-rows) + rows
	case slow:
		w.limit = max(min(w.limit, w.used)-rows, 0)
	}
	w.used -= rows
	w.admit()
}

func (w *window) admit() {
	for len(w.waiting) > 0 && (w.used == 0 || w.used+w.waiting[0].rows <= w.limit) {
		w.used += w.waiting[0].rows
		close(w.waiting[0].given)
		w.waiting = w.waiting[1:]
	}
}
