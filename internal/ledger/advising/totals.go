package advising

import (
	"iter"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/radix"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/base/warm"
)

// totals is the credits of one outpost's accounts, as far as a draft has summed. If the draft has a base, they have rows
// only for the accounts that were paid since it began. Any other account's total is its final credits.
type totals struct {
	// mu is held while rows change, and while a snapshot reads them.
	mu   sync.Mutex
	rows table.Table[row]
	// listed and fresh have the index of each row that was paid after the stamp above, and may have more. listed
	// is in order of account, since the table's own order differs between replicas. They only save searching.
	listed, fresh []int32
	above         entry.Stamp
}

type row struct {
	total entry.Total
	// paid is at or after the stamp of the last credit in the total. It may be 0 if that credit is from before the draft's Since.
	paid   entry.Stamp
	listed bool
}

// pay records that a row was paid by a stamp.
func (t *totals) pay(i int, by entry.Stamp) *row {
	r := t.rows.Values().Edit(i)
	if r.paid = max(r.paid, by); !r.listed {
		r.listed, t.fresh = true, append(t.fresh, int32(i))
	}
	return r
}

// reader records who is paid at an outpost, and with add, how much. It must be given only other outposts' entries.
func (t *totals) reader(home entry.Outpost, add bool) func(entry.Outpost, []entry.Entry) {
	return func(_ entry.Outpost, entries []entry.Entry) {
		for i := range entries {
			if e := &entries[i]; credits(e, home) {
				if r := t.pay(t.rows.Index(e.To), e.Stamp); add {
					r.total.Add(e.Amount)
				}
			}
		}
	}
}

// addFinal adds the final credits to the rows from an index on, which must be new.
func (t *totals) addFinal(accounts Accounts, from int) {
	for i, final := range t.finalCredits(accounts, from) {
		r := t.rows.Values().Edit(i)
		r.total = r.total.Plus(final)
	}
}

// finalCredits gives those of the rows from an index on. It holds a megabyte of them at a time.
func (t *totals) finalCredits(accounts Accounts, from int) iter.Seq2[int, entry.Total] {
	return func(yield func(int, entry.Total) bool) {
		for ids := range slices.Chunk(t.rows.Accounts()[from:], 1<<16) {
			for _, final := range accounts.FinalCreditsOf(ids) {
				if !yield(from, final) {
					return
				}
				from++
			}
		}
	}
}

// listAll takes every account that has final credits to have been paid by a stamp.
func (t *totals) listAll(final iter.Seq2[entry.Account, entry.Total], by entry.Stamp) {
	known := t.rows.Len()
	for id, total := range final {
		i := t.rows.Index(id)
		if r := t.pay(i, by); i >= known {
			r.total = total
		}
	}
}

// skipToFinal moves the totals to the end of the final history, which has that stamp.
func (t *totals) skipToFinal(accounts Accounts, stamp entry.Stamp) {
	for i, final := range t.finalCredits(accounts, 0) {
		if final != t.rows.Values().At(i).total {
			t.pay(i, stamp).total = final
		}
	}
}

func (t *totals) sortFresh() {
	keys := make([]uint64, len(t.fresh))
	for n, i := range t.fresh {
		keys[n] = uint64(t.rows.Accounts()[i])<<32 | uint64(i)
	}
	for n, key := range radix.Sorted(keys) {
		t.fresh[n] = int32(key)
	}
}

// paidAfter lists the accounts that were paid after a stamp, in order.
func (t *totals) paidAfter(base entry.Stamp) (count int, credit func(int) advice.Credit) {
	ids, rows := t.rows.Accounts(), t.rows.Values()
	if base < t.above {
		for i := range ids {
			t.pay(i, 0)
		}
	}
	earlier := func(i int32) bool {
		r := rows.At(int(i)) // no snapshot has this field
		r.listed = r.paid > base
		return !r.listed
	}
	if t.fresh = slices.DeleteFunc(t.fresh, earlier); base > t.above {
		t.listed = slices.DeleteFunc(t.listed, earlier)
	}
	t.sortFresh()
	old := len(t.listed)
	t.listed, t.above = append(t.listed, t.fresh...), base
	for n := len(t.fresh); n > 0; { // a merge, from the back
		if old > 0 && ids[t.listed[old-1]] > ids[t.fresh[n-1]] {
			t.listed[old+n-1], old = t.listed[old-1], old-1
		} else {
			t.listed[old+n-1], n = t.fresh[n-1], n-1
		}
	}
	t.fresh = nil
	return len(t.listed), func(n int) advice.Credit {
		i, soon := t.listed[n], t.listed[min(n+16, len(t.listed)-1)]
		warm.At(&ids[soon])
		warm.At(rows.At(int(soon)))
		return advice.Credit{Account: ids[i], Total: rows.At(int(i)).total}
	}
}
