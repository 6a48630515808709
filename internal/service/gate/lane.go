// Package gate shares out the memory that a replica has for its callers. A call takes a slot in a Lane, and a
// connection takes its place among the Connections. Each has a share of the replica's budget, which nothing can overdraw.
//
// The caller decides which lane a call belongs in, and releases each slot once the call's answer has gone.
package gate

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/memory"
)

// The sizes of slots. Anything larger takes a number of Large ones.
const (
	// Small holds a call's goroutine and buffers, with a short request and answer.
	Small = 24 << 10
	// Medium holds the longest single payment.
	Medium = 2 * Small
	// Large is the step by which a long request or a page grows.
	Large = 128 << 10
)

// SlotFor is the size of the slot that holds so many bytes.
func SlotFor(bytes int64) int64 {
	switch {
	case bytes <= Small:
		return Small
	case bytes <= Medium:
		return Medium
	}
	return (bytes + Large - 1) / Large * Large
}

// linePoll is how soon the first in line finds room that another part of the replica has freed.
const linePoll = 5 * time.Millisecond

// Lane is the memory for one kind of call. Calls that wait for room get it in their order, before any that come later.
type Lane struct {
	*memory.Share
	places int64
	// line has a channel for each call that waits, which is closed once the call is the first. freed wakes that one.
	mu    sync.Mutex
	line  list.List
	freed chan struct{}
	// Calls in line keep what they have. Those that need over an eighth of the lane count what they need as long, and the others what they have as short.
	inLine, long, short atomic.Int64
	// wanted is the largest slot that a call has lately lacked.
	wanted atomic.Int64
}

// NewLane makes a lane in which so many calls may wait.
func NewLane(share *memory.Share, places int64) *Lane {
	return &Lane{Share: share, places: places, freed: make(chan struct{}, 1)}
}

// Below reports whether less than a fraction of the lane is taken. A call that must leave room for others asks this first.
func (l *Lane) Below(fraction float64) bool { return float64(l.Held()) < fraction*float64(l.Limit()) }

// Want notes that a call lacks a slot of so many bytes.
func (l *Lane) Want(bytes int64) {
	for was := l.wanted.Load(); was < bytes && !l.wanted.CompareAndSwap(was, bytes); {
		was = l.wanted.Load()
	}
}

// Wanted gives the most that Want was told since Wanted last found the line empty.
func (l *Lane) Wanted() int64 {
	if l.inLine.Load() > 0 {
		return l.wanted.Load()
	}
	return l.wanted.Swap(0)
}

// join takes a place at the end of the line, which a call keeps however often it wakes.
func (l *Lane) join() (first chan struct{}, leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first = make(chan struct{})
	place := l.line.PushBack(first)
	if l.line.Len() == 1 {
		close(first)
	}
	return first, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if place.Prev() == nil && place.Next() != nil {
			close(place.Next().Value.(chan struct{}))
		}
		l.line.Remove(place)
	}
}

// Slot is one call's part of a lane. The zero value is empty. One goroutine may use it at a time.
type Slot struct {
	lane  *Lane
	bytes int64
}

// In reports whether the slot is in a lane.
func (s *Slot) In(l *Lane) bool { return s.lane == l }

// Bytes is the slot's size.
func (s *Slot) Bytes() int64 { return s.bytes }

// heldIn is what the slot has of a lane.
func (s *Slot) heldIn(l *Lane) int64 {
	if s.lane == l {
		return s.bytes
	}
	return 0
}

// Take moves the slot to a lane, with room for so many bytes, if that needs no wait. If it fails, the slot is as it was.
func (s *Slot) Take(l *Lane, bytes int64) bool {
	more := SlotFor(bytes) - s.heldIn(l)
	if more <= 0 {
		return true
	}
	if l.inLine.Load() > 0 || !l.Take(more) {
		return false
	}
	s.grow(l, more)
	return true
}

// Await is Take with a wait, until ctx ends. It fails sooner if the line is too long, or if the calls in it
// could only block each other. A long call has more to lose, so short ones then make way for it.
func (s *Slot) Await(ctx context.Context, l *Lane, bytes int64) bool {
	if s.Take(l, bytes) {
		return true
	}
	had := s.heldIn(l)
	more := SlotFor(bytes) - had
	fits := func() bool { return l.short.Load()+l.long.Load()+more <= l.Limit() }
	count, counted := &l.short, had
	if had > 0 && had+more > l.Limit()/8 {
		count, counted, fits = &l.long, had+more, func() bool { return l.long.Load() <= l.Limit() }
	}
	count.Add(counted)
	defer count.Add(-counted)
	defer l.inLine.Add(-1)
	if l.inLine.Add(1) > l.places {
		return false
	}
	var poll <-chan time.Time
	if had > 0 { // thousands may wait that keep nothing
		poll = time.Tick(linePoll)
	}
	first, leave := l.join()
	defer leave()
	for freed := (chan struct{})(nil); fits() && ctx.Err() == nil; {
		select {
		case <-first:
			first, freed, poll = nil, l.freed, time.Tick(linePoll)
		case <-freed:
		case <-poll:
		case <-ctx.Done():
		}
		if first == nil && l.Take(more) {
			s.grow(l, more)
			return true
		}
	}
	return false
}

func (s *Slot) grow(l *Lane, more int64) {
	if s.lane != l {
		s.Release()
	}
	s.lane, s.bytes = l, s.bytes+more
}

// ShrinkTo gives back what the slot has beyond so many bytes.
func (s *Slot) ShrinkTo(bytes int64) {
	if spare := s.bytes - bytes; spare > 0 {
		s.lane.Add(-spare)
		s.bytes = bytes
		select {
		case s.lane.freed <- struct{}{}:
		default:
		}
	}
}

// Release empties the slot.
func (s *Slot) Release() {
	s.ShrinkTo(0)
	s.lane = nil
}
