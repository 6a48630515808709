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
		b.Sent("k", own, Fields{From: own, To: other, Amount: 3}, nil)
		b.Fed(nil, c.fed)
		b.Fed(c.takenBack, nil)
		b.Settle(entry.Packed{}.Append(0, []entry.Entry{deposit.Entry, paid.Entry}), c.shown)
		if found := checker.Findings(); (len(found) == 0) != (want == "") || want != "" && !strings.Contains(found[0].Detail, want) {
			t.Errorf("found %v, want %q", found, want)
		}
	}
}

// The account pays with a key as entry 1, and is closed into heir as entry 5. A shop of another bank has asked to capture 3 of one hold.
func TestOnlyForwardsAndOthersCapturesMayLackAKey(t *testing.T) {
	own, shop, heir := entry.NewAccount(0, 1), entry.NewAccount(0, 2), entry.NewAccount(0, 3)
	hold, otherHold := entry.ID{Number: 2}, entry.ID{Number: 3}
	row := func(n entry.Number, to entry.Account, extra entry.Extra) FeedEntry {
		return FeedEntry{Entry: entry.Entry{From: own, To: to, Amount: 3, Extras: extra.Pack()}, ID: entry.ID{Number: n}}
	}
	for name, c := range map[string]struct {
		FeedEntry
		excused bool
	}{
		"a forward":                       {row(6, heir, entry.Extra{}), true},
		"a payment from before its end":   {row(4, heir, entry.Extra{}), false},
		"a later one to another account":  {row(6, shop, entry.Extra{}), false},
		"a refund to the heir":            {row(6, heir, entry.Extra{Other: hold}), false},
		"the shop's capture":              {row(4, shop, entry.Extra{Other: hold, Sum: 9}), true},
		"a capture of as much of another": {row(4, shop, entry.Extra{Other: otherHold, Sum: 9}), false},
	} {
		checker := New(network.Scaled(1, 1))
		b := checker.NewBank(0, entry.RangesOf(entry.AccountRange{First: 1, Last: 1}), 0)
		b.Sent("k", own, Fields{From: own, To: shop, Amount: 3}, nil)
		b.Sent("j", shop, Fields{From: own, To: shop, Amount: 3}, &hold)
		keyed, closure := row(1, shop, entry.Extra{}), row(5, heir, entry.Extra{})
		keyed.Key, closure.Kind = "k", entry.Close
		if b.Fed(nil, []FeedEntry{keyed, closure, c.FeedEntry}); c.excused != (len(checker.Findings()) == 0) {
			t.Errorf("for %s with no key, it found %v", name, checker.Findings())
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

func TestOnlyAPaymentThatItsBankDidNotSendMayLackAKey(t *testing.T) {
	own, other, hold := entry.NewAccount(0, 1), entry.NewAccount(0, 2), entry.ID{Number: 1}
	fed := func(n entry.Number, e entry.Entry, key string) FeedEntry {
		e.From, e.To = own, other
		return FeedEntry{Entry: e, ID: entry.ID{Number: n}, Key: key}
	}
	for name, last := range map[string]entry.Entry{
		"to a closed account's heir":  {Amount: 3},
		"a capture that both ask for": {Amount: 3, Extras: entry.Extra{Sum: 5, Other: hold}.Pack()},
	} {
		for _, sender := range []entry.Account{own, other} {
			checker := New(network.Scaled(1, 1))
			b := checker.NewBank(0, entry.RangesOf(entry.AccountRange{First: 1, Last: 1}), 0)
			b.Sent("k", own, Fields{From: own, To: other, Amount: 3}, nil)
			b.Sent("theirs", other, Fields{From: own, To: other, Amount: 3}, &hold)
			b.Fed(nil, []FeedEntry{fed(2, entry.Entry{Amount: 3}, "k"), fed(3, entry.Entry{Kind: entry.Close}, ""), fed(4, last, "")})
			b.Accepted(sender, 4)
			if found := checker.Findings(); (len(found) > 0) != (sender == own) {
				t.Errorf("%s, sent by %v: %v", name, sender, found)
			}
		}
	}
}
