package dating

import (
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/storage/calendar"
)

// Part has no commands, since payments and steps drive it.
var Part = part.Define[State, struct{}]("dated")

// State is the replicated state of dated payments.
type State struct {
	// reach is what the accounts have been given, and booked is that of the newest own Release. They differ only within a command.
	reach, booked entry.Reach
	// final is a stamp up to which all is known to be final.
	final entry.Stamp
	// waiting is what each own account has been paid and can't spend yet.
	waiting table.Table[entry.Amount]
	// filedSum adds up the hashes of all that was ever filed, and waitingSum those of the waiting amounts.
	filedSum, waitingSum uint64

	calendar *calendar.Calendar
	// undated is set if the newest own Release may have no time in the calendar yet. It only spares looking there.
	undated bool
	// manifest is the calendar's, from Load until it is opened.
	manifest []byte
	// lock excludes changes while a snapshot is encoded.
	lock sync.Locker
}

// Apply implements part.State.
func (*State) Apply(part.Env, *struct{}) error { return errors.New("dated payments have no commands") }

// Restore implements part.State. A copy may have relied on a watermark that nobody else heard.
func (s *State) Restore(part.Env) { s.final = 0 }

// Waiting is the money that an own account has been paid, and can't spend before a release. From other outposts, only what is final counts.
func (s *State) Waiting(id entry.Account) entry.Amount {
	if amount := s.waiting.Find(id); amount != nil {
		return *amount
	}
	return 0
}

// Reach says which payments to the outpost's accounts are released.
func (s *State) Reach() entry.Reach { return s.reach }

// Bytes is the disk space that the calendar takes.
func (s *State) Bytes() int64 { return s.calendar.Bytes() }

func (s *State) unused() bool { return s.filedSum == 0 }

func (s *State) addWaiting(id entry.Account, more entry.Amount) {
	*s.waiting.At(id) += more
	s.waitingSum += weight(id) * uint64(more)
}

// weight is odd, so that no change to one amount leaves the sum as it was.
func weight(id entry.Account) uint64 { return hash(uint64(id)) | 1 }

func hashOf(d *history.Dated) uint64 {
	return hash(uint64(d.Stamp), uint64(d.Release), uint64(d.Amount), uint64(d.To)<<8|uint64(d.Stream))
}

func hash(words ...uint64) uint64 {
	var space [64]byte
	return xxh3.Hash(wire.Words(space[:0], words...))
}

// Hash implements part.Large.
func (s *State) Hash() uint64 {
	if s.unused() {
		return 0
	}
	return max(hash(s.filedSum, s.waitingSum, uint64(s.reach.Time), uint64(s.reach.Last), uint64(s.reach.Final), uint64(s.final)), 1)
}

// Freeze implements part.Large.
func (s *State) Freeze() func() []byte {
	head := wire.Int(wire.Int(wire.Int(wire.Int(nil, s.reach.Time), s.reach.Last), s.reach.Final), s.final)
	head = wire.Uint(wire.Uint(head, s.filedSum), s.waitingSum)
	view, waiting := s.calendar.View, s.waiting.Freeze(s.lock)
	return func() []byte {
		data, last := wire.Bytes(head, view.AppendManifest(nil)), entry.Account(0)
		for id, amount := range waiting {
			if *amount != 0 {
				data, last = wire.Int(wire.Int(data, int64(id)-int64(last)), *amount), id
			}
		}
		return data
	}
}

// Load implements part.Large.
func (s *State) Load(data []byte) error {
	in := wire.Reader{Rest: data}
	s.reach = entry.Reach{Time: entry.Time(in.Int()), Last: entry.Stamp(in.Int()), Final: entry.Stamp(in.Int())}
	s.booked, s.final = s.reach, entry.Stamp(in.Int())
	s.filedSum, s.undated = in.Uint(), true
	waitingSum := in.Uint()
	s.manifest = slices.Clone(in.Bytes())
	for id := entry.Account(0); len(in.Rest) > 0; {
		id += entry.Account(in.Int())
		s.addWaiting(id, entry.Amount(in.Int()))
	}
	if in.Err() != nil || s.waitingSum != waitingSum {
		return disk.Corruptf("the sums of dated payments are not as they were hashed")
	}
	return nil
}
