package query

import (
	"cmp"
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/dating"
)

// A reader may take any credit in its feed for paid. So a feed passes over a dated credit that is
// not released, and gives it once it is. The cursor says which releases the feed has dealt with.

// unfiledCredits says where a feed away from the payee's home has passed over pending dated payments
// within that home. The clock alone releases those, and the calendar lacks them until they are final.
type unfiledCredits struct {
	entry.Range
	// next is no later than their first release, or 0 if there are none.
	next entry.Time
}

func (u *unfiledCredits) add(row *Row) {
	if u.next == 0 {
		u.First, u.next = row.Number, row.ReleaseAt()
	}
	u.First, u.Last, u.next = min(u.First, row.Number), max(u.Last, row.Number), min(u.next, row.ReleaseAt())
}

// reachOf says which dated payments to an outpost's accounts are released. For another outpost, that goes by the clock here.
func (m moment) reachOf(home entry.Outpost) entry.Reach {
	if home == m.home {
		return m.released
	}
	return entry.Reach{Time: m.reading, Last: entry.AnyStamp, Final: m.tip.Stamp}
}

// giveReleases adds to a page the credits that the feed passed over and that have been released since.
func (m moment) giveReleases(id entry.Account, p *releasePlace, read *feedPlace, belongs func(*Row) (bool, error), page *Page, limit int) (err error) {
	if !p.set {
		if p.done, err = dating.ReachAfter(m.calendar, m.view, id.Home(), read.final[id.Home()]); err != nil {
			return err
		}
		p.set = true
	}
	now := m.reachOf(id.Home())
	if err := m.fallBack(p, now, read); err != nil {
		return err
	}
	for s, count := range read.final {
		if count > m.tip.Counts[s] { // the cursor is ahead of this outpost, whose calendar may lack what the feed passed over
			return nil
		}
	}
	for p.done != now { // the first goal may be an earlier page's
		if p.stamp == 0 {
			p.goal = now
		}
		room := limit - len(page.Rows)
		rows, err := m.nextReleased(id, p, read, belongs, room+1)
		if err != nil {
			return err
		}
		if page.Rows = append(page.Rows, rows[:min(room, len(rows))]...); len(rows) > room {
			p.stamp, p.stream = rows[room].Stamp, rows[room].Outpost
			return nil
		}
		p.done, p.stamp = p.goal, 0
		p.given = slices.DeleteFunc(p.given, func(g givenCredits) bool { return covers(p.done, g.reach) })
		if err := m.narrowUnfiled(id, p); err != nil {
			return err
		}
	}
	return nil
}

// nextReleased gives the credits that a feed owes on the way to its goal, in final order: all of them, or at least the first so many.
func (m moment) nextReleased(id entry.Account, p *releasePlace, read *feedPlace, belongs func(*Row) (bool, error), least int) (rows []Row, _ error) {
	passedOver := givenCredits{p.goal, read.final, read.seen} // the feed has yet to come to any other
	for _, source := range []iter.Seq2[Row, error]{m.filedReleases(id, p), m.unfiledWaiting(id, p)} {
		enough := len(rows) + least
		for row, err := range source {
			if err != nil {
				return nil, err
			}
			if row.Stamp == p.stamp && row.Outpost < p.stream || !passedOver.has(&row) || slices.ContainsFunc(p.given, func(g givenCredits) bool { return g.has(&row) }) {
				continue
			}
			if ok, err := belongs(&row); err != nil {
				return nil, err
			} else if ok {
				rows = append(rows, row)
			}
			if len(rows) == enough {
				break
			}
		}
	}
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Outpost, b.Outpost)) })
	return rows, nil
}

// filedReleases gives the calendar's payments to an account that lie between a place and its goal.
func (m moment) filedReleases(id entry.Account, p *releasePlace) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for payment, err := range dating.ReleasedTo(m.calendar, id, p.done, p.goal, p.stamp) {
			var row Row
			if err == nil {
				row, err = m.rowStamped(payment.Stream, payment.Stamp)
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// unfiledWaiting gives a place's unfiled credits that are still pending, from its stamp on. It reads nothing unless the goal may release one.
func (m moment) unfiledWaiting(id entry.Account, p *releasePlace) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		home, within := id.Home(), p.unfiled.Range
		if p.unfiled.next == 0 || p.unfiled.next > p.goal.Time {
			return
		}
		before, err := m.view.CountAt(home, max(p.stamp-1, 0))
		if err != nil {
			yield(Row{}, err)
			return
		}
		within.First = max(within.First, before+1, m.tip.Counts[home]+1)
		for found, err := range m.view.Postings(home, id, within, false) {
			if row := m.row(home, found.Number, found.Entry); (err != nil || row.Stamp >= p.stamp && p.waits(id, &row)) && !yield(row, err) {
				return
			}
		}
	}
}

// narrowUnfiled drops the unfiled credits that are released, once a place has reached its goal.
func (m moment) narrowUnfiled(id entry.Account, p *releasePlace) error {
	if p.unfiled.next > p.done.Time {
		return nil
	}
	var left unfiledCredits
	for row, err := range m.unfiledWaiting(id, p) {
		if err != nil {
			return err
		}
		left.add(&row)
	}
	p.unfiled = left
	return nil
}

// nextRelease gives the first time at which the clock here brings a dated credit to the feed of another outpost's account, or 0.
func (m moment) nextRelease(id entry.Account, p *releasePlace) (entry.Time, error) {
	filed, err := dating.NextRelease(m.calendar, id, m.reachOf(id.Home()))
	return min(cmp.Or(filed, p.unfiled.next), cmp.Or(p.unfiled.next, filed)), err
}

// rowStamped gives the held entry that has a stamp.
func (m moment) rowStamped(s entry.Outpost, stamp entry.Stamp) (Row, error) {
	n, err := m.view.CountAt(s, stamp)
	if err != nil {
		return Row{}, err
	}
	e, _, err := m.view.Get(s, n)
	return m.row(s, n, e), err
}
