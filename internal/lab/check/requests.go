package check

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// requests is what a replay knows of requests to pay (R32).
type requests struct {
	byID map[entry.ID]requested
	// counting is by a sender and a payer: their requests that may still count against the sender.
	counting map[accountPair][]countedRequest
}

type accountPair uint64

// requested is a request's terms, as the request or its answer has them. A lead can make the answer sort first.
type requested struct {
	sender, payer entry.Account
	// sum is 0 while only a decline has been seen.
	sum                   entry.Amount
	until                 entry.Time
	asked, answered, paid bool
}

type countedRequest struct {
	id     entry.ID
	lapses entry.Time
}

// The most requests that count, and the most of those that are not paid.
const mostRequests, mostUnpaid = 100, 20

func newRequests() requests {
	return requests{map[entry.ID]requested{}, map[accountPair][]countedRequest{}}
}

// answersRequest reports whether an entry pays or declines one.
func (r *record) answersRequest() bool {
	x := r.extras.Fields()
	return r.kind == entry.Decline || r.kind == entry.Payment && x.Sum == 0 && x.Until != 0
}

func (r *replay) noteRequest(e *record, id entry.ID, x entry.Extra) {
	if sender := r.own(e, e.from); e.amount != 0 || x.Sum <= 0 || e.to.None() || sender.frozen {
		r.fail(RuleRequest, "%s is a %s for %d, and its sender's freeze is %t", r.id(e), r.describe(e.fields()), x.Sum, sender.frozen)
	}
	r.matchRequest(e, id, requested{sender: e.from, payer: e.to, sum: x.Sum, until: x.Until, asked: true})
	pair := accountPair(e.from)<<32 | accountPair(e.to)
	counting := slices.DeleteFunc(r.terms.requests.counting[pair], func(c countedRequest) bool { return c.lapses <= e.accepted })
	counting = append(counting, countedRequest{id, max(x.Until, e.accepted+day)})
	r.terms.requests.counting[pair] = counting
	unpaid := 0
	for _, c := range counting {
		// The history doesn't show when a sender heard that another outpost had paid.
		if e.to.Home() == e.stream && !r.terms.requests.byID[c.id].paid {
			unpaid++
		}
	}
	if (len(counting) > mostRequests || unpaid > mostUnpaid) && !r.redated(e) {
		r.fail(RuleRequest, "%s floods %s, with %d requests that count", r.id(e), r.network.FormatAccount(e.to), len(counting))
	}
}

func (r *replay) noteAnswer(e *record, x entry.Extra) {
	r.own(e, e.from)
	switch known := r.terms.requests.byID[x.Other]; {
	case known.answered:
		r.fail(RuleRequest, "%s answers %s a second time", r.id(e), r.network.FormatID(x.Other))
	case x.Other.Stream != e.to.Home(), x.Other.Stream == e.stream && !known.asked, e.kind == entry.Decline && e.amount != 0:
		r.fail(RuleRequest, "%s is a %s, and %s is no request for that", r.id(e), r.describe(e.fields()), r.network.FormatID(x.Other))
	case e.accepted >= x.Until && !r.redated(e):
		r.fail(RuleRequest, "%s answers %s after its expiry", r.id(e), r.network.FormatID(x.Other))
	}
	r.matchRequest(e, x.Other, requested{sender: e.to, payer: e.from, sum: e.amount, until: x.Until, answered: true, paid: e.kind == entry.Payment})
}

// matchRequest compares what an entry says of a request with what an earlier one did.
func (r *replay) matchRequest(e *record, id entry.ID, now requested) {
	was, seen := r.terms.requests.byID[id]
	if seen && (was.sender != now.sender || was.payer != now.payer || was.until != now.until || (was.paid || now.paid) && was.sum != now.sum) {
		r.fail(RuleRequest, "the request %s and its answer differ, as %s shows: %+v and %+v", r.network.FormatID(id), r.id(e), was, now)
	}
	now.sum, now.asked, now.answered, now.paid = max(was.sum, now.sum), was.asked || now.asked, was.answered || now.answered, was.paid || now.paid
	r.terms.requests.byID[id] = now
}

func (q *requests) code(c *coder) {
	table(c, q.byID, compareIDs, func(id *entry.ID, r *requested) {
		c.id(id)
		number(c, &r.sender, &r.payer)
		number(c, &r.sum)
		number(c, &r.until)
		c.flags(&r.asked, &r.answered, &r.paid)
	})
	table(c, q.counting, cmp.Compare, func(pair *accountPair, counting *[]countedRequest) {
		number(c, pair)
		list(c, counting, func(r *countedRequest) {
			c.id(&r.id)
			number(c, &r.lapses)
		})
	})
}
