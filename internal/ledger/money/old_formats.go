package money

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// This file only reads snapshots of formats 1 to 4, whose state has all the accounts and their names.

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
