package lookup

import (
	"math"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Rank is a place in a RankTable, from 1. Zero means absent.
type Rank = uint16

// MaxRank is the most accounts in a RankTable.
const MaxRank = math.MaxUint16

// RankTable is a list of distinct accounts, with a hash table from account to rank. Its slots
// hold only ranks, so that the whole table fits in one core's cache. A Go map of the same
// accounts is several times as large.
type RankTable struct {
	Accounts []entry.Account // by rank; the first is a placeholder
	slots    []Rank          // open addressing, at most half full
	shift    uint
}

// Reset empties the RankTable and makes room for capacity accounts.
func (r *RankTable) Reset(capacity int) {
	r.Accounts = append(r.Accounts[:0], 0)
	r.clearSlots(capacity)
}

func (r *RankTable) clearSlots(capacity int) {
	log := bits.Len(uint(capacity)) + 1
	r.slots = slices.Grow(r.slots[:0], 1<<log)[:1<<log]
	r.shift = uint(64 - log)
	clear(r.slots)
}

func (r *RankTable) hash(a entry.Account) uint64 {
	return uint64(a) * 0x9E3779B97F4A7C15 >> (r.shift & 63)
}

// Slot is where the account's rank is, or would go.
func (r *RankTable) Slot(a entry.Account) *Rank {
	for i := r.hash(a); ; i++ {
		if s := &r.slots[i&uint64(len(r.slots)-1)]; *s == 0 || r.Accounts[*s] == a {
			return s
		}
	}
}

// FindAll looks many accounts up. Each pass has few unpredictable branches, so
// that the CPU waits for many cache misses at once.
func (r *RankTable) FindAll(ranks []Rank, accounts []entry.Account) {
	for i, a := range accounts {
		ranks[i] = r.slots[r.hash(a)]
	}
	for i, a := range accounts {
		if r.Accounts[ranks[i]] != a && ranks[i] != 0 {
			ranks[i] = *r.Slot(a)
		}
	}
}

// Add gives the account's rank, adding the account if need be, and says whether it was there
// before. A table that already has MaxRank accounts gives 0 for new ones.
func (r *RankTable) Add(a entry.Account) (_ Rank, known bool) {
	s := r.Slot(a)
	if known = *s != 0; !known && len(r.Accounts) <= MaxRank {
		*s = Rank(len(r.Accounts))
		r.Accounts = append(r.Accounts, a)
	}
	return *s, known
}

// addAll is Add for many accounts.
func (r *RankTable) addAll(accounts []entry.Account) []Rank {
	ranks := make([]Rank, len(accounts))
	r.FindAll(ranks, accounts)
	for i, found := range ranks {
		if found == 0 && len(r.Accounts) <= MaxRank {
			ranks[i], _ = r.Add(accounts[i])
		}
	}
	return ranks
}

// Index builds the hash table from the list of accounts. It doesn't change that list, since
// decoders may be reading it.
func (r *RankTable) Index() {
	r.clearSlots(len(r.Accounts) - 1)
	for i, a := range r.Accounts[1:] {
		*r.Slot(a) = Rank(i + 1)
	}
}
