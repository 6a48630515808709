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

// arrivedSums is the part of the own accounts' rows that has their arrived credits (R21). It takes 4 bytes
// for an account that has had any since all were last final.
type arrivedSums struct {
	// rows has the low 32 bits of cleared, and upper the rest with spent. Every number in upper has a row.
	rows  *table.Paged[uint32]
	upper upperDigits
}

func newArrivedSums() arrivedSums { return arrivedSums{new(table.Paged[uint32]), newUpperDigits()} }

func (s *arrivedSums) get(n uint32) (r arrived) {
	if lowest, found := s.rows.Get(n); found {
		r.cleared, r.spent = s.upper.get(n, lowest)
	}
	return r
}

// replace changes an account's sums, which the caller has just read. It gives what that adds to the hashes.
func (s *arrivedSums) replace(id entry.Account, old, to arrived, when table.When) hashes {
	if old == to {
		return hashes{}
	}
	if s.rows.Set(id.Number(), uint32(to.cleared.Lo), 0, when); needsUpper(old.cleared, old.spent) || needsUpper(to.cleared, to.spent) {
		s.upper.set(id.Number(), to.cleared, to.spent, 0, when)
	}
	return hashes{arrived: to.hash(id) - old.hash(id)}
}

// anySpent goes through the numbers whose spent sums aren't zero, some of them more than once.
func (s *arrivedSums) anySpent(yield func(uint32) bool) {
	for _, digits := range s.upper[secondTotal:] {
		for n := range digits.All() {
			if !yield(n) {
				return
			}
		}
	}
}

// all goes through the numbers whose sums aren't zero. The caller may replace those that it has been given.
func (s *arrivedSums) all(yield func(uint32, arrived) bool) {
	for n := range s.rows.All() {
		if r := s.get(n); r != (arrived{}) && !yield(n, r) {
			return
		}
	}
}

// freeze gives the sums as they are now, until they are passed to thaw.
func (s *arrivedSums) freeze() arrivedSums { return arrivedSums{s.rows.Freeze(), s.upper.freeze()} }

func (s *arrivedSums) thaw(frozen arrivedSums) {
	s.rows.Thaw(frozen.rows)
	s.upper.thaw(&frozen.upper)
}
