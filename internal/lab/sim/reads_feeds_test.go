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
}

// followedFeed has the entries that a feed has given, and whether as final.
type followedFeed struct {
	cursor []byte
	given  map[entry.ID]bool
}

func (x *examination) followFeeds() {
	for home := range entry.Outpost(len(x.model.final)) {
		for _, number := range []uint32{1, accountsEach} {
			id := entry.NewAccount(home, number)
			if x.follow(feedKey{x.at.Home, id, false}); home == x.at.Home {
				x.follow(feedKey{home, id, true})
			}
		}
	}
}

// follow reads a feed to its end, and requires that it has then given just what the model has.
func (x *examination) follow(key feedKey) {
	if x.feeds[key] == nil {
		cursor, err := x.l.FeedCursor(ledger.Bound{Position: 1})
		x.must(err)
		x.feeds[key] = &followedFeed{cursor, map[entry.ID]bool{}}
	}
	f, m := x.feeds[key], x.model.of(key.account)
	// Away from the payee's home a release goes by the clock, and one from a third outpost is sure only once it is final.
	waits := func(r *ledger.Row) bool {
		return !key.ofAll && r.Dated() && r.To == key.account && (m.unreleased(r) || r.To.Home() != m.home && r.ReleaseAt() > m.now)
	}
	for more := true; more; {
		page, err := x.l.Feed(key.account, f.cursor, 1+x.chance.IntN(50))
		if key.ofAll {
			page, err = x.l.FeedOfAll(only(key.account), f.cursor, 1+x.chance.IntN(50))
		}
		if errors.Is(err, ledger.ErrNotFound) || errors.Is(err, ledger.ErrBadCursor) { // the outpost has yet to hear of the account, or of a restore or a join
			x.seen["refused feeds"]++
			return
		}
		x.must(err)
		for _, void := range page.TakenBack {
			maps.DeleteFunc(f.given, func(id entry.ID, _ bool) bool { return id.Stream == void.Stream && id.Number >= void.Number })
		}
		for i := range page.Rows {
			r := &page.Rows[i]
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
		unsure := r.Dated() && r.To == key.account && r.Outpost != r.To.Home() && !m.isFinal(r)
		asFinal, came := f.given[r.ID()]
		if overtaken := r.Outpost != m.home && !key.ofAll; !waits(r) && (m.isFinal(r) && !asFinal || !came && !unsure && !overtaken) {
			x.Require(false, "the feed %+v has not given %+v", key, *r)
		}
	}
}
