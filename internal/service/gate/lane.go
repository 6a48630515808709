// Package gate shares out the memory that a replica has for its callers. A call takes a slot in a Lane, and a
// connection takes its place among the Connections. Both have a fixed size, which nothing can overdraw.
//
// The caller decides which lane a call belongs in, and releases each slot once the call's answer has gone.
package gate

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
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

// Lane is a fixed amount of memory for one kind of call. Calls that wait for room get it in their order, before any that come later.
type Lane struct {
	size, largest, places int64
	room                  *semaphore.Weighted
	used, inLine          atomic.Int64
	// Calls in line keep what they have, so together they must leave room for the first. Those that need
	// over an eighth of the lane count what they need as longParked, and the others what they have as shortParked.
	longParked, shortParked atomic.Int64
	// wanted is the largest slot that is waited for, or was refused, since Wanted was last called.
	wanted atomic.Int64

	mu sync.Mutex
	// aside is the room that no call may have, which grows as calls leave until it is toSetAside.
	aside, toSetAside int64
}

// NewLane makes a lane in which so many calls may wait, each for a slot of up to largest.
func NewLane(size, largest, places int64) *Lane {
	return &Lane{size: size, largest: largest, places: places, room: semaphore.NewWeighted(size)}
}

// Size is the lane's bound.
func (l *Lane) Size() int64 { return l.size }

// Used is how much of the lane is taken.
func (l *Lane) Used() int64 { return l.used.Load() }

// Parked is what the shorter calls in line are keeping.
func (l *Lane) Parked() int64 { return l.shortParked.Load() }

// Want notes that a call lacks a slot of so many bytes.
func (l *Lane) Want(bytes int64) {
	for was := l.wanted.Load(); was < bytes && !l.wanted.CompareAndSwap(was, bytes); {
		was = l.wanted.Load()
	}
}

// Wanted gives the most that Want was told since the last call of Wanted.
func (l *Lane) Wanted() int64 { return l.wanted.Swap(0) }

// Narrow holds the lane to so many bytes, as calls leave it. Its Size makes it whole again.
func (l *Lane) Narrow(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.toSetAside = max(l.size-bytes, 0)
	if more := min(l.toSetAside-l.aside, l.size-l.aside-l.Used()); more < 0 {
		l.aside += more
		l.room.Release(-more)
	} else if more > 0 && l.room.TryAcquire(more) {
		l.aside += more
	}
}

func (l *Lane) release(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	kept := min(bytes, l.toSetAside-l.aside)
	l.aside += kept
	l.room.Release(bytes - kept)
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
	if !l.room.TryAcquire(more) {
		return false
	}
	s.grow(l, more)
	return true
}

// Await is Take with a wait of up to limit. It fails at once if the line is too long.
func (s *Slot) Await(ctx context.Context, l *Lane, bytes int64, limit time.Duration) bool {
	bytes = SlotFor(bytes)
	had := s.heldIn(l)
	parked, parks, most := &l.shortParked, had, l.size-l.largest
	if bytes > l.size/8 && had > 0 {
		parked, parks, most = &l.longParked, bytes, l.largest
	}
	defer l.inLine.Add(-1)
	defer parked.Add(-parks)
	if inLine, all := l.inLine.Add(1), parked.Add(parks); inLine > l.places || all > most {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if l.room.Acquire(ctx, max(bytes-had, 0)) != nil {
		return false
	}
	s.grow(l, max(bytes-had, 0))
	return true
}

func (s *Slot) grow(l *Lane, more int64) {
	if s.lane != l {
		s.Release()
	}
	s.lane, s.bytes = l, s.bytes+more
	l.used.Add(more)
}

// ShrinkTo gives back what the slot has beyond so many bytes.
func (s *Slot) ShrinkTo(bytes int64) {
	if spare := s.bytes - bytes; spare > 0 {
		s.lane.used.Add(-spare)
		s.lane.release(spare)
		s.bytes = bytes
	}
}

// Release empties the slot.
func (s *Slot) Release() {
	s.ShrinkTo(0)
	s.lane = nil
}
