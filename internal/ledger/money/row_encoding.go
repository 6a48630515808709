package money

import (
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/names"
	"meridian.example/meridian/internal/storage/rowlog"
)

// The flags of an encoded row. Most of a row's numbers are zero, and are left out.
const (
	rowFrozen = 1 << iota
	rowAllAvailable
	rowHasAvailable
	rowHasPending
	rowHasCredits
	rowIsWide
	rowIsAdvised
	rowHasArrived
)

func appendTotal(buf []byte, t entry.Total) []byte { return wire.Uint(wire.Uint(buf, t.Hi), t.Lo) }

func readTotal(r *wire.Reader) entry.Total { return entry.Total{Hi: r.Uint(), Lo: r.Uint()} }

// previousRow is what a row's place, id, stamp and name are written as differences from.
type previousRow struct {
	row    int
	id     entry.Account
	opened entry.Stamp
	name   names.Ref
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// encodeRows fails if a row is damaged.
func (c *Copy) encodeRows(put func(span int, data []byte) error) (err error) {
	var buf []byte
	var p previousRow
	var headers []*advice.Header
	flush := func() {
		if len(buf) > 0 {
			err, buf = put(p.row/rowlog.SpanRows, buf), buf[:0]
		}
	}
	for row, a := range c.rows {
		if first := row - row%rowlog.SpanRows; first > p.row {
			if flush(); err != nil {
				return err
			}
			p, headers = previousRow{row: first}, headers[:0]
		}
		id := c.ids[row]
		if err := c.high.verify(id, a); err != nil {
			return err
		}
		flags := flagIf(a.Frozen, rowFrozen) | flagIf(a.Available == a.Final, rowAllAvailable) | flagIf(a.Available != a.Final && a.Available != 0, rowHasAvailable) |
			flagIf(a.low.in|a.low.out != 0, rowHasPending) | flagIf(a.low.credits != 0, rowHasCredits) | flagIf(a.flags&wide != 0, rowIsWide)
		start := len(buf)
		buf = wire.Int(wire.Int(wire.Uint(append(buf, flags), row-p.row), int64(id)-int64(p.id)), a.Opened-p.opened)
		buf = wire.Int(wire.Int(buf, int64(a.name)-int64(p.name)), a.Final)
		if flags&rowHasAvailable != 0 {
			buf = wire.Int(buf, a.Available-a.Final)
		}
		if flags&rowHasPending != 0 {
			buf = wire.Uint(wire.Uint(buf, a.low.in), a.low.out)
		}
		if flags&rowHasCredits != 0 {
			buf = wire.Uint(buf, a.low.credits)
		}
		if flags&rowIsWide != 0 {
			high := c.high.get(id)
			buf = wire.Uint(wire.Uint(wire.Uint(buf, high.in), high.out), high.credits)
		}
		if c.arrivals != nil && id.Home() == c.home {
			if credits := c.advised.get(id.Number()); credits.advice != nil {
				buf[start] |= rowIsAdvised
				buf = appendAdvised(buf, credits, a.low.credits, &headers)
			}
			if credits := c.arrivals.get(id.Number()); credits != (arrived{}) {
				buf[start] |= rowHasArrived
				buf = appendTotal(appendTotal(buf, credits.cleared), credits.spent)
			}
		}
		p = previousRow{row, id, a.Opened, a.name}
	}
	flush()
	return err
}

// appendAdvised names the advice by its place among the record's headers, and writes out one that is new.
func appendAdvised(buf []byte, c advised, finalLow uint64, headers *[]*advice.Header) []byte {
	extra, place := c.total.Hi != 0 || c.later != entry.Total{}, slices.Index(*headers, c.advice)
	isNew := place < 0
	if isNew {
		place, *headers = len(*headers), append(*headers, c.advice)
	}
	if buf = wire.Uint(buf, place<<advisedFlagBits|int(flagIf(extra, hasMore)|flagIf(c.withdrawn, isWithdrawn))); isNew {
		buf = c.advice.Append(buf)
	}
	if buf = wire.Int(buf, int64(c.total.Lo-finalLow)); extra {
		buf = appendTotal(wire.Uint(buf, c.total.Hi), c.later)
	}
	return buf
}

// loadingSpan is the rows of one span as they are read.
type loadingSpan struct {
	as       *Accounts
	founders int
	// first is the span's first row. ids and ahead are by row from there, and ahead is empty until some row has such credits.
	first int
	ids   []entry.Account
	ahead []aheadCredits
}

type aheadCredits struct {
	advised advised
	arrived arrived
}

func (s *loadingSpan) readAdvised(r *wire.Reader, finalLow uint64, headers *[]*advice.Header) (c advised) {
	word := r.Below(uint64(len(*headers)+1) << advisedFlagBits)
	if int(word>>advisedFlagBits) == len(*headers) {
		*headers = append(*headers, advice.ReadHeader(r, s.founders))
	}
	c.advice, c.withdrawn, c.total.Lo = (*headers)[word>>advisedFlagBits], word&isWithdrawn != 0, finalLow+uint64(r.Int())
	if word&hasMore != 0 {
		c.total.Hi, c.later = r.Uint(), readTotal(r)
	}
	return c
}

// decode puts a record's rows in the place of any earlier ones.
func (s *loadingSpan) decode(data []byte) (ok bool) {
	first, ids, rows, high := s.first, s.ids, s.as.table.stored.Values(), &s.as.high
	var headers []*advice.Header
	var p previousRow
	r := wire.Reader{Rest: data}
	for len(r.Rest) > 0 {
		flags := r.Byte()
		p.row += int(r.Below(uint64(len(ids) - p.row)))
		p.id += entry.Account(r.Int())
		p.opened += entry.Stamp(r.Int())
		p.name += names.Ref(r.Int())
		a := rows.At(first + p.row)
		high.set(p.id, a, words{})
		ids[p.row], *a = p.id, Account{Opened: p.opened, name: p.name, Final: entry.Amount(r.Int()), Frozen: flags&rowFrozen != 0}
		if flags&rowAllAvailable != 0 {
			a.Available = a.Final
		}
		if flags&rowHasAvailable != 0 {
			a.Available = a.Final + entry.Amount(r.Int())
		}
		if flags&rowHasPending != 0 {
			a.low.in, a.low.out = r.Uint(), r.Uint()
		}
		if flags&rowHasCredits != 0 {
			a.low.credits = r.Uint()
		}
		if flags&rowIsWide != 0 {
			high.set(p.id, a, words{r.Uint(), r.Uint(), r.Uint()})
		}
		if flags&(rowIsAdvised|rowHasArrived) != 0 && len(s.ahead) == 0 {
			s.ahead = append(s.ahead, make([]aheadCredits, len(ids))...)
		}
		if len(s.ahead) > 0 {
			s.ahead[p.row] = aheadCredits{}
		}
		if flags&rowIsAdvised != 0 {
			s.ahead[p.row].advised = s.readAdvised(&r, a.low.credits, &headers)
		}
		if flags&rowHasArrived != 0 {
			s.ahead[p.row].arrived = arrived{readTotal(&r), readTotal(&r)}
		}
	}
	return r.Err() == nil
}
