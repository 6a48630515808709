// Package memory divides one budget among the parts of a replica.
//
// Each [Part] has a least amount, with which it still does its job, and those amounts add up to less than the budget. A part
// may always have its least. Whatever is not in use is lent, up to each part's most, and by [Rank]. When a part takes up a least
// that was lent, the borrowers find their limits lowered, and give the loan back.
//
// A part asks its [Share] before it allocates. If it is refused it must wait, evict, or drop what can be sent again.
// No answer of the ledger may depend on a share, since each replica has its own.
package memory

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
)

// Budget is the memory of one replica. A nil one gives every share its most, so a simulation depends on no other part's use.
type Budget struct {
	surplus, forCallers int64
	// ofCallers is the callers' part of used.
	size, used, ofCallers atomic.Int64
	byPart                map[*Part]*atomic.Int64
}

// New makes the budget of a replica whose memory setting is so many bytes above the least.
func New(surplus int64) *Budget {
	b := &Budget{surplus: surplus, byPart: map[*Part]*atomic.Int64{}}
	for _, p := range Parts {
		b.byPart[p] = new(atomic.Int64)
	}
	b.Resize(ForParts + surplus)
	return b
}

// Default makes the budget of a replica that has no memory setting, and so has ForCallers beyond the least.
func Default() *Budget {
	b := New(0)
	b.forCallers = ForCallers
	return b
}

// CallersExcess is what callers hold beyond their parts' least amounts.
func (b *Budget) CallersExcess() int64 { return max(b.ofCallers.Load()-callersLeast, 0) }

// Resize changes what all parts may hold together, apart from ForCallers.
func (b *Budget) Resize(bytes int64) { b.size.Store(bytes) }

// Used is what all parts hold.
func (b *Budget) Used() int64 { return b.used.Load() }

// HeldBy is what all shares of a part hold.
func (b *Budget) HeldBy(p *Part) int64 { return b.byPart[p].Load() }

// Spare is what no part holds, and any may borrow. It is negative while loans have yet to come back.
func (b *Budget) Spare() int64 {
	if b == nil {
		return math.MaxInt64
	}
	return b.size.Load() - b.used.Load() + min(b.CallersExcess(), b.forCallers)
}

// SpareForCallers is Spare with what is left of ForCallers.
func (b *Budget) SpareForCallers() int64 {
	if b == nil {
		return math.MaxInt64
	}
	return b.size.Load() + b.forCallers - b.used.Load()
}

// Share is what one queue, cache or table holds. Its methods are safe for concurrent use.
type Share struct {
	budget       *Budget
	part         *Part
	most         int64
	held, ofPart *atomic.Int64
	// mu keeps held and the budget in step, so that the share's own changes never seem to move its limit.
	mu sync.Mutex
}

// Share opens an empty share. It needs no closing: what it holds goes back once it is collected with its owner.
func (b *Budget) Share(p *Part) *Share {
	s := &Share{budget: b, part: p, most: max(p.Most, p.Least), held: new(atomic.Int64)}
	above, forCallers := int64(0), int64(ForCallers)
	if b != nil {
		above, forCallers, s.ofPart = b.surplus, b.forCallers, b.byPart[p]
		runtime.AddCleanup(s, func(last *Share) { last.Hold(0) }, &Share{budget: b, part: p, held: s.held, ofPart: s.ofPart})
	}
	if p == Connections || p == Waiting { // ForCallers is for more holders
		above += forCallers
	}
	s.most += above / MiB * p.PerGiB / 1024
	return s
}

// Most is the share's limit while the budget has plenty to spare.
func (s *Share) Most() int64 { return s.most }

// Spare is what the budget has to spare for the share's part.
func (s *Share) Spare() int64 {
	if s.part.ofCallers {
		return s.budget.SpareForCallers()
	}
	return s.budget.Spare()
}

// Held is what the share holds.
func (s *Share) Held() int64 { return s.held.Load() }

// Limit is what the share may hold at the moment. Its owner gives back anything above that.
func (s *Share) Limit() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limit()
}

func (s *Share) limit() int64 {
	loan := min(s.Spare()-int64(s.part.Rank), s.most)
	return min(max(s.Held()+loan, s.part.Least), s.most)
}

// Over reports whether the share holds more than its limit. A queue takes no further item then.
func (s *Share) Over() bool { return s.Held() > s.Limit() }

// Take adds so many bytes if that keeps the share within its limit, and reports whether it did.
func (s *Share) Take(bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Held()+bytes > s.limit() {
		return false
	}
	// Another share may have seen the same room.
	if s.add(bytes) > s.part.Least && s.Spare() < int64(s.part.Rank) {
		s.add(-bytes)
		return false
	}
	return true
}

// Fit makes the share hold as much of what is wanted as its limit allows, and gives that amount.
func (s *Share) Fit(wanted int64) int64 {
	wanted = min(wanted, s.Limit())
	s.Hold(wanted)
	return wanted
}

// Add counts more bytes without asking, or with a negative number gives some back. It gives what the share then holds.
func (s *Share) Add(bytes int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.add(bytes)
}

// Hold sets what the share holds, without asking. It is for an owner that has checked its limit, or has a fixed bound within its least.
func (s *Share) Hold(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(bytes - s.Held())
}

func (s *Share) add(bytes int64) int64 {
	if s.budget != nil && bytes != 0 {
		s.budget.used.Add(bytes)
		if s.ofPart.Add(bytes); s.part.ofCallers {
			s.budget.ofCallers.Add(bytes)
		}
	}
	return s.held.Add(bytes)
}
