package recovery

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/money"
)

// This file only replays logs of earlier formats, or raises their state.

// LeaveLostNumbers is called as Format6 begins. An earlier format may have taken a restored
// outpost's numbering over a bank's range, to the very numbers with which a lost life had gone on.
func (s *State) LeaveLostNumbers(accounts *money.Accounts, banks entry.AccountRanges) {
	for r := range banks.All {
		if lost := numbersAfter(r.Last); lost.First <= s.NumberedTo && s.NumberedTo <= lost.Last {
			s.SkipLostNumbers(accounts, banks)
			return
		}
	}
}

// BoundSettledTail is called as Format7 begins. An earlier format kept no record of where the entries that were
// made again end, but if the tail is settled, none can follow the stream's present end.
func (s *State) BoundSettledTail(home entry.Outpost, count entry.Number) {
	if s.Tail == nil && !s.Marked && !s.Unfit() && s.Closings.BeginsWithTail(home, count+1) {
		s.FirstNew = append(slices.Clip(s.FirstNew), s.Closings.Name(home, count+1))
	}
}

func (s *State) skipBeforeFormat6(highest uint32) {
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
