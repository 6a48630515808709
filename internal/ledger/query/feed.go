package query

import (
	"cmp"
	"math"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/storage/streamstore"
)

// FeedCursor starts a feed at a position or time, or with what is pending now if since is open.
func (qs *Queries) FeedCursor(since Bound) ([]byte, error) {
	at := qs.current()
	place, err := qs.feedStart(at, since)
	if err != nil {
		return nil, err
	}
	// A pending entry from before the start may be a dated credit, which the feed must give when it is released, and when it is final.
	place.final = lower(place.final, at.tip.Counts)
	return at.encodeFeed(place), nil
}

// FeedOfAllCursor is FeedCursor for FeedOfAll. That holds back no dated credit, so it need not read the pending entries from before its start.
func (qs *Queries) FeedOfAllCursor(since Bound) ([]byte, error) {
	at := qs.current()
	place, err := qs.feedStart(at, since)
	if err != nil {
		return nil, err
	}
	return at.encodeFeed(place), nil
}

// feedStart gives the place after the held entries that lie before a feed's start.
func (qs *Queries) feedStart(at moment, since Bound) (*feedPlace, error) {
	counts := at.tip.Counts
	if since != (Bound{}) {
		var err error
		if counts, err = qs.past(at).countsAt(Period{Since: since}.before(), 0); err != nil {
			return nil, err
		}
	}
	if since.Accepted != 0 {
		return &feedPlace{acceptedFeedCursor, counts, counts, int64(since.Accepted)}, qs.rewindToDoubts(at.view, counts, since.Accepted)
	}
	return &feedPlace{feedCursor, counts, counts, int64(max(since.Stamp, 0))}, nil
}

// releasedBefore says what an outpost had released before the time at which a feed starts. It is not set for a feed that starts at no time.
func (qs *Queries) releasedBefore(at moment, place *feedPlace, home entry.Outpost) (releasePlace, error) {
	if place.since == 0 || !at.anyDated {
		return releasePlace{}, nil
	}
	since := Bound{Stamp: entry.Stamp(place.since)}
	if place.tag == acceptedFeedCursor {
		since = Bound{Accepted: entry.Time(place.since)}
	}
	start, err := qs.feedStart(at, since)
	if err != nil {
		return releasePlace{}, err
	}
	reach, err := dating.ReachAfter(at.calendar, at.view, home, start.seen[home])
	if last := entry.Time(place.since - 1); reach.Time > last { // a leaver releases ahead, which reads don't show
		reach.Time, reach.Last = last, entry.AnyStamp
	}
	return releasePlace{set: true, done: reach}, err
}

