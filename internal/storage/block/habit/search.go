package habit

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/lookup"
)

// search is what only the encoder needs, to find the ways in which a field could be coded.
type search struct {
	accounts [2][maxRows]entry.Account
	ranks    [2][maxRows]lookup.Rank
	habits   [maxRows]uint32 // the model's pair for each entry
	batches  [4]rowID        // the latest rows of the last few batches
	// The last row whose amount, memo or template has each hash.
	amounts, memos, templates [1 << recentBits]rowID
	template                  []byte
}

const recentBits = 14

func recent(hash uint64) uint64 { return hash * 0x9E3779B97F4A7C15 >> (64 - recentBits) }

// begin looks all entries up in the model at once, so that the cache misses overlap.
func (s *search) begin(entries []entry.Entry, m *Model) {
	for i := range entries {
		e := &entries[i]
		s.accounts[payerSide][i], s.accounts[payeeSide][i] = e.From, e.To
		s.habits[i] = uint32(m.Habits.pairs.Touch(pairKey(e.From, e.To)))
	}
	for i := range entries {
		s.habits[i] = m.Habits.pairs.Find(pairKey(entries[i].From, entries[i].To))
	}
	for side := range s.ranks {
		m.Ranked[side].FindAll(s.ranks[side][:len(entries)], s.accounts[side][:len(entries)])
	}
	clear(s.batches[:])
	clear(s.amounts[:])
	clear(s.memos[:])
	clear(s.templates[:])
}
