// Package managing keeps what is set on an account after its opening: a new name, a daily limit and that it is closed, and who may undo those or a freeze (R25).
//
// All its state follows from the streams. Every outpost knows the names and the closed accounts, and only an account's home its limit.
//
// The caller must hold the ledger's lock, and Book every own entry and the other streams' entries of those kinds.
// It must call Rewind before it drops any.
package managing

import (
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/part"
)

// Part has no commands, since requests and steps drive it.
var Part = part.Define[State, struct{}]("managed")

// State is the replicated state of closed and limited accounts.
type State struct {
	// Lock excludes changes while a snapshot is encoded.
	Lock    sync.Locker
	closed  part.Rows[closure]
	limits  part.Rows[limit]
	freezes part.Rows[freeze]
	// ofBanks is empty before format 6, and is neither hashed nor saved while it is.
	ofBanks part.Rows[ofBank]
	// swept is the place among the closed accounts of the next one to be looked at.
	swept int
	// stuck has up to mostStuck closed accounts whose money can't go on. It is replaced, and never changed in place.
	stuck []entry.Account
}

// closure is an account's newest Close.
type closure struct {
	into  entry.Account
	stamp entry.Stamp
}

func (c closure) Append(dst []byte) []byte { return wire.Int(wire.Uint(dst, c.into), c.stamp) }

func (closure) Read(in *wire.Reader) closure {
	return closure{entry.Account(in.Uint()), entry.Stamp(in.Int())}
}

// limit is kept for an account from its first Limit on, even while that is lifted.
type limit struct {
	perDay entry.Amount
	// paid counts the entries that are dated on day, from the number first on.
	paid  entry.Amount
	day   int64
	first entry.Number
}

// freeze says that an account's last Freeze is its bank's own.
type freeze bool

func (f freeze) Append(dst []byte) []byte {
	if f {
		return append(dst, 1)
	}
	return append(dst, 0)
}

func (freeze) Read(in *wire.Reader) freeze { return in.Below(2) == 1 }

// lifted is the perDay of no limit.
const lifted = -1

func (l limit) Append(dst []byte) []byte {
	return wire.Uint(wire.Int(wire.Int(wire.Int(dst, l.perDay), l.paid), l.day), l.first)
}

func (limit) Read(in *wire.Reader) limit {
	return limit{entry.Amount(in.Int()), entry.Amount(in.Int()), in.Int(), entry.Number(in.Uint())}
}

func dayOf(t entry.Time) int64 { return int64(t) / int64(24*time.Hour) }

// ClosedInto gives the account that a closed one forwards to, or none if it is not closed.
func (s *State) ClosedInto(id entry.Account) entry.Account { return s.closed.Get(id).into }

// Allowance is a daily limit, and what has been paid against it today.
type Allowance struct {
	Limited      bool
	PerDay, Paid entry.Amount
}

// AllowanceOf gives that of an own account.
func (s *State) AllowanceOf(id entry.Account, now entry.Time) Allowance {
	switch l := s.limits.Get(id); {
	case l.first == 0 || l.perDay == lifted:
		return Allowance{}
	case l.day < dayOf(now):
		return Allowance{true, l.perDay, 0}
	default:
		return Allowance{true, l.perDay, l.paid}
	}
}

// Stuck lists some of the own closed accounts whose money can't go on, since the account that they forward to is closed or unknown.
func (s *State) Stuck() []entry.Account { return s.stuck }

// Bytes is the memory that the rows take.
func (s *State) Bytes() int64 {
	return s.closed.Bytes() + s.limits.Bytes() + s.freezes.Bytes() + s.ofBanks.Bytes()
}

// Used reports whether any account was ever closed or limited.
func (s *State) Used() bool { return len(s.closed.Accounts())+len(s.limits.Accounts()) > 0 }

// Apply implements part.State.
func (*State) Apply(part.Env, *struct{}) error {
	return errors.New("managed accounts have no commands")
}

// Restore implements part.State.
func (*State) Restore(part.Env) {}

func (s *State) head() []byte {
	head := wire.Uint(wire.Uint(nil, s.swept), len(s.stuck))
	for _, id := range s.stuck {
		head = wire.Uint(head, id)
	}
	return head
}

// Hash implements part.Large.
func (s *State) Hash() uint64 {
	if !s.Used() && len(s.freezes.Accounts()) == 0 {
		return 0
	}
	hashes := wire.Words(s.head(), s.closed.Hash(), s.limits.Hash(), s.freezes.Hash())
	if len(s.ofBanks.Accounts()) > 0 {
		hashes = wire.Words(hashes, s.ofBanks.Hash())
	}
	return max(xxh3.Hash(hashes), 1)
}

// Freeze implements part.Large.
func (s *State) Freeze() func() []byte {
	head, appendClosed, appendLimits, appendFreezes := s.head(), s.closed.Freeze(s.Lock), s.limits.Freeze(s.Lock), s.freezes.Freeze(s.Lock)
	appendOfBanks := func(dst []byte) []byte { return dst }
	if len(s.ofBanks.Accounts()) > 0 {
		appendOfBanks = s.ofBanks.Freeze(s.Lock)
	}
	return func() []byte { return appendOfBanks(appendFreezes(appendLimits(appendClosed(head)))) }
}

// Load implements part.Large.
func (s *State) Load(data []byte) error {
	in := wire.Reader{Rest: data}
	s.swept = int(in.Below(1 << 32))
	for range in.Count() {
		s.stuck = append(s.stuck, entry.Account(in.Uint()))
	}
	s.closed.Load(&in)
	s.limits.Load(&in)
	if s.freezes.Load(&in); len(in.Rest) > 0 {
		s.ofBanks.Load(&in)
	}
	if in.Close() != nil {
		return disk.Corruptf("the closed and limited accounts are not as they were hashed")
	}
	return nil
}
