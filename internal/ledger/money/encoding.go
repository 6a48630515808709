package money

import (
	"io"
	"maps"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/spill"
)

func appendTotal(buf []byte, t entry.Total) []byte { return wire.Uint(wire.Uint(buf, t.Hi), t.Lo) }

func readTotal(r *wire.Reader) entry.Total { return entry.Total{Hi: r.Uint(), Lo: r.Uint()} }

// laterMark comes before an advised account that has later credits. No account has that number.
const laterMark = 0

// advisedCopy is the advised credits at one moment.
type advisedCopy struct {
	rows    *spill.View[advisedRow]
	headers headers
	sum     uint64
}

func (cl *cleared) freeze() advisedCopy {
	return advisedCopy{cl.rows.Freeze(), headers{byStamp: maps.Clone(cl.headers.byStamp)}, cl.sum}
}

// write encodes the advised credits. It fails if one is damaged.
func (c advisedCopy) write(w io.Writer) error {
	var sum uint64
	var last *advice.Header
	var buf []byte
	for id, r := range c.rows.All {
		a := c.headers.unpack(r)
		if buf, sum = buf[:0], sum+a.hash(id); a.later != (entry.Total{}) {
			buf = appendTotal(append(buf, laterMark), a.later)
		}
		buf = wire.Bool(appendTotal(wire.Uint(buf, id), a.total), a.withdrawn)
		if buf = wire.Bool(buf, a.advice != last); a.advice != last {
			buf, last = a.advice.Append(buf), a.advice
		}
		if _, err := w.Write(buf); err != nil {
			return err
		}
	}
	if err := c.rows.Err(); err != nil || sum == c.sum {
		return err
	}
	return disk.Corruptf("an account's credits have changed in memory")
}

func (as *Accounts) readAdvised(data []byte, founders int) error {
	r := wire.Reader{Rest: data}
	var last *advice.Header
	for len(r.Rest) > 0 {
		var later entry.Total
		if r.Rest[0] == laterMark {
			r.Byte()
			later = readTotal(&r)
		}
		id, a := entry.Account(r.Uint()), advised{total: readTotal(&r), later: later, withdrawn: r.Bool()}
		if r.Bool() {
			last = advice.ReadHeader(&r, founders)
			as.MergeHeaders()
		}
		if a.advice = last; last == nil || as.table.Find(id) == nil {
			r.Fail()
		}
		as.cleared.replace(id, as.cleared.get(id), a)
	}
	as.MergeHeaders()
	return r.Err()
}
