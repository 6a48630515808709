package advising

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Copy is the drafts' totals at one moment.
type Copy []copiedTotals

type copiedTotals struct {
	rows  iter.Seq2[entry.Account, *row]
	count int
	based bool
}

// Copy freezes the totals, for a snapshot. No Work may be running.
func (a *Author) Copy() (c Copy) {
	for _, d := range a.Drafts {
		t := a.totals[d.Receiver]
		t.mu.Lock()
		defer t.mu.Unlock()
		c = append(c, copiedTotals{t.rows.Freeze(&t.mu), t.rows.Len(), d.Base != 0})
	}
	return c
}

// Append encodes the totals as one string of bytes.
func (c Copy) Append(buf []byte) []byte {
	const usualRow = 20 // an account, a total of up to five bytes, and a stamp
	start := len(buf)
	for _, totals := range c {
		buf = slices.Grow(buf, usualRow*totals.count)
		for id, r := range totals.rows {
			if buf = wire.Uint(wire.Uint(wire.Uint(buf, id), r.total.Hi), r.total.Lo); totals.based {
				buf = wire.Int(buf, r.paid)
			}
		}
	}
	return wire.BytesFrom(buf, start)
}

// Read reads what Append wrote, given the drafts that were saved with it.
func (a *Author) Read(drafts []Draft, from *wire.Reader) {
	var based [entry.MaxOutposts]bool
	a.Drafts = drafts
	for _, d := range drafts {
		a.totals[d.Receiver], based[d.Receiver] = new(totals), d.Base != 0
	}
	r := wire.Reader{Rest: from.Bytes()}
	for len(r.Rest) > 0 {
		id, total, paid := entry.Account(r.Uint()), entry.Total{Hi: r.Uint(), Lo: r.Uint()}, entry.Stamp(1)
		if based[id.Home()] {
			paid = entry.Stamp(r.Int())
		}
		if t := a.totals[id.Home()]; t != nil {
			t.pay(t.rows.Index(id), paid).total = total
		} else {
			r.Fail()
		}
	}
	if r.Err() != nil {
		from.Fail()
	}
}
