// Package positions works out what banks have paid each other, and what each holds (R29).
//
// Entries of the kind Assign say whose each account is. An entry counts for the banks that had its accounts at its place in
// the final order, so the figures are a function of the final history alone. The only replicated state is the list of
// those entries: the caller must Add each that it comes to hold, and Cut those that a restore takes out.
// No payment does any work for this package.
package positions

import (
	"cmp"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/part"
)

// Part is the assignments' part of the ledger.
var Part = part.Define[State, struct{}]("assignments")

// Assignment is an entry of the kind Assign.
type Assignment struct {
	Stream entry.Outpost
	Number entry.Number
	Stamp  entry.Stamp
	entry.Assignment
	// ByName says that the outpost's own assignment is from format 8 on. Until then, a bank whose accounts all got another name stayed itself.
	ByName bool `json:",omitempty"`
}

// AssignmentOf reads entry n of a stream.
func AssignmentOf(stream entry.Outpost, n entry.Number, e *entry.Entry) (Assignment, error) {
	a, err := entry.ParseAssignment(e.Memo)
	return Assignment{Stream: stream, Number: n, Stamp: e.Stamp, Assignment: a}, err
}

// precedes reports whether the assignment sorts before a stream's entry with a stamp.
func (a *Assignment) precedes(stamp entry.Stamp, stream entry.Outpost) bool {
	return a.Stamp < stamp || a.Stamp == stamp && a.Stream < stream
}

// State has the assignments of all streams that are held, each stream's in order.
type State struct {
	part.List[Assignment]
	// found only spares Handovers its work.
	found atomic.Pointer[foundHandovers]
}

// Cut forgets a stream's assignments after kept.
func (s *State) Cut(stream entry.Outpost, kept entry.Number) {
	s.Drop(func(a Assignment) bool { return a.Stream == stream && a.Number > kept })
}

// Holdings gives each name its account numbers at one outpost. Those that were never assigned are in none.
type Holdings map[string]entry.AccountRanges

// HoldingsAfter follows the assignments among the first entries of a stream.
func HoldingsAfter(all []Assignment, stream entry.Outpost, count entry.Number) Holdings {
	own := slices.DeleteFunc(slices.Clone(all), func(a Assignment) bool { return a.Stream != stream || a.Number > count })
	l := lotsOf(own, 0)
	holders, runs := make([]*Assignment, len(l)), map[string][]entry.AccountRange{}
	for i := range own {
		runs[own[i].Bank] = nil
		for lot, end := l.span(&own[i]); lot < end; lot++ {
			holders[lot] = &own[i]
		}
	}
	for lot, a := range holders {
		if a != nil {
			runs[a.Bank] = append(runs[a.Bank], l.numbers(lot))
		}
	}
	h := make(Holdings, len(runs))
	for name, held := range runs {
		h[name] = entry.RangesOf(held...)
	}
	return h
}

// NameOf gives the name that has all of some accounts, or "".
func (h Holdings) NameOf(accounts entry.AccountRanges) string {
	for name, has := range h {
		if !accounts.Empty() && has.Has(accounts.At(0)) && has.Includes(accounts) {
			return name
		}
	}
	return ""
}

// finalOrder gives the assignments among the first entries of each stream, as the history has them.
func finalOrder(all []Assignment, counts []entry.Number) []Assignment {
	final := slices.DeleteFunc(slices.Clone(all), func(a Assignment) bool { return a.Number > counts[a.Stream] })
	slices.SortFunc(final, func(a, b Assignment) int {
		return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Number, b.Number))
	})
	return final
}

// lots divides all accounts into runs that no assignment cuts through. It has the first account of each, in order.
type lots []entry.Account

func lotsOf(all []Assignment, outposts int) (l lots) {
	for home := range entry.Outpost(outposts) {
		l = append(l, entry.NewAccount(home, 0), entry.NewAccount(home, 1))
	}
	for _, a := range all {
		if l = append(l, entry.NewAccount(a.Stream, a.First)); a.Last < entry.MaxAccountNumber {
			l = append(l, entry.NewAccount(a.Stream, a.Last+1))
		}
	}
	slices.Sort(l)
	return slices.Compact(l)
}

// of gives an account's lot. It takes no branch that depends on the account, since no processor could predict one.
func (l lots) of(id entry.Account) (lot int) {
	for n := len(l); n > 1; {
		half := n / 2
		lot += half & int((int64(l[lot+half])-int64(id)-1)>>63)
		n -= half
	}
	return lot
}

// numbers gives a lot's account numbers, if all the lots are of one outpost.
func (l lots) numbers(lot int) entry.AccountRange {
	run := entry.AccountRange{First: l[lot].Number(), Last: entry.MaxAccountNumber}
	if lot+1 < len(l) {
		run.Last = l[lot+1].Number() - 1
	}
	return run
}

// span gives the lots of an assignment's accounts.
func (l lots) span(a *Assignment) (first, end int) {
	return l.of(entry.NewAccount(a.Stream, a.First)), l.of(entry.NewAccount(a.Stream, a.Last)) + 1
}
