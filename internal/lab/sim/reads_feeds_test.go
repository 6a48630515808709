package sim

import (
	"errors"
	"maps"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// feedKey names a feed that is followed throughout a run. One of all accounts is narrowed to the one.
type feedKey struct {
	at      entry.Outpost
	account entry.Account
	ofAll   bool
	// late starts at the time of its first page, and also gives the credits that wait.
	late bool
}

func (key feedKey) read(l *ledger.Ledger, cursor []byte, limit int) (ledger.Page, error) {
	switch {
	case key.ofAll:
		return l.FeedOfAll(only(key.account), cursor, limit)
	case key.late:
		return l.FeedWithUnreleased(key.account, cursor, limit)
	}
	return l.Feed(key.account, cursor, limit)
}

// followedFeed has the entries that a feed has given, and whether as final. Those that it has shown while they waited are apart.
type followedFeed struct {
	cursor         []byte
	since          entry.Time
	given, waiting map[entry.ID]bool
}

func (x *examination) followFeeds() {
	for home := range entry.Outpost(len(x.model.final)) {
		for _, number := range []uint32{1, accountsEach} {
			id := entry.NewAccount(home, number)
			late := feedKey{at: x.at.Home, account: id, late: true}
			if x.chance.IntN(20) == 0 {
				delete(x.feeds, late)
			}
			x.follow(late)
			if x.follow(feedKey{at: x.at.Home, account: id}); home == x.at.Home {
				x.follow(feedKey{at: home, account: id, ofAll: true})
			}
		}
	}
}

// follow reads a feed to its end, and requires that it has then given just what the model has.
func (x *examination) follow(key feedKey) {
	if x.feeds[key] == nil {
		since := ledger.Bound{Position: 1}
		if key.late {
			since = ledger.Bound{Accepted: x.model.now}
		}
		cursor, err := x.l.FeedCursor(since)
		x.must(err)
		x.feeds[key] = &followedFeed{cursor, since.Accepted, map[entry.ID]bool{}, map[entry.ID]bool{}}
	}
	f, m := x.feeds[key], x.model.of(key.account)
	// Away from the payee's home a release goes by the clock, and one from a third outpost is sure only once it is final.
	waits := func(r *ledger.Row) bool {
		return !key.ofAll && r.Dated() && r.To == key.account && (m.unreleased(r) || r.To.Home() != m.home && r.ReleaseAt() > m.now)
	}
	for more := true; more; {
		page, err := key.read(x.l, f.cursor, 1+x.chance.IntN(50))
		if errors.Is(err, ledger.ErrNotFound) || errors.Is(errors.Unwrap(err), ledger.ErrBadCursor) { // the outpost has yet to hear of the account, or of a restore or a join
			x.seen["refused feeds"]++
			return
		}
		x.must(err)
		for _, void := range page.TakenBack {
			maps.DeleteFunc(f.given, func(id entry.ID, _ bool) bool { return id.Stream == void.Stream && id.Number >= void.Number })
		}
		for i := range page.Rows {
			r := &page.Rows[i]
			if key.late && r.Unreleased && r.To == key.account {
				f.waiting[r.ID()] = true
				continue
			}
			wasFinal, came := f.given[r.ID()]
			if x.state("a feed", r); waits(r) || wasFinal || came && r.State != ledger.StateFinal {
				x.Require(false, "the feed %+v gives %+v, which waits (%t) or has come before (%t)", key, *r, waits(r), came)
			}
			f.given[r.ID()] = r.State == ledger.StateFinal
		}
		if f.cursor, more = page.Next, len(page.Rows) > 0 || page.More; x.chance.IntN(30) == 0 {
			return // so that faults also meet a cursor that is on its way
		}
	}
	for _, r := range m.where(m.isUnbroken).rows {
		if r.AcceptedAt < f.since && (r.To != key.account || r.ReleaseAt() < f.since) && !f.waiting[r.ID()] {
			continue
		}
		unsure := r.Dated() && r.To == key.account && r.Outpost != r.To.Home() && !m.isFinal(r)
		asFinal, came := f.given[r.ID()]
		if overtaken := r.Outpost != m.home && !key.ofAll && r.Dated() && r.To == key.account; !waits(r) && (m.isFinal(r) && !asFinal || !came && !unsure && !overtaken) {
			x.Require(false, "the feed %+v has not given %+v", key, *r)
		}
	}
}
