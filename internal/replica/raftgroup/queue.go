package raftgroup

import "sync"

// maxQueuedRequests bounds the requests of one kind that wait for the Raft loop.
const maxQueuedRequests = 1 << 16

// requestQueue gathers requests from any goroutine, for the Raft loop to take as a batch.
type requestQueue[T any] struct {
	mu     sync.Mutex
	items  []T
	closed bool
}

// add queues an item. If it is the first, the caller must arrange for a take.
func (q *requestQueue[T]) add(item T) (first bool, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.closed:
		return false, ErrNoMajority
	case len(q.items) >= maxQueuedRequests:
		return false, ErrOverloaded
	}
	q.items = append(q.items, item)
	return len(q.items) == 1, nil
}

func (q *requestQueue[T]) take() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = nil
	return items
}

// close refuses later items, and takes those that are queued.
func (q *requestQueue[T]) close() []T {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	return q.take()
}
