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

// Up to format 4, a snapshot's state has all the accounts and their names.

func appendTotal(buf []byte, t entry.Total) []byte { return wire.Uint(wire.Uint(buf, t.Hi), t.Lo) }

func readTotal(r *wire.Reader) entry.Total { return entry.Total{Hi: r.Uint(), Lo: r.Uint()} }

// Read adds the accounts of such a state, up to the end of r. credits is what comes before them, or nil before format 3.
func (as *Accounts) Read(r *wire.Reader, credits []byte, founders int) {
	var p previousRow
	var credited uint64
	c := wire.Reader{Rest: credits}
	if credits != nil {
		credited = c.Uint()
	}
	for len(r.Rest) > 0 {
		p.id += entry.Account(r.Int())
		p.opened += entry.Stamp(r.Int())
		a := as.change(p.id)
		a.Opened, a.Final = p.opened, entry.Amount(r.Int())
		a.Available, a.Frozen = a.Final+entry.Amount(r.Int()), r.Bool()
		s := sums{in: readTotal(r), out: readTotal(r)}
		if credited > 0 {
			s.credits, credited = readTotal(&c), credited-1
		}
		if as.setSums(p.id, a, s); p.opened != 0 {
			a.setName(as.names.Add(uint64(p.opened), string(r.Bytes())))
		}
		as.Hash() // so that the list of changed accounts stays short
	}
	if credited > 0 || c.Err() != nil || as.readAdvised(c.Rest, founders) != nil {
		r.Fail()
	}
}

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
