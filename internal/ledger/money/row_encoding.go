package money

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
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
)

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
			p = previousRow{row: first}
		}
		id := c.ids[row]
		if err := c.high.verify(id, a); err != nil {
			return err
		}
		flags := flagIf(a.Frozen, rowFrozen) | flagIf(a.Available == a.Final, rowAllAvailable) | flagIf(a.Available != a.Final && a.Available != 0, rowHasAvailable) |
			flagIf(a.low.in|a.low.out != 0, rowHasPending) | flagIf(a.low.credits != 0, rowHasCredits) | flagIf(a.flags&wide != 0, rowIsWide)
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
		p = previousRow{row, id, a.Opened, a.name}
	}
	flush()
	return err
}

// decodeRows puts a record's rows in the place of any earlier ones. ids is those of the span, which begins at the row first.
func decodeRows(data []byte, first int, ids []entry.Account, rows *table.List[Account], high *highWords) (ok bool) {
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
	}
	return r.Err() == nil
}
