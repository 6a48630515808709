package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/money"
)

// numbersSkipped is how many lost openings a restore allows for.
const numbersSkipped = 1_000_000

// skipLostNumbers moves automatic numbering past the openings that a restore may
// have lost unheard, whose numbers payers still have. An earlier restore's skip
// may have left no trace in the stream, so it skips once for each restore so far.
func (s *recoveryState) skipLostNumbers(highest uint32) {
	s.SkippedTo = uint32(min(uint64(highest)+numbersSkipped*uint64(len(s.Restorations)), entry.MaxAccountNumber))
}

func (s *recoveryState) numbering() money.Numbering {
	return money.Numbering{SkippedTo: s.SkippedTo, FillGaps: s.format.get() >= Format2}
}
