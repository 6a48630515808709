package money

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// arrived is by how much one account's arrived credits exceed its final ones. It can spend the greater of the two sums.
type arrived struct {
	// cleared is the sum up to the cursors. spent is what the last withdrawal had to leave.
	cleared, spent entry.Total
}

func (r arrived) ahead() entry.Total { return r.cleared.Max(r.spent) }

// settled is what is left once some credits have become final.
func (r arrived) settled(credits entry.Total) arrived {
	return arrived{r.cleared.Max(credits).Minus(credits), r.spent.Max(credits).Minus(credits)}
}

func (r arrived) hash(id entry.Account) uint64 {
	if r == (arrived{}) {
		return 0
	}
	var b [32]byte
	for i, word := range [...]uint64{r.cleared.Hi, r.cleared.Lo, r.spent.Hi, r.spent.Lo} {
		binary.LittleEndian.PutUint64(b[8*i:], word)
	}
	return xxh3.HashSeed(b[:], uint64(id))
}

// arrivedSums is the part of the own accounts' rows that has their arrived credits (R21). It takes 8 bytes
// for an account that has had any since all were last final.
type arrivedSums struct {
	// rows has the low 64 bits of cleared. Every number in extras has a row.
	rows   *table.Paged[uint64]
	extras *table.Paged[arrivedExtra]
}

// arrivedExtra is what few accounts need.
type arrivedExtra struct {
	high  uint64
	spent entry.Total
}

func newArrivedSums() arrivedSums {
	return arrivedSums{new(table.Paged[uint64]), new(table.Paged[arrivedExtra])}
}

func (s arrivedSums) get(n uint32) arrived {
	low, found := s.rows.Get(n)
	if !found {
		return arrived{}
	}
	extra, _ := s.extras.Get(n)
	return arrived{entry.Total{Hi: extra.high, Lo: low}, extra.spent}
}

// replace changes an account's sums, which the caller has just read. It gives what that adds to the hashes.
func (s arrivedSums) replace(id entry.Account, old, to arrived, when table.When) hashes {
	if old == to {
		return hashes{}
	}
	s.rows.Set(id.Number(), to.cleared.Lo, 0, when)
	if extra := (arrivedExtra{to.cleared.Hi, to.spent}); extra != (arrivedExtra{}) {
		s.extras.Set(id.Number(), extra, 0, when)
	} else {
		s.extras.Delete(id.Number(), when)
	}
	return hashes{arrived: to.hash(id) - old.hash(id)}
}

// all goes through the numbers whose sums aren't zero. The caller may replace those that it has been given.
func (s arrivedSums) all(yield func(uint32, arrived) bool) {
	for n := range s.rows.All() {
		if r := s.get(n); r != (arrived{}) && !yield(n, r) {
			return
		}
	}
}

// freeze gives the sums as they are now, until they are passed to thaw.
func (s arrivedSums) freeze() arrivedSums { return arrivedSums{s.rows.Freeze(), s.extras.Freeze()} }

func (s arrivedSums) thaw(frozen arrivedSums) {
	s.rows.Thaw(frozen.rows)
	s.extras.Thaw(frozen.extras)
}
