package query

import (
	"math"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/dating"
)

// Incoming gives the first payments to an account that are held here and can't be spent yet, in their final order.
// It counts the dated ones and leaves them out, unless unreleased is set. Then the others that wait for their dates follow.
func (qs *Queries) Incoming(id entry.Account, limit int, unreleased bool) (Page, error) {
	return qs.fromOthers(id, limit, false, unreleased)
}

// Arrivals gives the last payments to an account from other outposts that can be spent, newest first.
func (qs *Queries) Arrivals(id entry.Account, limit int) (Page, error) {
	return qs.fromOthers(id, limit, true, false)
}

// fromOthers lists other outposts' payments to an account, going away from the point up to which they can be spent.
func (qs *Queries) fromOthers(id entry.Account, limit int, arrived, unreleased bool) (Page, error) {
	_, at, err := qs.about(id)
	page := Page{FinalPosition: at.tip.Position, Ahead: at.cleared.advised()}
	if err != nil {
		return page, err
	}
	ranges, err := at.aroundCleared(arrived)
	if err == nil && !arrived {
		err = at.widenToDated(id, ranges, limit)
	}
	if err != nil {
		return page, err
	}
	for row, err := range at.postings(id, ranges, stampOf, arrived) {
		if err != nil || len(page.Rows) == limit {
			return page, err
		}
		switch {
		case (row.State == StateIncoming) == arrived || row.To != id || row.Kind >= entry.Hold:
		case unreleased || !row.Unreleased:
			page.Rows = append(page.Rows, row)
		case !arrived:
			page.UnreleasedLeftOut++
		}
	}
	if unreleased {
		err = at.addWaiting(&page, id, limit)
	}
	return page, err
}

// addWaiting fills a page with the dated payments to an account that wait, and are final or from its own outpost.
func (m moment) addWaiting(page *Page, id entry.Account, limit int) error {
	all := entry.Reach{Time: math.MaxInt64, Final: entry.AnyStamp}
	for payment, err := range dating.ReleasedTo(m.calendar, id, m.released, all, 0) {
		if err != nil || len(page.Rows) == limit {
			return err
		}
		row, err := m.rowStamped(payment.Stream, payment.Stamp)
		if err != nil {
			return err
		}
		page.Rows = append(page.Rows, row)
	}
	return nil
}

// aroundCleared gives other outposts' entries up to the point to which the moment's account can spend them, or after it.
func (m moment) aroundCleared(upTo bool) ([]entry.Range, error) {
	ranges := make([]entry.Range, m.view.Streams())
	for s := range entry.Outpost(len(ranges)) {
		if s == m.home {
			ranges[s] = entry.Range{First: 1}
			continue
		}
		settled := max(m.tip.Counts[s], m.cleared.arrivedIn(s))
		if through := m.cleared.Through; through != 0 {
			cleared, err := m.view.SkipTo(s, through)
			if err == nil && upTo { // the next early piece may begin with some more
				err = m.view.ScanEarly(s, entry.Range{First: cleared + 1, Last: unbounded}, func(first entry.Number, piece []entry.Entry) bool {
					if piece[0].Stamp <= through {
						cleared = first + entry.Number(len(piece)-1)
					}
					return false
				})
			}
			if err != nil {
				return nil, err
			}
			settled = max(settled, cleared)
		}
		if ranges[s] = (entry.Range{First: settled + 1, Last: unbounded}); upTo {
			ranges[s] = entry.Range{First: 1, Last: settled}
		}
	}
	return ranges, nil
}

// widenToDated takes the ranges of incoming entries back to the final ones, since a dated credit doesn't clear with those around it.
// That can be weeks of entries, so it is spared if the first few of the ranges add up to all that the account can't spend yet.
func (m moment) widenToDated(id entry.Account, ranges []entry.Range, few int) error {
	if missing := m.standing.uncleared; m.cleared.listed {
		for row, err := range m.postings(id, ranges, stampOf, false) {
			if err != nil {
				return err
			}
			if missing, few = missing-row.Amount, few-1; few < 0 {
				break
			}
		}
		if missing == 0 {
			return nil
		}
	}
	for s := range ranges {
		ranges[s].First = m.tip.Counts[s] + 1
	}
	return nil
}
