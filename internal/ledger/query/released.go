package query

import (
	"math"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/dating"
)

// A reader may take any credit in its feed for paid. So a feed passes over a dated credit that is
// not released, and gives it once it is. The cursor says which releases the feed has dealt with.

// releasesCursor begins a feed's cursor once the outpost has filed a dated payment.
const releasesCursor = 'd'

// releasePlace is how far a feed has come through the releases. Its reaches never fall, even in a restore, so no credit comes twice.
type releasePlace struct {
	// set is false in a cursor from before the first dated payment, and in one that no page has used yet.
	set bool
	// done has been dealt with. If a page ended on the way to goal, stamp and stream name the payment that is next.
	done, goal entry.Reach
	stamp      entry.Stamp
	stream     entry.Outpost
}

// cutReleasePlace splits a feed's cursor. What is left of a damaged one is empty, which no feed takes.
func cutReleasePlace(cursor []byte) (p releasePlace, rest []byte) {
	if len(cursor) == 0 || cursor[0] != releasesCursor {
		return p, cursor
	}
	r := wire.Reader{Rest: cursor[1:]}
	stamp := func() entry.Stamp { return entry.Stamp(r.Below(math.MaxInt64 + 1)) }
	reach := func() entry.Reach { return entry.Reach{Time: entry.Time(stamp()), Last: stamp(), Final: stamp()} }
	if p.set, p.done, p.stamp = true, reach(), stamp(); p.stamp != 0 {
		p.goal, p.stream = reach(), entry.Outpost(r.Below(entry.MaxOutposts))
	}
	return p, r.Rest
}

// before undoes cutReleasePlace.
func (p *releasePlace) before(rest []byte) []byte {
	if !p.set {
		return rest
	}
	reach := func(buf []byte, r entry.Reach) []byte {
		return wire.Uint(wire.Uint(wire.Uint(buf, uint64(r.Time)), uint64(r.Last)), uint64(r.Final))
	}
	buf := wire.Uint(reach([]byte{releasesCursor}, p.done), uint64(p.stamp))
	if p.stamp != 0 {
		buf = wire.Uint(reach(buf, p.goal), p.stream)
	}
	return append(buf, rest...)
}

// waits reports whether a row is a dated credit of the account whose release the feed has yet to give.
func (p *releasePlace) waits(id entry.Account, row *Row) bool {
	return row.Dated() && row.To == id && !p.done.Releases(row.ReleaseAt(), row.Stamp, row.Outpost == id.Home())
}

// reachOf says which dated payments to an outpost's accounts are released. For another outpost, that goes by the clock here.
func (m moment) reachOf(home entry.Outpost) entry.Reach {
	if home == m.home {
		return m.released
	}
	return entry.Reach{Time: m.reading, Last: entry.AnyStamp, Final: m.tip.Stamp}
}

// giveReleases adds to a page the credits that the feed passed over and that have been released since.
// final and seen are how far the feed has come through each stream's final and pending entries.
func (m moment) giveReleases(id entry.Account, p *releasePlace, final, seen []entry.Number, belongs func(*Row) (bool, error), page *Page, limit int) (err error) {
	if !m.anyDated {
		return nil
	}
	if !p.set {
		if p.done, err = dating.ReachAfter(m.calendar, m.view, id.Home(), final[id.Home()]); err != nil {
			return err
		}
		p.set = true
	}
	for s, count := range final {
		if count > m.tip.Counts[s] { // the cursor is ahead of this outpost, whose calendar may lack what the feed passed over
			return nil
		}
	}
	if p.stamp == 0 {
		p.goal = p.done.Join(m.reachOf(id.Home()))
	}
	if p.goal == p.done {
		return nil
	}
	for payment, err := range dating.ReleasedTo(m.calendar, id, p.done, p.goal, p.stamp) {
		switch {
		case err != nil:
			return err
		case payment.Stamp == p.stamp && payment.Stream < p.stream:
			continue
		case len(page.Rows) == limit:
			p.stamp, p.stream = payment.Stamp, payment.Stream
			return nil
		}
		row, err := m.rowStamped(payment.Stream, payment.Stamp)
		if err != nil {
			return err
		}
		if ok, err := belongs(&row); err != nil {
			return err
		} else if !ok {
			continue
		}
		if s := row.Outpost; row.Number <= final[s] || row.Number <= seen[s] && row.State != StateFinal { // the feed has yet to come to any other
			page.Rows = append(page.Rows, row)
		}
	}
	*p = releasePlace{set: true, done: p.goal}
	return m.giveReleases(id, p, final, seen, belongs, page, limit) // that goal may have been an earlier page's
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
