package history

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/entry"
	"meridian.example/meridian/internal/table"
)

// Rehearse plays the history forward from a point, given the balances there,
// over the first counts entries of each stream. It cuts each of the lost streams
// before its first entry that would overdraw an account, as that one has spent a
// credit that is gone. It gives the counts that are left.
func Rehearse(streams Streams, from Point, balances iter.Seq2[entry.Account, entry.Amount], counts []entry.Number, lost []entry.Outpost) ([]entry.Number, error) {
	var money table.Table[entry.Amount]
	for account, balance := range balances {
		*money.At(account) = balance
	}
	merge, err := NewMerge(streams, from.Counts, inTurn)
	if err != nil {
		return nil, err
	}
	counts = slices.Clone(counts)
	for slices.ContainsFunc(lost, func(s entry.Outpost) bool { return merge.counts[s] < counts[s] }) {
		items, err := merge.Next(Endless, chunk)
		if err != nil || len(items) == 0 {
			return counts, err
		}
		for _, it := range items {
			switch {
			case it.Number > counts[it.Outpost]:
			case !it.From.None() && *money.At(it.From) < it.Amount && slices.Contains(lost, it.Outpost):
				counts[it.Outpost] = it.Number - 1
			default:
				*money.At(it.From) -= it.Amount
				*money.At(it.To) += it.Amount
			}
		}
	}
	return counts, nil
}
