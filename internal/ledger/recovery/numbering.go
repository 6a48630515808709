package recovery

import (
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
// clear of every place where it is known to have stood.

const (
	// numbersSkipped is how many lost openings a restore allows for.
	numbersSkipped = 1_000_000
	// lowestDrawn keeps clear of the numbers of an outpost that was never restored, and of those that people choose.
	lowestDrawn = 10_000_000
	// maxDraws ends the search when so many restores have been that no place is clear.
	maxDraws = 64
)

// drawNumber gives an incarnation's nth choice of a place.
func drawNumber(life entry.Incarnation, n uint64) uint32 {
	return lowestDrawn + uint32(xxh3.Hash(wire.Words(nil, uint64(life), n))%(entry.MaxAccountNumber-numbersSkipped-lowestDrawn))
}

// SkipLostNumbers moves automatic numbering on, as the outpost's current life opens its incarnation.
func (s *State) SkipLostNumbers(highest uint32) {
	// Earlier formats skipped from the highest number, once for each restore so far.
	skippedTo := uint32(min(uint64(highest)+numbersSkipped*uint64(len(s.Restorations)), entry.MaxAccountNumber))
	if s.format.Get() < formats.V4 {
		s.SkippedTo = skippedTo
		return
	}
	stood := []uint32{s.NumberedTo}
	for at := highest; at <= skippedTo; at += numbersSkipped {
		stood = append(stood, at)
	}
	for i := range s.Closings {
		if cut, ok := s.Closings[i].Cut(s.Home); ok {
			stood = append(stood, drawNumber(cut.Opens, 0))
		}
	}
	for n := range uint64(maxDraws) {
		s.NumberedTo = drawNumber(s.Closing.Life, n)
		if !slices.ContainsFunc(stood, func(at uint32) bool { return max(at, s.NumberedTo)-min(at, s.NumberedTo) < numbersSkipped }) {
			return
		}
	}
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
	return money.Numbering{After: s.NumberedTo, SkippedTo: s.SkippedTo, FillGaps: s.format.Get() >= formats.V2}
}
