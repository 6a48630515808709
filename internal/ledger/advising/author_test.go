package advising

import (
	"fmt"
	"iter"
	"math/rand/v2"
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

func (evenStreams) FinalCreditsOf(ids []entry.Account) []entry.Total {
	return make([]entry.Total, len(ids))
}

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

// The receiver's own backlog has come, so weeks of entries are being made final. One late round then has more than a step's worth to sum.
func TestALateRoundDoesNotWaitForAFinalizerThatIsFarBehind(t *testing.T) {
	const final, advised, now = 10, 1_000_000, 1_000_101
	a := Author{Drafts: []Draft{{Receiver: 1, Through: advised, Summed: []entry.Number{advised, 0}}}}
	err := a.Schedule(&Outlook{
		Behind: 1 << 1, Usable: []entry.Stamp{now, now}, StepEntries: 100, Streams: evenStreams{}, Accounts: evenStreams{}, KeepsAhead: true,
		Final: history.Point{Stamp: final, Counts: []entry.Number{final, final}},
		Limit: func() (entry.Stamp, error) { return history.Endless, nil },
	})
	if err != nil || a.Drafts[0].Through != now {
		t.Errorf("the drafts are %+v, want one through %d: %v", a.Drafts, now, err)
	}
}

// BenchmarkARound writes an advice when a million accounts have been paid, and the receiver has confirmed all but some.
func BenchmarkARound(b *testing.B) {
	const accounts = 1_000_000
	a := new(Author)
	a.totals[1] = newTotals(1)
	for i, n := range rand.New(rand.NewPCG(1, 0)).Perm(accounts) {
		a.totals[1].set(entry.NewAccount(1, uint32(n+1)), row{entry.Total{Lo: 3000_00}, entry.Stamp(i + 2)})
	}
	for _, changed := range []entry.Stamp{accounts, 1000} {
		b.Run(fmt.Sprint(int(changed)), func(b *testing.B) {
			d := Draft{Receiver: 1, Base: accounts + 1 - changed}
			write := func() {
				if _, err := a.write(&d, evenStreams{}, 0); err != nil {
					b.Fatal(err)
				}
			}
			for write(); b.Loop(); {
				write()
			}
		})
	}
}
