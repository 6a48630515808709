package query

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/storage/calendar"
)

// The expiry of a request to pay makes no entry, so a feed finds it in the calendar. Once the other account's home has been heard
// up to a time, every request that expires by then is here, and so is its answer. The feed therefore keeps a place for each
// outpost, and a dark one holds up only its own requests.

// ExpiryFeed adds expiries to the pages of a feed at its accounts' home.
type ExpiryFeed struct {
	// Account is the feed's, unless it has many Accounts.
	Account  entry.Account
	Accounts entry.AccountRanges
	// Asked says that the reader wants expiries. Any other's cursor only keeps its place among them.
	Asked bool
	Limit int
	// Read gives a page of the feed itself.
	Read func(cursor []byte) (Page, error)
}

// expiryPlaces is how far a feed has come through the expiries, by the outpost of each request's other account.
type expiryPlaces struct {
	start calendar.Place
	done  []calendar.Place
}

// expiriesCursor begins a cursor that has such places.
const expiriesCursor = 'x'

// ExpiriesSince has a new feed's cursor begin its expiries at the feed's start, or with those that are not yet certain. Any other cursor gets them all.
func (qs *Queries) ExpiriesSince(since Bound, cursor []byte) ([]byte, error) {
	certain, err := qs.expiriesCertain() // before the moment, which then has every entry that this vouches for
	at := qs.current()
	if err != nil || at.format < formats.V7 { // there are no requests yet, and an older replica would refuse the cursor
		return cursor, err
	}
	start, byOutpost := entry.Time(max(since.time(), 0)), []entry.Time(nil)
	if since == (Bound{}) {
		start, byOutpost = at.reading, certain
	} else if since.Accepted == 0 {
		if start, byOutpost, err = qs.expiriesInOrder(at, since, certain); err != nil {
			return nil, err
		}
	}
	places := expiryPlaces{start: holding.BeforeExpiry(start)}
	for _, from := range byOutpost {
		if places.done = append(places.done, holding.BeforeExpiry(from)); from != 0 {
			places.start.At = min(places.start.At, holding.BeforeExpiry(from).At)
		}
	}
	return places.before(cursor), nil
}

// expiriesInOrder gives the time of a position or a stamp, and where each outpost's expiries begin for a feed from there.
// That is earlier if the feed may have a request that was accepted earlier, and stamped ahead.
func (qs *Queries) expiriesInOrder(at moment, since Bound, certain []entry.Time) (start entry.Time, byOutpost []entry.Time, _ error) {
	first, err := qs.feedStart(at, since)
	if err != nil {
		return 0, nil, err
	}
	start = entry.Time(max(since.time(), 0))
	earliest := entry.Fit(slices.Clone(certain), len(first.seen))
	for s, n := range first.seen {
		last, _, badLast := at.view.Get(entry.Outpost(s), n)
		next, held, badNext := at.view.Get(entry.Outpost(s), n+1)
		if err := cmp.Or(badLast, badNext); err != nil {
			return 0, nil, err
		}
		if since.Position != 0 {
			start = max(start, last.AcceptedAt)
		}
		if held {
			earliest[s] = next.AcceptedAt
		}
	}
	for _, from := range earliest {
		byOutpost = append(byOutpost, min(start, from, earliest[qs.Home]))
	}
	return start, byOutpost, nil
}

// expiriesCertain gives for each outpost the time before which an unanswered request between there and here has expired for good.
func (qs *Queries) expiriesCertain() ([]entry.Time, error) {
	summary := qs.Summary()
	certain, err := qs.acceptedBefore(summary)
	for o := range certain {
		if certain[o] = min(certain[o], summary.Reading); summary.Roster.Vacant.Has(entry.Outpost(o)) { // one may have joined unheard
			certain[o] = 0
		}
	}
	return certain, err
}

