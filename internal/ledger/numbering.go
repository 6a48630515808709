package ledger

import "meridian.example/meridian/internal/base/entry"

// numbersSkipped is how many lost openings a restore allows for.
const numbersSkipped = 1_000_000

// skipLostNumbers moves automatic numbering past the openings that a restore may
// have lost unheard, whose numbers payers still have. An earlier restore's skip
// may have left no trace in the stream, so it skips once for each restore so far.
func (s *state) skipLostNumbers() {
	s.SkippedTo = uint32(min(uint64(s.HighestAccount)+numbersSkipped*uint64(len(s.Restorations)), entry.MaxAccountNumber))
}

// nextAccount gives the account to open for a request that names none, or none if
// no number is left. It is the one after the highest that was used or skipped. Once
// the last number of all is taken, it is the lowest that no entry has ever named.
func (l *Ledger) nextAccount() entry.Account {
	if highest := max(l.state.HighestAccount, l.state.SkippedTo); highest < entry.MaxAccountNumber {
		return entry.NewAccount(l.home, highest+1)
	}
	for as := &l.accounts; l.state.Format >= Format2 && as.namedUpTo < entry.MaxAccountNumber; as.namedUpTo++ {
		if id := entry.NewAccount(l.home, as.namedUpTo+1); as.Find(id) == nil {
			return id
		}
	}
	return entry.NewAccount(l.home, 0)
}
