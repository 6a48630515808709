package keying

import (
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/request"
)

// A bank's opening that names no number can only repeat one in the bank's own ranges, and must tell it nothing of the others.
// Ranges can be drawn after the guards are built. So from Format5 on, an opening also has a guard for each aligned block
// of numbers that it lies in, and any ranges are made of few such blocks.

// blockGrowth is the ratio between the sizes of blocks. It trades five more guards for each opening against up to 62 look-ups for each size in a range.
const blockGrowth = 32

// seriesInBlock is the series of the openings like r whose numbers are in an aligned block.
func (k *keyless) seriesInBlock(r request.Request, first, size uint32) guardSeries {
	r.To = entry.NewAccount(r.To.Home(), first)
	s := k.seriesOf(&r)
	if size > 1 {
		s.fields = xxh3.Hash(wire.Words(nil, s.fields, uint64(size)))
	}
	return s
}

// appendBlocks appends the series of the larger blocks around a numbered opening.
func (k *keyless) appendBlocks(dst []guardSeries, r *request.Request) []guardSeries {
	for size := uint32(blockGrowth); size <= entry.MaxAccountNumber; size *= blockGrowth {
		dst = append(dst, k.seriesInBlock(*r, r.To.Number()/size*size, size))
	}
	return dst
}

// MatchesFor is Matches for a request of a bank, or of the zero Bank. It needs the read lock.
func (ix *Index) MatchesFor(bank entry.Bank, r *request.Request, most int) (all request.Matches, _ error) {
	if !numbersOpening(bank, r) {
		return ix.Matches(r, ix.Stamps.Reading, most)
	}
	for numbers := range bank.Accounts.All {
		for first := numbers.First; first <= numbers.Last; {
			size := uint32(1)
			for first%(size*blockGrowth) == 0 && size*blockGrowth <= numbers.Last-first+1 {
				size *= blockGrowth
			}
			m, err := ix.matchesIn(ix.Keyless.seriesInBlock(*r, first, size), ix.Stamps.Reading, most)
			if err != nil {
				return all, err
			}
			all, first = joined(all, m, most), first+size
		}
	}
	return all, nil
}

// numbersOpening reports whether r is an opening that gets its number from a bank's ranges.
func numbersOpening(bank entry.Bank, r *request.Request) bool {
	return bank.ID != 0 && r.Kind == entry.Open && r.To.None()
}

// CheckDuplicateFor is CheckDuplicate for a request of a bank, or of the zero Bank.
func (ix *Index) CheckDuplicateFor(bank entry.Bank, r *request.Request) (request.Answer, error) {
	a, err := ix.CheckDuplicate(r)
	if a.Outcome == 0 || !numbersOpening(bank, r) {
		return a, err
	}
	for range bank.Accounts.All {
		*ix.Work += 4 * blockGrowth * request.Work
	}
	own, err := ix.MatchesFor(bank, r, 1)
	if err != nil || own.Count == 0 {
		return request.Answer{}, err
	}
	a.Number = own.Newest[0].ID.Number
	return a, nil
}
