package query

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/storage/calendar"
)

// dueAt is the earliest time at which a payment could be spent.
func dueAt(stamp entry.Stamp, release entry.Time) entry.Time { return max(entry.Time(stamp), release) }

func byDue(a, b Row) int {
	return cmp.Or(cmp.Compare(dueAt(a.Stamp, a.ReleaseAt()), dueAt(b.Stamp, b.ReleaseAt())), cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Outpost, b.Outpost))
}

// shortlist keeps the first few in some order of all that it is given, in memory for twice as many.
type shortlist[T any] struct {
	limit int
	order func(a, b T) int
	kept  []T
}

func (s *shortlist[T]) add(item T) {
	if s.kept = append(s.kept, item); len(s.kept)/2 >= s.limit {
		s.first()
	}
}

func (s *shortlist[T]) first() []T {
	slices.SortFunc(s.kept, s.order)
	s.kept = s.kept[:min(s.limit, len(s.kept))]
	return s.kept
}

// Incoming gives the payments to an account that are held here and can't be spent yet, in the order in which they fall due.
// It counts the dated ones and leaves them out, unless unreleased is set.
func (qs *Queries) Incoming(id entry.Account, limit int, unreleased bool) (Page, error) {
	_, at, err := qs.about(id)
	page := Page{FinalPosition: at.tip.Position, Ahead: at.cleared.advised()}
	if err != nil {
		return page, err
	}
	ranges, err := at.aroundCleared(false)
	if err == nil {
		err = at.widenToDated(id, ranges, limit)
	}
	if err != nil {
		return page, err
	}
	list, undated := shortlist[Row]{limit: limit, order: byDue}, 0
	for row, err := range at.postings(id, ranges, stampOf, false) {
		if err != nil {
			return page, err
		}
		if undated == limit { // no later stamp falls due before these
			break
		}
		switch {
		case row.State != StateIncoming || row.To != id || row.Kind >= entry.Hold:
		case !row.Unreleased:
			undated++
			list.add(row)
		case unreleased:
			list.add(row)
		default:
			page.UnreleasedLeftOut++
		}
	}
	if unreleased {
		waiting, err := at.filedTo(id, at.released, entry.Reach{Time: math.MaxInt64, Final: entry.AnyStamp}, limit, byFiledDue)
		if err != nil {
			return page, err
		}
		list.kept = append(list.kept, waiting...)
	}
	page.Rows = list.first()
	return page, nil
}

// Arrivals gives the payments to an account that have been incoming and can be spent now: those from other outposts, and
// the dated ones. The last that it could spend comes first.
func (qs *Queries) Arrivals(id entry.Account, limit int) (Page, error) {
	_, at, err := qs.about(id)
	page := Page{FinalPosition: at.tip.Position, Ahead: at.cleared.advised()}
	if err != nil {
		return page, err
	}
	ranges, err := at.aroundCleared(true)
	if err != nil {
		return page, err
	}
	rows, err := at.lastReleased(id, limit)
	if err != nil {
		return page, err
	}
	// Each stream gives its own newest, since a backlog arrives after what other outposts have sent since.
	for s, within := range ranges {
		if within.First > within.Last {
			continue
		}
		found := 0
		for posting, err := range at.view.Postings(entry.Outpost(s), id, within, true) {
			if err != nil {
				return page, err
			}
			if row := at.row(entry.Outpost(s), posting.Number, posting.Entry); row.State != StateIncoming && !row.Unreleased && row.To == id && row.Kind < entry.Hold {
				rows, found = append(rows, row), found+1
			}
			if found == limit {
				break
			}
		}
	}
	qs.DateCredits(rows, at.reading, 0)
	qs.dateNewest(rows)
	since := func(r *Row) entry.Time { return cmp.Or(r.SpendableBy, dueAt(r.Stamp, r.ReleaseAt())) }
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Or(cmp.Compare(since(&b), since(&a)), byDue(b, a)) })
	rows = slices.CompactFunc(rows, func(a, b Row) bool { return a.ID() == b.ID() })
	page.Rows = rows[:min(limit, len(rows))]
	for i := range page.Rows {
		page.Rows[i].SpendableBy = 0 // only the caller has a clock that is late enough to promise one
	}
	return page, nil
}

// lastReleased gives the dated payments to an account whose times came last. It looks ever further back, so that an account's old ones are not read.
func (m moment) lastReleased(id entry.Account, limit int) (rows []Row, err error) {
	const widening = 32
	newestFirst := func(a, b calendar.Record) int { return byFiledDue(b, a) }
	for back, from := time.Hour, m.released; from != (entry.Reach{}) && len(rows) < limit && err == nil; back *= widening {
		if from.Time, from.Last = m.released.Time.Add(-back), entry.AnyStamp; back > 10*365*24*time.Hour {
			from = entry.Reach{}
		}
		rows, err = m.filedTo(id, from, m.released, limit, newestFirst)
	}
	return rows, err
}

func byFiledDue(a, b calendar.Record) int {
	return cmp.Or(cmp.Compare(dueAt(a.Stamp, a.Time), dueAt(b.Stamp, b.Time)), cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Stream, b.Stream))
}

// filedTo gives the first few, in some order, of the dated payments to an account that one Reach releases and an earlier one doesn't.
// The calendar has those that are final, or from the account's own outpost.
func (m moment) filedTo(id entry.Account, from, to entry.Reach, limit int, order func(a, b calendar.Record) int) (rows []Row, _ error) {
	list := shortlist[calendar.Record]{limit: limit, order: order}
	for payment, err := range dating.ReleasedTo(m.calendar, id, from, to, 0) {
		if err != nil {
			return nil, err
		}
		list.add(*payment)
	}
	for _, payment := range list.first() {
		row, err := m.rowStamped(payment.Stream, payment.Stamp)
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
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
