package holding_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// hearOnly gives an outpost some single entries of another's, which may lie beyond gaps.
func hearOnly(o, from *Outpost, numbers ...entry.Number) {
	from.Tick(time.Second)
	var step ledger.Step
	for _, n := range numbers {
		piece, err := from.Summary().View.Piece(from.Self, n, n, true)
		Must(o.T, err)
		step.Pieces = append(step.Pieces, piece)
	}
	o.Step(step)
}

// catchUp adds a feed's rows to the count of each number's, and gives the expiries. No expiry may come before its request.
func (r *expiryReader) catchUp(given map[entry.Number]int) (expired int) {
	r.at.T.Helper()
	for more := true; more; {
		page, err := r.at.FollowExpiries(r.feed, r.cursor)
		Must(r.at.T, err)
		for _, row := range page.Rows {
			given[row.Number]++
		}
		for _, row := range page.Expired {
			Want(r.at.T, "how often an expired request has come", given[row.Number], 1)
		}
		r.cursor, more, expired = page.Next, len(page.Rows) > 0 || page.More, expired+len(page.Expired)
	}
	return expired
}

// The third outpost stays dark, so that nothing becomes final.
func TestARequestThatWasOvertakenComesBeforeItsExpiry(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	payer, given := followExpiries(mars, tenant, false, ledger.Bound{}), map[entry.Number]int{}
	request := earth.Request(ask(landlord, tenant, Day)).Number
	live := earth.Pay(landlord, tenant, 1).Number
	hearOnly(mars, earth, live)
	payer.catchUp(given)
	Want(t, "how often the live payment has come", given[live], 1)

	earth.Tick(2 * Day)
	mars.Tick(2 * Day)
	mars.Hear(earth)
	Want(t, "the expiries", payer.catchUp(given), 1)
	Want(t, "how often the live payment has come", given[live], 1)
	Converge(all)
	Want(t, "the expiries", payer.catchUp(given), 0)
	Want(t, "how often the request has come once it is final", given[request], 2)
}

func TestEveryPendingEntryComesOnceThroughMoreGapsThanACursorHolds(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	payee, given := followExpiries(mars, tenant, false, ledger.Bound{}), map[entry.Number]int{}
	payee.feed.Limit = 300
	payee.feed.Read = func(cursor []byte) (ledger.Page, error) { return mars.Feed(tenant, cursor, 300) }
	batch := &ledger.Batch{}
	for i := range 1200 {
		batch.Requests = append(batch.Requests, ledger.Request{Key: earth.NewKey(), From: Account(Earth, uint32(1+i%2)), To: tenant, Amount: 1})
	}
	answers := earth.Submit(batch)
	var everyOther []entry.Number
	for i := 1; i < len(answers); i += 2 {
		everyOther = append(everyOther, answers[i].Number)
	}
	hearOnly(mars, earth, everyOther...)
	payee.catchUp(given)
	Want(t, "the payments from beyond gaps", len(given), 512)
	mars.Hear(earth)
	payee.catchUp(given)
	for _, a := range answers {
		Want(t, "how often a payment has come", given[a.Number], 1)
	}
}
