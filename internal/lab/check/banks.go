package check

import (
	"maps"

	"meridian.example/meridian/internal/base/entry"
)

// FeedEntry is what a feed said of one entry.
type FeedEntry struct {
	entry.Entry
	ID    entry.ID
	Final bool
	Key   string
}

// Bank judges what a bank has read in the feed of all its accounts, and how much it has brought in. It is for one goroutine, and keeps every entry.
type Bank struct {
	Home     entry.Outpost
	Accounts entry.AccountRanges
	// Limit is the most that its net deposits may ever come to.
	Limit entry.Amount

	checker *Checker
	// fed is by id, with no incarnation.
	fed  map[entry.ID]FeedEntry
	sent map[string]Fields
	// captured has what the payees of other banks have asked of its accounts' holds. Their keys are not for it to see.
	captured map[capture]bool
	// locked has the accounts that an operator has frozen.
	locked map[entry.Account]bool
	// closures has the number of the first closure of one account into another, after which the outpost sends money on with no key.
	closures map[[2]entry.Account]entry.Number
	// ordered has the numbers that its own requests were answered with, and unkeyed those of its accounts' payments that came with no key. None may be in both.
	ordered, unkeyed map[entry.Number]bool
	// last is the latest final entry, and firstKeyed the first own entry that had a key.
	last       FeedEntry
	firstKeyed entry.Number
	restored   bool
}

type capture struct {
	hold   entry.ID
	amount entry.Amount
}

// NewBank returns a Bank that has read nothing. Its feed must begin at the genesis.
func (c *Checker) NewBank(home entry.Outpost, accounts entry.AccountRanges, limit entry.Amount) *Bank {
	return &Bank{
		Home: home, Accounts: accounts, Limit: limit, checker: c, fed: map[entry.ID]FeedEntry{}, sent: map[string]Fields{},
		captured: map[capture]bool{}, locked: map[entry.Account]bool{}, closures: map[[2]entry.Account]entry.Number{},
		ordered: map[entry.Number]bool{}, unkeyed: map[entry.Number]bool{},
	}
}

// Has reports whether an account is the bank's.
func (b *Bank) Has(a entry.Account) bool { return a.Home() == b.Home && b.Accounts.Has(a.Number()) }

// Sent notes a request that anyone has sent, under a key of the sender's. of is the entry that it names, if any.
func (b *Bank) Sent(key string, sender entry.Account, f Fields, of *entry.ID) {
	if b.Has(sender) {
		b.sent[key] = f
	} else if b.Has(f.From) && of != nil {
		b.captured[capture{*of, f.Amount}] = true
	}
}

// Accepted notes the entry that a request has made, under a key of the sender's. It is for networks with no restores.
func (b *Bank) Accepted(sender entry.Account, n entry.Number) {
	if b.Has(sender) {
		b.ordered[n] = true
		b.requireKey(n)
	}
}

func (b *Bank) requireKey(n entry.Number) {
	if b.ordered[n] && b.unkeyed[n] {
		b.fail(entry.ID{Stream: b.Home, Number: n}, "has no key, though its bank sent it")
	}
}

// Managed takes the answer to a freeze, an unfreeze or a closure, which the bank or else an operator has sent. An account's calls must not overlap.
func (b *Bank) Managed(account entry.Account, kind entry.Kind, byBank bool, a Answer) {
	barred := byBank && kind != entry.Freeze && b.locked[account]
	if barred != (a.Reason == "frozen_by_operator") {
		b.checker.Fail(RuleFreeze, "the %s of %s got %+v; sent by its bank: %t, frozen by an operator: %t", kind, b.checker.network.FormatAccount(account), a, byBank, b.locked[account])
	}
	if a.Number != 0 && !byBank {
		b.locked[account] = kind == entry.Freeze
	}
}

func (b *Bank) fail(id entry.ID, what string) {
	b.checker.Fail(RuleFeed, "the feed of a bank at %s: %s %s", b.checker.network.Name(b.Home), b.checker.network.FormatID(id), what)
}

