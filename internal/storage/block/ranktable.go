package block

import (
	"math"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// rank is a place in a rankTable, from 1. Zero means absent.
type rank = uint16

const maxRank = math.MaxUint16

// rankTable is a list of distinct accounts, with a hash table from account to rank. Its slots
// hold only ranks, so that the whole table fits in one core's cache. A Go map of the same
// accounts is several times as large.
type rankTable struct {
	accounts []entry.Account // by rank; the first is a placeholder
	slots    []rank          // open addressing, at most half full
	shift    uint
}

// reset empties the rankTable and makes room for capacity accounts.
func (r *rankTable) reset(capacity int) {
	r.accounts = append(r.accounts[:0], 0)
	r.clearSlots(capacity)
}

func (r *rankTable) clearSlots(capacity int) {
	log := bits.Len(uint(capacity)) + 1
	r.slots = slices.Grow(r.slots[:0], 1<<log)[:1<<log]
	r.shift = uint(64 - log)
	clear(r.slots)
}

func (r *rankTable) hash(a entry.Account) uint64 {
	return uint64(a) * 0x9E3779B97F4A7C15 >> (r.shift & 63)
}

// slot is where the account's rank is, or would go.
func (r *rankTable) slot(a entry.Account) *rank {
	for i := r.hash(a); ; i++ {
		if s := &r.slots[i&uint64(len(r.slots)-1)]; *s == 0 || r.accounts[*s] == a {
			return s
		}
	}
}

// findAll looks many accounts up. Each pass has few unpredictable branches, so
// that the CPU waits for many cache misses at once.
func (r *rankTable) findAll(ranks []rank, accounts []entry.Account) {
	for i, a := range accounts {
		ranks[i] = r.slots[r.hash(a)]
	}
	for i, a := range accounts {
		if r.accounts[ranks[i]] != a && ranks[i] != 0 {
			ranks[i] = *r.slot(a)
		}
	}
}

// add gives the account's rank, adding the account if need be, and says whether it was there
// before. A table that already has maxRank accounts gives 0 for new ones.
func (r *rankTable) add(a entry.Account) (_ rank, known bool) {
	s := r.slot(a)
	if known = *s != 0; !known && len(r.accounts) <= maxRank {
		*s = rank(len(r.accounts))
		r.accounts = append(r.accounts, a)
	}
	return *s, known
}

// addAll is add for many accounts.
func (r *rankTable) addAll(accounts []entry.Account) []rank {
	ranks := make([]rank, len(accounts))
	r.findAll(ranks, accounts)
	for i, found := range ranks {
		if found == 0 && len(r.accounts) <= maxRank {
			ranks[i], _ = r.add(accounts[i])
		}
	}
	return ranks
}

// index builds the hash table from the list of accounts. It doesn't change that list, since
// decoders may be reading it.
func (r *rankTable) index() {
	r.clearSlots(len(r.accounts) - 1)
	for i, a := range r.accounts[1:] {
		*r.slot(a) = rank(i + 1)
	}
}
