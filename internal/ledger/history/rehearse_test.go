package history

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/entry"
)

// Each debit is judged by itself: it may count its own stream's earlier entries, and the credits that are before it by both stamp and date.
func TestARehearsalByDateFindsJustWhatEachAccountLacks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		account := func(home int) entry.Account {
			return entry.NewAccount(entry.Outpost(home), rapid.Uint32Range(1, 2).Draw(t, "account"))
		}
		streams, want := make(plainStreams, 3), map[entry.Account]entry.Amount{}
		for s := range streams {
			lead, date := rapid.Int64Range(0, 30).Draw(t, "lead"), int64(10)
			for range rapid.IntRange(0, 12).Draw(t, "entries") {
				date += rapid.Int64Range(1, 5).Draw(t, "gap")
				streams[s] = append(streams[s], entry.Entry{
					Stamp: entry.Stamp(3*(date+lead)) + entry.Stamp(s), AcceptedAt: entry.Time(date), Amount: entry.Amount(rapid.IntRange(1, 9).Draw(t, "amount")),
					From: account(s), To: account(rapid.IntRange(0, 2).Draw(t, "home")),
				})
			}
		}
		all := slices.Concat(streams...)
		for _, debit := range all {
			var lacks entry.Amount
			for _, e := range all {
				if e.From == debit.From && e.Stamp <= debit.Stamp {
					lacks += e.Amount
				}
				if e.To == debit.From && e.Stamp < debit.Stamp && e.AcceptedAt <= debit.AcceptedAt {
					lacks -= e.Amount
				}
			}
			if lacks > want[debit.From] {
				want[debit.From] = lacks
			}
		}

		r := Rehearsal{Home: 1, Spendable: slices.Repeat([]entry.Stamp{Endless}, 3), Hosts: Hosts{{After: entry.Stamp(rapid.IntRange(0, 300).Draw(t, "split"))}}, ByDate: 1}
		held := rapid.IntRange(0, len(streams[r.Home])).Draw(t, "held")
		streams[r.Home], r.Tail = streams[r.Home][:held], streams[r.Home][held:]
		for _, stream := range streams {
			r.Counts = append(r.Counts, entry.Number(len(stream)))
		}
		short, err := r.Play(streams, Origin(3), maps.All(map[entry.Account]entry.Amount{}))
		got := map[entry.Account]entry.Amount{}
		for _, s := range short {
			if got[s.Account] += s.Amount; s.InTail != 0 && r.Tail[s.InTail-1].Stamp != s.By+1 {
				t.Fatalf("%+v names the wrong entry of the tail", s)
			}
		}
		if err != nil || !maps.Equal(got, want) {
			t.Fatalf("the shortfalls add up to %v, want %v: %v", got, want, err)
		}
	})
}

// The spender has a lead, and spent 9 of a lost credit on arrival. A credit of 4 is final before that, but is dated after it.
func TestAFinalCreditThatIsDatedLaterHidesNoCreditThatWasSpentOnArrival(t *testing.T) {
	payer, spender := entry.NewAccount(0, 1), entry.NewAccount(1, 1)
	streams := plainStreams{
		{{Stamp: 10, AcceptedAt: 10, From: payer, To: spender, Amount: 1}, {Stamp: 50, AcceptedAt: 50, From: payer, To: spender, Amount: 4}},
		{{Stamp: 70, AcceptedAt: 20, From: spender, To: payer, Amount: 10}, {Stamp: 110, AcceptedAt: 60, From: spender, To: payer, Amount: 4}},
	}
	r := Rehearsal{Counts: []entry.Number{2, 2}, Spendable: []entry.Stamp{Endless, Endless}, ByDate: 60, OnArrival: 1 << 1}
	for final, paid := range []entry.Amount{0, 1, 5} { // outposts begin at different points, and must agree
		from := Point{Counts: []entry.Number{entry.Number(final), 0}}
		short, err := r.Play(streams, from, maps.All(map[entry.Account]entry.Amount{payer: 5 - paid, spender: paid}))
		if want := []Shortfall{{Account: spender, Amount: 9, By: 69, Spent: 20}}; err != nil || !slices.Equal(short, want) {
			t.Errorf("after %d final entries, the shortfalls are %+v: %v", final, short, err)
		}
	}
}
