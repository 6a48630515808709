package history

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/storage/block"
)

// Rehearse finds how much of the lost streams can be kept. It plays the history forward from a
// point, over the first counts entries of each stream. balances has the balance at that point of
// every account whose opening entry is held.
//
// It cuts each lost stream before the first entry that depends on a missing one, because it would
// overdraw an account or pay one that was never opened. It gives the counts that are left. The
// first judged entries of each stream were kept by an earlier closing, so they stay even if that
// closing dropped their payee's opening.
func Rehearse(streams Streams, from Point, balances iter.Seq2[entry.Account, entry.Amount], counts, judged []entry.Number, lost []entry.Outpost) ([]entry.Number, error) {
	var accounts table.Table[struct {
		money entry.Amount
		open  bool
	}]
	for id, balance := range balances {
		a := accounts.At(id)
		a.money, a.open = balance, true
	}
	merge, err := NewMerge(streams, from.Counts, func(func()) bool { return false })
	if err != nil {
		return nil, err
	}
	counts = slices.Clone(counts)
	for slices.ContainsFunc(lost, func(s entry.Outpost) bool { return merge.cursors[s].count < counts[s] }) {
		items, err := merge.Items(Endless, block.Size)
		if err != nil || len(items) == 0 {
			return counts, err
		}
		for _, it := range items {
			overdraws := !it.From.None() && accounts.At(it.From).money < it.Amount
			paysNobody := it.Kind == entry.Payment && !accounts.At(it.To).open && it.Number > judged[it.Outpost]
			switch {
			case it.Number > counts[it.Outpost]:
				if it.Kind == entry.Open {
					accounts.At(it.To).open = false
				}
			case (overdraws || paysNobody) && slices.Contains(lost, it.Outpost):
				counts[it.Outpost] = it.Number - 1
			default:
				accounts.At(it.From).money -= it.Amount
				accounts.At(it.To).money += it.Amount
			}
		}
	}
	return counts, nil
}
