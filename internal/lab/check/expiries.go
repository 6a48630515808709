package check

import (
	"maps"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// Expiries judges which requests to pay a feed has given as expired. It is for one goroutine, and its feed must begin at the genesis.
type Expiries struct {
	Home entry.Outpost
	// Account is the feed's only one, unless it has all its outpost's.
	Account entry.Account

	checker *Checker
	// fed has the requests that the feed has given as entries, and expired those that it has given as expired.
	fed, expired map[requestKey]bool
}

// requestKey is what a request and its answer both say. It has no incarnation, which a restore can change between the two.
type requestKey struct {
	number        entry.Number
	sender, payer entry.Account
	until         entry.Time
}

func keyOfRequest(n entry.Number, e *entry.Entry) requestKey {
	return requestKey{n, e.From, e.To, e.Extras.Fields().Until}
}

// NewExpiries returns an Expiries that has read nothing.
func (c *Checker) NewExpiries(home entry.Outpost, account entry.Account) *Expiries {
	return &Expiries{home, account, c, map[requestKey]bool{}, map[requestKey]bool{}}
}

func (x *Expiries) has(a entry.Account) bool {
	return a == x.Account || x.Account.None() && a.Home() == x.Home
}

func (x *Expiries) fail(k requestKey, what string) {
	x.checker.Fail(RuleRequest, "a feed at %s: the request %s %s", x.checker.network.Name(x.Home), x.checker.id(k.sender.Home(), k.number), what)
}

// Fed takes the feed's next page.
func (x *Expiries) Fed(takenBack []entry.ID, entries, expired []FeedEntry) {
	for _, void := range takenBack {
		maps.DeleteFunc(x.expired, func(k requestKey, _ bool) bool {
			return k.sender.Home() == void.Stream || k.payer.Home() == void.Stream
		})
	}
	for _, e := range entries {
		if e.Kind == entry.Ask {
			x.fed[keyOfRequest(e.ID.Number, &e.Entry)] = true
		}
	}
	for _, e := range expired {
		k := keyOfRequest(e.ID.Number, &e.Entry)
		if !x.fed[k] {
			x.fail(k, "has expired, and the feed has not given it")
		} else if x.expired[k] {
			x.fail(k, "has expired twice")
		}
		x.expired[k] = true
	}
}

// Settle compares the feed, once it has caught up, with the whole history. It gives how many requests have expired in the feed.
func (x *Expiries) Settle(history entry.Packed) int {
	var counts [entry.MaxOutposts]entry.Number
	var clocks [entry.MaxOutposts]entry.Time
	asked, answered, newcomers := map[requestKey]bool{}, map[requestKey]bool{}, map[entry.Account]bool{}
	entries := history.Unpack(nil)
	for h := range history.Headers() {
		e, s := &entries[0], h.Stream()
		entries, counts[s], clocks[s] = entries[1:], counts[s]+1, max(clocks[s], e.AcceptedAt)
		switch terms := e.Extras.Fields(); {
		case e.Kind == entry.Open:
			newcomers[e.To] = e.Stamp > entry.OpeningsEnd(entry.TimeOf(x.checker.network.Genesis))
		case e.Kind == entry.Ask && (x.has(e.From) || x.has(e.To)):
			asked[keyOfRequest(counts[s], e)] = true
		case e.Kind == entry.Decline, e.Kind == entry.Payment && terms.Sum == 0 && terms.Until != 0:
			answered[requestKey{terms.Other.Number, e.To, e.From, terms.Until}] = true
		}
	}
	for k := range x.expired {
		if !asked[k] || answered[k] {
			x.fail(k, "has expired, but the history lacks it or has its answer")
		}
	}
	for k := range asked {
		// A second is above the precision of expiries. A restore can have lost the payer, whose number's next holder sees nothing.
		due := k.until.Add(time.Second) < min(clocks[k.sender.Home()], clocks[k.payer.Home()])
		isNew, opened := newcomers[k.payer]
		mayBeLost := !x.has(k.sender) && (isNew || !opened) && x.checker.Closings.Current(x.Home) != 0
		if due && !answered[k] && !x.expired[k] && !mayBeLost {
			x.fail(k, "never came as expired")
		}
	}
	return len(x.expired)
}
