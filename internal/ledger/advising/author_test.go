package advising

import (
	"iter"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// evenStreams each have an entry at every stamp, and no account has credits.
type evenStreams struct{ Streams }

func (evenStreams) CountAt(_ entry.Outpost, stamp entry.Stamp) (entry.Number, error) {
	return entry.Number(stamp), nil
}

func (evenStreams) Len() int { return 0 }

func (evenStreams) FinalCredit(entry.Account) entry.Total { return entry.Total{} }

func (evenStreams) FinalCredits(entry.Outpost) iter.Seq2[entry.Account, entry.Total] {
	return func(func(entry.Account, entry.Total) bool) {}
}

func TestARoundLeavesToTheFinalizerWhatItIsAboutToSum(t *testing.T) {
	const final, others = 10, 1000
	for receiver, want := range map[entry.Stamp]entry.Stamp{final: others, final + 50: others, others - 1: final, others + 1: final} {
		var a Author
		err := a.Schedule(&Outlook{
			Behind: 1 << 1, Usable: []entry.Stamp{others, receiver}, StepEntries: 100, Streams: evenStreams{}, Accounts: evenStreams{},
			Final: history.Point{Stamp: final, Counts: []entry.Number{final, final}},
			Limit: func() (entry.Stamp, error) { return history.Endless, nil },
		})
		if err != nil || a.Drafts[0].Through != want {
			t.Errorf("with the receiver's watermark at %d the drafts are %+v, want one through %d: %v", receiver, a.Drafts, want, err)
		}
	}
}