// FollowExpiries gives a feed's next page, with the requests that have Expired. Each comes once, and after the request itself.
// When a restore takes back entries of either account's home, which may include an answer, that outpost's come again.
func (qs *Queries) FollowExpiries(f ExpiryFeed, cursor []byte) (_ Page, err error) {
	places, inner := cutExpiryPlaces(cursor)
	if !f.Asked && len(inner) == len(cursor) {
		return f.Read(cursor)
	}
	// This comes before the page, which then has the requests, and before the moment, which then has their answers.
	closings := qs.current().closings.ID()
	certain, err := qs.expiriesCertain()
	if err != nil {
		return Page{}, err
	}
	page, err := f.Read(inner)
	at := qs.current()
	if err != nil || at.format < formats.V7 {
		return page, err
	}
	for len(places.done) < len(certain) {
		places.done = append(places.done, places.start)
	}
	for o := range places.done {
		if slices.ContainsFunc(page.TakenBack, func(void entry.ID) bool { return int(void.Stream) == o || void.Stream == qs.Home }) {
			places.done[o] = places.start
		}
	}
	if caughtUp := len(page.Rows) < f.Limit && !page.More; f.Asked && caughtUp && at.closings.ID() == closings {
		for o, before := range certain {
			err = cmp.Or(err, qs.giveExpiries(&f, &at, entry.Outpost(o), before, &places.done[o], &page))
		}
	}
	page.Next = places.before(page.Next)
	return page, err
}

// giveExpiries adds the unanswered requests between here and one outpost that expire after a place and before a time, and moves the place.
func (qs *Queries) giveExpiries(f *ExpiryFeed, at *moment, other entry.Outpost, before entry.Time, done *calendar.Place, page *Page) error {
	end, seen := holding.BeforeExpiry(before), 0
	if end.At <= done.At {
		return nil
	}
	for record, err := range at.records().Expiring(f.Account, *done, end) {
		if err != nil {
			return err
		}
		place := holding.ExpiryPlace(record)
		if seen++; (seen > requestsPerPage || len(page.Expired) >= f.Limit) && place != *done { // two outposts' requests can share a place
			page.More = true
			return nil
		}
		if *done = place; holding.OtherHome(record, qs.Home) != other {
			continue
		}
		ask, err := at.rowStamped(record.Stream, record.Stamp)
		if err != nil {
			return err
		} else if !holding.Lists(record, f.Account, &ask.Entry) || !f.has(qs.Home, ask.From) && (!f.has(qs.Home, ask.To) || qs.NamesLostPayee(&ask)) {
			continue
		}
		if answer, err := qs.answerTo(&ask); err != nil {
			return err
		} else if answer.Number == 0 {
			page.Expired = append(page.Expired, ask)
		}
	}
	*done = end
	return nil
}

func (f *ExpiryFeed) has(home entry.Outpost, a entry.Account) bool {
	return a == f.Account || f.Account.None() && a.Home() == home && f.Accounts.Has(a.Number())
}

func (p *expiryPlaces) before(rest []byte) []byte {
	buf := wire.Uint(wire.Uint([]byte{expiriesCursor}, uint64(p.start.At)), len(p.done))
	for _, done := range p.done {
		buf = wire.Int(wire.Uint(buf, uint64(done.At)), done.Stamp)
	}
	return append(buf, rest...)
}

// cutExpiryPlaces undoes before. What is left of a damaged cursor is empty, which no feed takes.
func cutExpiryPlaces(cursor []byte) (p expiryPlaces, rest []byte) {
	if len(cursor) == 0 || cursor[0] != expiriesCursor {
		return p, cursor
	}
	r := wire.Reader{Rest: cursor[1:]}
	p.start.At = int64(r.Below(holding.Ticks))
	for range r.Below(entry.MaxOutposts + 1) {
		tick := max(int64(r.Below(holding.Ticks)), p.start.At)
		p.done = append(p.done, calendar.Place{At: tick, Stamp: entry.Stamp(r.Int())})
	}
	return p, r.Rest
}
