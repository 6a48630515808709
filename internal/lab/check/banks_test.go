package check

import (
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestABanksFeedIsJudged(t *testing.T) {
	own, other := entry.NewAccount(0, 1), entry.NewAccount(0, 2)
	deposit := FeedEntry{Entry: entry.Entry{Stamp: 1 << 62, Kind: entry.Deposit, To: own, Amount: 7}, ID: entry.ID{Number: 1}, Final: true}
	paid := FeedEntry{Entry: entry.Entry{Stamp: 1<<62 + 1, From: own, To: other, Amount: 3}, ID: entry.ID{Number: 2}, Final: true, Key: "k"}
	with := func(change func(*FeedEntry)) FeedEntry { e := paid; change(&e); return e }
	pending, lost := with(func(e *FeedEntry) { e.Final = false }), with(func(e *FeedEntry) { e.Final, e.ID.Number = false, 3 })
	for want, c := range map[string]struct {
		fed          []FeedEntry
		takenBack    []entry.ID
		limit, shown entry.Amount
	}{
		"":                  {[]FeedEntry{pending, lost, deposit, paid}, []entry.ID{{Number: 3}}, 7, 7},
		"not taken back":    {[]FeedEntry{deposit, paid, lost}, nil, 7, 7},
		"never came":        {[]FeedEntry{deposit, pending}, nil, 7, 7},
		"came again":        {[]FeedEntry{deposit, paid, paid}, nil, 7, 7},
		"final order":       {[]FeedEntry{paid, deposit}, nil, 7, 7},
		"didn't send":       {[]FeedEntry{deposit, with(func(e *FeedEntry) { e.Key = "j" })}, nil, 7, 7},
		"has no key":        {[]FeedEntry{deposit, pending, with(func(e *FeedEntry) { e.Key = "" })}, nil, 7, 7},
		"names none":        {[]FeedEntry{with(func(e *FeedEntry) { e.From = other })}, nil, 7, 7},
		"with a limit of 6": {[]FeedEntry{deposit, paid}, nil, 6, 7},
		"is shown 0":        {[]FeedEntry{deposit, paid}, nil, 7, 0},
	} {
		checker := New(network.Scaled(1, 1))
		b := checker.NewBank(0, entry.RangesOf(entry.AccountRange{First: 1, Last: 1}), c.limit)
		b.Sent("k", own, Fields{From: own, To: other, Amount: 3})
		b.Fed(nil, c.fed)
		b.Fed(c.takenBack, nil)
		b.Settle(entry.Packed{}.Append(0, []entry.Entry{deposit.Entry, paid.Entry}), c.shown)
		if found := checker.Findings(); (len(found) == 0) != (want == "") || want != "" && !strings.Contains(found[0].Detail, want) {
			t.Errorf("found %v, want %q", found, want)
		}
	}
}

func TestWhoMayLiftAFreezeIsJudged(t *testing.T) {
	own, accepted := entry.NewAccount(0, 1), Answer{Number: 1}
	for _, kind := range []entry.Kind{entry.Unfreeze, entry.Close} {
		for _, firstByBank := range []bool{false, true} {
			for _, answer := range []Answer{accepted, {Reason: "frozen_by_operator"}} {
				checker := New(network.Scaled(1, 1))
				b := checker.NewBank(0, entry.RangesOf(entry.AccountRange{First: 1, Last: 1}), 0)
				b.Managed(own, entry.Freeze, firstByBank, accepted)
				b.Managed(own, entry.Freeze, true, accepted)
				b.Managed(own, kind, true, answer)
				if right := firstByBank == (answer.Number != 0); right != (len(checker.Findings()) == 0) {
					t.Errorf("%v, first frozen by the bank: %t, answer %+v: found %v", kind, firstByBank, answer, checker.Findings())
				}
			}
		}
	}
}