// rewindToDoubts lowers each count to before the entries that may truly be from a time or later, although their dates are earlier.
func (qs *Queries) rewindToDoubts(view *streamstore.View, counts []entry.Number, since entry.Time) error {
	for _, span := range qs.Doubts(since, math.MaxInt64) {
		counts[span.Stream] = min(counts[span.Stream], span.First-1)
	}
	for s := range entry.Outpost(len(counts)) {
		last, found, err := view.Get(s, counts[s])
		if err == nil && found && !last.Extras.InDoubt() && last.DateInDoubt(qs.Genesis) { // a format that had no spans dated it at the genesis
			counts[s], err = view.CountAt(s, entry.OpeningsEnd(qs.Genesis))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// feed is Feed without details.
func (qs *Queries) feed(id entry.Account, cursor []byte, limit int, unreleased bool) (Page, error) {
	_, at, err := qs.about(id)
	page := Page{FinalPosition: at.tip.Position, closings: at.closings.ID()}
	if err != nil {
		return page, err
	}
	unread, cursor := cutOvertaken(cursor, len(at.tip.Counts))
	releases, cursor := cutReleasePlace(cursor, len(at.tip.Counts))
	place, err := at.resumeFeed(cursor, &page)
	if err != nil {
		return page, err
	}
	releases.forget(page.TakenBack)
	home, final, seen := id.Home(), place.final, place.seen
	followsUnfiled := home != qs.Home
	atStart := sync.OnceValues(func() (releasePlace, error) { return qs.releasedBefore(at, place, home) })
	if !releases.set {
		if releases, err = atStart(); err != nil {
			return page, err
		}
		if followsUnfiled && seen[home] > final[home] { // any pending entry from before the start may be one
			releases.unfiled = unfiledCredits{entry.Range{First: final[home] + 1, Last: seen[home]}, qs.Genesis}
		}
	}
	// belongs reports whether a row is from the feed's start or later. A dated credit belongs to the time of its release.
	belongs := func(row *Row) (bool, error) {
		switch included := place.includes(&row.Entry, qs.Genesis); {
		case included || !row.Dated() || row.To != id:
			return included, nil
		case int64(row.ReleaseAt()) >= place.since:
			return true, nil
		case home != qs.Home && (row.Outpost == home || row.State != StateFinal || qs.wasFinalBefore(row, entry.Time(place.since))):
			// Its home's release may not be here yet, so this goes by the clock, as in reachOf. One from another outpost is judged once it is final.
			return false, nil
		}
		start, err := atStart()
		return start.waits(id, row), err
	}
	if releases.set || at.anyDated || followsUnfiled {
		if err := at.giveReleases(id, &releases, place, belongs, &page, limit); err != nil {
			return page, err
		}
	}
	// drain reports the entries after done, up to top, and moves done past them.
	drain := func(done []entry.Number, top func(s entry.Outpost) (scan, reached entry.Number)) error {
		ranges := make([]entry.Range, at.view.Streams())
		for s := range ranges {
			ranges[s].First = done[s] + 1
			ranges[s].Last, _ = top(entry.Outpost(s))
		}
		for row, err := range at.postings(id, ranges, stampOf, false) {
			if err != nil || len(page.Rows) == limit {
				return err
			}
			// An older replica would refuse a cursor that notes a gap.
			if at.format >= formats.V8 && !unread.pass(at.view, done[row.Outpost], &row) {
				continue
			}
			done[row.Outpost], row.Unreleased = row.Number, row.Unreleased && row.To != id || releases.waits(id, &row)
			if row.To == id && qs.namesLostPayee(&at, row.Outpost, row.Number, &row.Entry) {
				continue
			}
			inPeriod, err := belongs(&row)
			if err != nil {
				return err
			}
			if followsUnfiled && row.Outpost == home && row.State != StateFinal && releases.waits(id, &row) {
				releases.unfiled.add(&row)
			}
			// A credit that may yet be released before the start would never come again as final.
			undecided := int64(max(at.reading, row.ReleaseAt())) < place.since && !place.includes(&row.Entry, qs.Genesis)
			if inPeriod && (unreleased && !undecided || !releases.waits(id, &row)) {
				page.Rows = append(page.Rows, row)
			}
		}
		for s := range done {
			_, reached := top(entry.Outpost(s))
			done[s] = max(done[s], reached)
		}
		return nil
	}
	err = drain(final, func(s entry.Outpost) (_, _ entry.Number) { return at.tip.Counts[s], at.tip.Counts[s] })
	if unread.keep(place); err == nil {
		err = qs.giveOvertaken(&at, id, unread, belongs, &page, limit)
	}
	if err == nil && len(page.Rows) < limit {
		for s := range seen {
			seen[s] = max(seen[s], final[s])
		}
		err = drain(seen, func(s entry.Outpost) (_, _ entry.Number) {
			if unread.full() {
				return at.view.Count(s), at.view.Count(s)
			}
			return unbounded, at.view.Count(s)
		})
	}
	err = cmp.Or(err, qs.markCleared(at, page.Rows))
	page.Next = unread.before(releases.before(at.encodeFeed(place)))
	if err == nil && len(page.Rows) == 0 && (home != qs.Home || qs.Summary().Roster.Leaving.Has(home)) {
		page.NextRelease, err = at.nextRelease(id, &releases)
	}
	return page, err
}
