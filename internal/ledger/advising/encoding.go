package advising

import (
	"iter"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Copy is the drafts' totals at one moment.
type Copy []iter.Seq2[entry.Account, *entry.Total]

// Copy copies the totals, for a snapshot.
func (a *Author) Copy() (c Copy) {
	for _, d := range a.Drafts {
		c = append(c, a.totals[d.Receiver].Copy())
	}
	return c
}

// Append encodes the totals as one string of bytes.
func (c Copy) Append(buf []byte) []byte {
	var all []byte
	for _, totals := range c {
		for id, total := range totals {
			all = wire.Uint(wire.Uint(wire.Uint(all, id), total.Hi), total.Lo)
		}
	}
	return wire.Bytes(buf, all)
}

// Read reads what Append wrote, given the drafts that were saved with it.
func (a *Author) Read(drafts []Draft, from *wire.Reader) {
	a.Drafts = drafts
	for _, d := range drafts {
		a.totals[d.Receiver] = new(totals)
	}
	r := wire.Reader{Rest: from.Bytes()}
	for len(r.Rest) > 0 {
		id, total := entry.Account(r.Uint()), entry.Total{Hi: r.Uint(), Lo: r.Uint()}
		if t := a.totals[id.Home()]; t != nil {
			*t.At(id) = total
		} else {
			r.Fail()
		}
	}
	if r.Err() != nil {
		from.Fail()
	}
}
