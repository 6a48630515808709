package recovery

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/money"
)

// A restore may have lost openings unheard, whose numbers payers still have. It may even
// follow a restore that nobody remembers, so no count of restores says how far to skip. From
// Format4 on, automatic numbering therefore goes on at a place drawn from the new incarnation,
// clear of every place where it is known to have stood. From Format6 on it also keeps out of every
// place where an earlier life can have stood, and gives no number rather than one of those.

const (
	// numbersSkipped is how many lost openings a restore allows for.
	numbersSkipped = 1_000_000
	// lowestDrawn keeps clear of the numbers of an outpost that was never restored, and of those that people choose.
	lowestDrawn = 10_000_000
	// maxDraws ends the search when so many restores have been that no place is clear.
	maxDraws = 64
)

var allNumbers = entry.RangesOf(entry.AccountRange{First: 1, Last: entry.MaxAccountNumber})

// drawNumber gives an incarnation's nth choice of a place.
func drawNumber(life entry.Incarnation, n uint64) uint32 {
	return lowestDrawn + uint32(xxh3.Hash(wire.Words(nil, uint64(life), n))%(entry.MaxAccountNumber-numbersSkipped-lowestDrawn))
}

// SkipLostNumbers moves automatic numbering on, as the outpost's current life opens its incarnation.
func (s *State) SkipLostNumbers(accounts *money.Accounts, banks entry.AccountRanges) {
	if s.format.Get() < formats.V6 {
		s.skipBeforeFormat6(accounts.HighestAccount)
		return
	}
	// Each earlier life chose among the accounts that its cut kept, so its choices can be made again.
	var tried []entry.AccountRange
	for i := range s.Closings {
		if cut, ok := s.Closings[i].Cut(s.Home); ok && !cut.Vacant() {
			tried, _ = choosePlace(cut.Opens, accounts.OpenedNumbers(cut.Floor, numbersSkipped), banks, tried)
		}
	}
	tried, found := choosePlace(s.Closing.Life, accounts.OpenedNumbers(math.MaxInt64, numbersSkipped), banks, tried)
	if s.NumberedTo = tried[len(tried)-1].First - 1; banks.Has(s.NumberedTo + 1) {
		s.NumberedTo = placeBetween(banks, s.Closing.Life)
	}
	s.LastNumber = cmp.Or(found.Last, s.NumberedTo)
}

// placeBetween is where a tail's openings are numbered if banks have every place that was drawn. It is drawn
// from the second quarter of the longest run that they leave. Lost numbers are likeliest at that run's start, and the tail needs room.
func placeBetween(banks entry.AccountRanges, life entry.Incarnation) uint32 {
	first, length := uint32(entry.MaxAccountNumber), uint32(0)
	for r := range allNumbers.Without(banks).All {
		if n := r.Last - r.First + 1; n > length {
			first, length = r.First, n
		}
	}
	return first + length/4 + drawNumber(life, 0)%(length/4+1)
}

// numbersAfter has those that lost openings may have taken, if numbering stood at a number.
func numbersAfter(number uint32) entry.AccountRange {
	return entry.AccountRange{First: number + 1, Last: number + numbersSkipped}
}

// choosePlace adds a life's choices to those of earlier lives, up to the first that is clear of theirs, of the
// opened accounts and of the banks. Numbering jumps over a bank's range, so the numbers after one may be lost too. It also
// gives the whole run of clear numbers that has that choice, or none.
func choosePlace(life entry.Incarnation, opened, banks entry.AccountRanges, tried []entry.AccountRange) ([]entry.AccountRange, entry.AccountRange) {
	used := slices.Clone(tried)
	for _, r := range slices.AppendSeq(slices.Collect(opened.All), banks.All) {
		used = append(used, r, numbersAfter(r.Last))
	}
	unused := allNumbers.Without(entry.RangesOf(used...))
	for n, left := uint64(0), maxDraws; left > 0; n++ {
		place := numbersAfter(drawNumber(life, n))
		if banks.Has(place.First) && n < maxDraws*maxDraws {
			continue
		}
		tried, left = append(tried, place), left-1
		for r := range unused.All {
			if r.First <= place.First && place.Last <= r.Last {
				return tried, r
			}
		}
	}
	return tried, entry.AccountRange{}
}

// NumberAccount chooses the number of an account whose opening is authorized.
func (s *State) NumberAccount(accounts *money.Accounts) entry.Account {
	id := accounts.NextAccount(s.Numbering())
	if s.NumberedTo != 0 {
		s.NumberedTo = id.Number()
	}
	return id
}

// Numbering says where automatic numbering goes on.
func (s *State) Numbering() money.Numbering {
	n := money.Numbering{After: s.NumberedTo, SkippedTo: s.SkippedTo, FillGaps: s.format.Get() >= formats.V2}
	if s.Tail == nil && s.NumberedTo != 0 && s.format.Get() >= formats.V6 { // refusing a tail's opening would lose the payments after it
		n.UpTo = cmp.Or(s.LastNumber, entry.MaxAccountNumber)
	}
	return n
}
