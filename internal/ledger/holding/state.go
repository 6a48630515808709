// Package holding decides the requests that name an earlier entry: it places and ends holds, keeps refunds and returns within
// their payments (R24, R31), and has a request to pay answered once (R32).
//
// All its state follows from the streams, so a restore that keeps an entry keeps its effect, with or without its key. Memory has
// one sum for each account that has had a hold. The calendar has the rest: when each own hold expires, and which own entries name another.
//
// The caller must hold the ledger's lock, Book every own entry that has extra fields, Reserve and Hear for the other streams' held entries, and call Rewind before it drops any.
package holding

import (
	"errors"
	"sync"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/storage/calendar"
)

// Part has no commands, since requests and steps drive it.
var Part = part.Define[State, struct{}]("holds")

// State is the replicated state of holds.
type State struct {
	// Lock excludes changes while a snapshot is encoded.
	Lock sync.Locker
	// held has every outpost's accounts, since any outpost may have to rehearse a closing.
	held part.Rows[sum]
	// expired is a place in the list of expiries, up to which every hold has ended.
	expired calendar.Place
}

type sum entry.Amount

func (s sum) Append(dst []byte) []byte { return wire.Int(dst, s) }
func (sum) Read(in *wire.Reader) sum   { return sum(in.Int()) }

// Held is the money of an account that its open holds reserve.
func (s *State) Held(id entry.Account) entry.Amount { return entry.Amount(s.held.Get(id)) }

// Bytes is the memory that the sums take.
func (s *State) Bytes() int64 { return s.held.Bytes() }

func (s *State) unused() bool { return len(s.held.Accounts()) == 0 }

// Apply implements part.State.
func (*State) Apply(part.Env, *struct{}) error { return errors.New("holds have no commands") }

// Restore implements part.State.
func (*State) Restore(part.Env) {}

func (s *State) head() []byte { return wire.Int(wire.Int(nil, s.expired.At), s.expired.Stamp) }

// Hash implements part.Large.
func (s *State) Hash() uint64 {
	if s.unused() {
		return 0
	}
	return max(xxh3.HashSeed(s.head(), s.held.Hash()), 1)
}

// Freeze implements part.Large.
func (s *State) Freeze() func() []byte {
	head, appendHeld := s.head(), s.held.Freeze(s.Lock)
	return func() []byte { return appendHeld(head) }
}

// Load implements part.Large.
func (s *State) Load(data []byte) error {
	in := wire.Reader{Rest: data}
	s.expired = calendar.Place{At: in.Int(), Stamp: entry.Stamp(in.Int())}
	if s.held.Load(&in); in.Close() != nil {
		return disk.Corruptf("the sums of holds are not as they were hashed")
	}
	return nil
}
