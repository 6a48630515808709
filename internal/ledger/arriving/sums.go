package arriving

import (
	"cmp"
	"encoding/binary"
	"io"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/storage/spill"
)

// SumsPart has the arrived credits of the outpost's own accounts.
var SumsPart = part.Define[Sums, struct{}]("arrived")

// Sums says by how much each account's arrived credits exceed its final ones. Its size follows the accounts that have such credits.
type Sums struct {
	rows spill.Table[row]
	// live counts the rows that aren't zero, and hash adds up their hashes.
	live int
	hash uint64
	// short counts the rows that have spent more than has cleared.
	short int
}

// row is one account's credits beyond the final ones. It can spend the greater of the two.
type row struct {
	// cleared is the sum up to the cursors. spent is what the last withdrawal had to leave.
	cleared, spent entry.Total
}

// Rank implements spill.Row. Nothing searches by it.
func (row) Rank() int64 { return 0 }

func (r row) ahead() entry.Total { return r.cleared.Max(r.spent) }

func (r row) short() bool { return r.cleared.Less(r.spent) }

func (r row) hash(id entry.Account) uint64 {
	var b [32]byte
	for i, word := range [...]uint64{r.cleared.Hi, r.cleared.Lo, r.spent.Hi, r.spent.Lo} {
		binary.LittleEndian.PutUint64(b[8*i:], word)
	}
	return xxh3.HashSeed(b[:], uint64(id))
}

// SpillTo has the rows of new Sums kept in a store. That must be the accounts' store, whose errors the ledger checks.
func (s *Sums) SpillTo(store *spill.Store) { s.rows.Store = store }

// change is the only way to change a row. It gives the account's excess before and after.
func (s *Sums) change(id entry.Account, to func(row) row) (before, after entry.Total) {
	old, _ := s.rows.Get(id)
	if old != (row{}) {
		s.live, s.hash = s.live-1, s.hash-old.hash(id)
	}
	if old.short() {
		s.short--
	}
	r := to(old)
	if r.short() {
		s.short++
	}
	if s.rows.Set(id, r); r != (row{}) {
		s.live, s.hash = s.live+1, s.hash+r.hash(id)
	}
	return old.ahead(), r.ahead()
}

func (s *Sums) set(id entry.Account, to row) (before, after entry.Total) {
	return s.change(id, func(row) row { return to })
}

// Ahead implements money.Arrivals.
func (s *Sums) Ahead(id entry.Account) entry.Total {
	r, _ := s.rows.Get(id)
	return r.ahead()
}

// Settle implements money.Arrivals.
func (s *Sums) Settle(id entry.Account, credits entry.Total) (before, after entry.Total) {
	if s.Ahead(id) == (entry.Total{}) {
		return before, after
	}
	return s.change(id, func(r row) row {
		return row{r.cleared.Max(credits).Minus(credits), r.spent.Max(credits).Minus(credits)}
	})
}

// accounts lists those that have a row which isn't zero. Their rows may be changed meanwhile.
func (s *Sums) accounts(yield func(entry.Account) bool) {
	for id, r := range s.rows.All() {
		if r != (row{}) && !yield(id) {
			return
		}
	}
}

// shrink drops the rows that are zero, once they are three in four. A few thousand are cheaper to keep.
func (s *Sums) shrink() {
	if s.rows.Len() > 4*s.live+1<<14 {
		for _, page := range s.rows.PagesUpTo(0) {
			s.rows.Filter(page, func(_ entry.Account, r row) bool { return r != row{} })
		}
	}
}

// Apply implements part.State.
func (*Sums) Apply(part.Env, *struct{}) error { return errNoCommands }

// Restore implements part.State. Clearer.Forget has emptied the sums by then.
func (*Sums) Restore(part.Env) {}

// Hash implements part.Spilling.
func (s *Sums) Hash() uint64 {
	if s.live == 0 {
		return 0
	}
	return max(s.hash, 1)
}

// Freeze implements part.Spilling. The encoding begins with the hash, so that Load finds a row that has changed in memory.
func (s *Sums) Freeze() (write func(io.Writer) error, thaw func()) {
	rows, hash := s.rows.Freeze(), s.hash
	return func(w io.Writer) error {
		buf := wire.Uint(nil, hash)
		_, err := w.Write(buf)
		for id, r := range rows.All {
			if r != (row{}) && err == nil {
				buf = wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(buf[:0], id), r.cleared.Hi), r.cleared.Lo), r.spent.Hi), r.spent.Lo)
				_, err = w.Write(buf)
			}
		}
		return cmp.Or(err, rows.Err())
	}, rows.Close
}

// Load implements part.Spilling.
func (s *Sums) Load(data []byte) error {
	r := wire.Reader{Rest: data}
	hash := r.Uint()
	for len(r.Rest) > 0 {
		s.set(entry.Account(r.Uint()), row{entry.Total{Hi: r.Uint(), Lo: r.Uint()}, entry.Total{Hi: r.Uint(), Lo: r.Uint()}})
	}
	if r.Err() != nil || s.hash != hash {
		return disk.Corruptf("the arrived credits don't match their hash")
	}
	return nil
}