// Fed takes the feed's next page.
func (b *Bank) Fed(takenBack []entry.ID, entries []FeedEntry) {
	for _, void := range takenBack {
		b.restored = true
		maps.DeleteFunc(b.fed, func(id entry.ID, _ FeedEntry) bool { return id.Stream == void.Stream && id.Number >= void.Number })
	}
	for _, e := range entries {
		place := entry.ID{Stream: e.ID.Stream, Number: e.ID.Number}
		switch earlier, seen := b.fed[place]; {
		case !b.Has(e.From) && !b.Has(e.To):
			b.fail(e.ID, "names none of its accounts")
		case seen && (earlier.Final || !e.Final):
			b.fail(e.ID, "came again")
		case seen && (earlier.ID != e.ID || earlier.Entry != e.Entry):
			b.fail(e.ID, "has changed, and was not taken back")
		case e.Final && !b.restored && (e.Stamp < b.last.Stamp || e.Stamp == b.last.Stamp && e.ID.Stream < b.last.ID.Stream):
			b.fail(e.ID, "is out of the final order")
		}
		if b.fed[place] = e; e.Final {
			b.last = e
		}
		b.checkKey(&e)
	}
}

func (b *Bank) checkKey(e *FeedEntry) {
	route, of := [2]entry.Account{e.From, e.To}, e.Extras.Fields().Other
	if e.Kind == entry.Payment && e.Key == "" && b.Has(e.From) && b.firstKeyed != 0 && e.ID.Number >= b.firstKeyed {
		b.unkeyed[e.ID.Number] = true
		b.requireKey(e.ID.Number)
	}
	closure, closed := b.closures[route]
	switch sent := b.sent[e.Key]; {
	case e.Kind == entry.Close && (!closed || e.ID.Number < closure):
		b.closures[route] = e.ID.Number
	case e.Kind != entry.Payment, e.Key == "" && closed && e.ID.Number > closure && of == entry.ID{}:
	case e.Key != "" && (sent.From != e.From || sent.To != e.To || sent.Amount != e.Amount):
		b.fail(e.ID, "has a key that its bank didn't send it with")
	case e.Key != "" && b.firstKeyed == 0:
		b.firstKeyed = e.ID.Number
	case e.Key == "" && e.Reserves() < 0 && b.captured[capture{of, e.Amount}]:
	case e.Key == "" && b.Has(e.From) && !b.restored && b.firstKeyed != 0 && e.ID.Number >= b.firstKeyed:
		b.fail(e.ID, "has no key")
	}
}

// CaughtUp follows a page that had no more to give. The receipt is one that the bank's outpost had given before that page was asked for.
func (b *Bank) CaughtUp(r Receipt) {
	id := entry.ID{Stream: b.Home, Number: r.Number}
	if _, seen := b.fed[id]; !seen && (b.Has(r.From) || b.Has(r.To)) {
		b.fail(id, "was acknowledged, and is missing")
	}
}

// Settle compares the feed, once it has caught up, with the whole history, and so too the net deposits that the bank's outpost shows.
func (b *Bank) Settle(history entry.Packed, shown entry.Amount) {
	var counts [entry.MaxOutposts]entry.Number
	var net entry.Amount
	entries, unmatched := history.Unpack(nil), maps.Clone(b.fed)
	for h := range history.Headers() {
		e := entries[0]
		entries = entries[1:]
		if counts[h.Stream()]++; !b.Has(e.From) && !b.Has(e.To) {
			continue
		}
		place := entry.ID{Stream: h.Stream(), Number: counts[h.Stream()]}
		if id, fed := b.checker.Closings.Name(place.Stream, place.Number), b.fed[place]; !fed.Final || fed.ID != id || fed.Entry != e {
			b.fail(id, "never came as final")
		}
		delete(unmatched, place)
		if e.Kind == entry.Withdrawal {
			net -= e.Amount
		} else if e.Kind == entry.Deposit || e.Kind == entry.Open && e.Stamp > entry.OpeningsEnd(entry.TimeOf(b.checker.network.Genesis)) {
			if net += e.Amount; net > b.Limit {
				b.checker.Fail(RuleDeposits, "%s takes its bank to %d, with a limit of %d", b.checker.id(place.Stream, place.Number), net, b.Limit)
			}
		}
	}
	for _, e := range unmatched {
		b.fail(e.ID, "is in no history, and was not taken back")
	}
	if net != shown {
		b.checker.Fail(RuleDeposits, "a bank at %s has brought in %d, and is shown %d", b.checker.network.Name(b.Home), net, shown)
	}
}
