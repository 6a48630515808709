package payrun

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// hashed is a row, with a sum that all rows share which make the same payment.
type hashed struct {
	sum xxh3.Uint128
	row *Row
}

// groupAlike gives a reservation with no owner for each different payment among rows, in the order of their sums.
// It reads only what the sheet says, so it may run while the rows are being checked.
func groupAlike(rows []*Row) [][]reservation {
	sums := make([][]hashed, len(rows)/partRows+1)
	inParts(len(rows), func(first, end int) { sums[first/partRows] = hashRows(rows[first:end]) })
	// The sums are uniform, so their first bytes part them evenly, and the parts are sorted side by side.
	var parts [256][]hashed
	for _, some := range sums {
		for _, h := range some {
			parts[h.sum.Hi>>56] = append(parts[h.sum.Hi>>56], h)
		}
	}
	groups := make([][]reservation, len(parts))
	var sorting sync.WaitGroup
	for i, part := range parts {
		if len(part) > 0 {
			sorting.Go(func() { groups[i] = groupBySum(part) })
		}
	}
	sorting.Wait()
	return groups
}

// hashRows gives a row several sums if its memo's zeros can be read in several ways.
func hashRows(rows []*Row) []hashed {
	all := make([]hashed, 0, len(rows))
	var text []byte
	var patterns uint32
	for i, row := range rows {
		if i == 0 || row.Text() != rows[i-1].Text() {
			patterns = zeroPatterns(row.Text())
		}
		for rest := patterns; rest != 0; rest &= rest - 1 {
			text = binary.LittleEndian.AppendUint32(text[:0], uint32(row.From))
			text = binary.LittleEndian.AppendUint32(text, uint32(row.To))
			text = binary.LittleEndian.AppendUint64(text, uint64(row.Amount))
			text = append(append(text, row.memo...), byte(bits.TrailingZeros32(rest)))
			all = append(all, hashed{xxh3.Hash128(text), row})
		}
	}
	return all
}

func groupBySum(all []hashed) []reservation {
	slices.SortFunc(all, func(a, b hashed) int { return cmp.Or(cmp.Compare(a.sum.Hi, b.sum.Hi), cmp.Compare(a.sum.Lo, b.sum.Lo)) })
	groups, alike := make([]reservation, 0, len(all)), make([]*Row, 0, len(all))
	for len(all) > 0 {
		sum := all[0].sum
		for ; len(all) > 0 && all[0].sum == sum; all = all[1:] {
			alike = append(alike, all[0].row)
		}
		groups, alike = append(groups, reservation{sum: sum, rows: slices.Clip(alike)}), alike[len(alike):]
	}
	return groups
}
