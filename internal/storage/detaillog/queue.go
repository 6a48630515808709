package detaillog

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

// changeRecords is the most that is coded under one hold of the book's lock, which the apply loop may wait for. That takes
// 0.05 ms with banks' references, and 0.7 ms with the longest texts (journal/details.md).
const changeRecords = 128

// change is something that the book has yet to get.
type change struct {
	apply   func(*book)
	records int
	// own has its records if they are of the outpost's own stream.
	own []sourced
}

// queue has the changes in order. It is safe for concurrent use.
type queue struct {
	// records counts those of all the changes that it has ever had.
	records atomic.Int64

	mu      sync.Mutex
	changes []change
	popped  int64
}

func (q *queue) push(c change) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.changes = append(q.changes, c)
	q.records.Add(int64(c.records))
}

// end counts all the changes that it has ever had.
func (q *queue) end() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.popped + int64(len(q.changes))
}

// pop takes the first change, unless all before an end are gone.
func (q *queue) pop(end int64) (c change, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.popped >= end {
		return c, false
	}
	c, q.changes[0] = q.changes[0], change{}
	q.changes, q.popped = q.changes[1:], q.popped+1
	return c, true
}

// findOwn looks for a record of the outpost's own stream.
func (q *queue) findOwn(source Source, key uint64) (Record, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for i := range q.changes {
		if own := q.changes[i].own; len(own) > 0 && own[len(own)-1].Key >= key {
			at, found := slices.BinarySearchFunc(own, key, func(r sourced, key uint64) int { return cmp.Compare(r.Key, key) })
			return own[at].Record, found && own[at].source == source
		}
	}
	return Record{}, false
}
