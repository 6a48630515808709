package lookup

import (
	"math"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/radix"
)

// Ranker is a trainer's RankTable. It also keeps the ranks of low account numbers in plain arrays,
// where a look-up takes one load and no branch that depends on the account.
type Ranker struct {
	RankTable
	low [entry.MaxOutposts][]Rank // by home and number
	// These are scratch space for the accounts that low lacks.
	others []entry.Account
	places []int
}

const lowNumbers = 1 << 16

// RankAll gives the ranks of many accounts, and adds the new ones.
func (r *Ranker) RankAll(accounts []entry.Account) []Rank {
	ranks := make([]Rank, len(accounts))
	for i, a := range accounts {
		if low := r.low[a.Home()]; int(a.Number()) < len(low) {
			ranks[i] = low[a.Number()]
		}
	}
	r.others, r.places = r.others[:0], r.places[:0]
	for i, found := range ranks {
		if found == 0 {
			r.others, r.places = append(r.others, accounts[i]), append(r.places, i)
		}
	}
	for i, found := range r.addAll(r.others) {
		ranks[r.places[i]] = found
		if a := r.others[i]; a.Number() < lowNumbers {
			low := &r.low[a.Home()]
			*low = append(*low, make([]Rank, max(int(a.Number())+1-len(*low), 0))...)
			(*low)[a.Number()] = found
		}
	}
	return ranks
}

// ByUse orders the ranks, most used first and then by account.
func (r *Ranker) ByUse(use []uint32) []Rank {
	keys := make([]uint64, len(r.Accounts)-1)
	for i := range keys {
		keys[i] = uint64(math.MaxUint32-use[i+1])<<32 | uint64(r.Accounts[i+1])
	}
	accounts := make([]entry.Account, len(keys))
	for i, key := range radix.Sorted(keys) {
		accounts[i] = entry.Account(key)
	}
	return r.RankAll(accounts)
}
