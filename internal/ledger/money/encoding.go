package money

import (
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// EncodedSize estimates the bytes that Append adds, and those of the credits.
func (c Copy) EncodedSize() int { return c.names.bytes + 24*c.names.count }

// Append encodes the accounts for a snapshot, without their Totals. It fails if one is damaged.
func (c Copy) Append(buf []byte) ([]byte, error) {
	var previous struct {
		id     entry.Account
		opened entry.Stamp
	}
	for id, a := range c.all {
		if err := a.Verify(id); err != nil {
			return nil, err
		}
		buf = wire.Int(wire.Int(buf, int64(id)-int64(previous.id)), a.Opened-previous.opened)
		buf = wire.Bool(wire.Int(wire.Int(buf, a.Final), a.Available-a.Final), a.Frozen)
		buf = wire.Uint(wire.Uint(wire.Uint(wire.Uint(buf, a.In.Hi), a.In.Lo), a.Out.Hi), a.Out.Lo)
		if a.Opened != 0 {
			name, check := c.names.at(a.name)
			if check != nameCheck(id, name) {
				return nil, disk.Corruptf("the name of account %d of outpost %d has changed in memory", id.Number(), id.Home())
			}
			buf = wire.Bytes(buf, name)
		}
		previous.id, previous.opened = id, a.Opened
	}
	return buf, nil
}

// Read adds the accounts that Append wrote, up to the end of r.
func (as *Accounts) Read(r *wire.Reader) {
	var id entry.Account
	var opened entry.Stamp
	for len(r.Rest) > 0 {
		id += entry.Account(r.Int())
		opened += entry.Stamp(r.Int())
		a := as.change(id)
		a.Opened, a.Final = opened, entry.Amount(r.Int())
		a.Available, a.Frozen = a.Final+entry.Amount(r.Int()), r.Bool()
		a.In, a.Out = entry.Total{Hi: r.Uint(), Lo: r.Uint()}, entry.Total{Hi: r.Uint(), Lo: r.Uint()}
		if opened != 0 {
			a.name = as.names.add(id, string(r.Bytes()))
		}
	}
}

// Append encodes the final credits in the order of the accounts, and then the advised ones. It fails if one is damaged.
func (c CreditsCopy) Append(buf []byte) ([]byte, error) {
	var sum uint64
	part := wire.Uint(make([]byte, 0, 6*c.count), c.count)
	for i, total := range c.final {
		sum += hashTotal(c.ids[i], *total)
		part = wire.Uint(wire.Uint(part, total.Hi), total.Lo)
	}
	var last *advice.Header
	for id, a := range c.cleared {
		if sum += a.hash(id); a.advice == nil {
			continue
		}
		part = wire.Bool(wire.Uint(wire.Uint(wire.Uint(part, id), a.total.Hi), a.total.Lo), a.withdrawn)
		if part = wire.Bool(part, a.advice != last); a.advice != last {
			part, last = a.advice.Append(part), a.advice
		}
	}
	if sum != c.sum {
		return nil, disk.Corruptf("an account's credits have changed in memory")
	}
	return wire.Bytes(buf, part), nil
}

// ReadCredits reads the bytes that a CreditsCopy appended. It must follow Read.
func (as *Accounts) ReadCredits(data []byte, outposts int) error {
	r := wire.Reader{Rest: data}
	ids := as.table.Accounts()
	for i := range int(r.Below(uint64(len(ids)) + 1)) {
		as.credits.set(i, ids[i], entry.Total{Hi: r.Uint(), Lo: r.Uint()})
	}
	var last *advice.Header
	for len(r.Rest) > 0 {
		id, a := entry.Account(r.Uint()), advised{total: entry.Total{Hi: r.Uint(), Lo: r.Uint()}, withdrawn: r.Bool()}
		if r.Bool() {
			last = advice.ReadHeader(&r, outposts)
		}
		if a.advice = last; last == nil || as.table.Find(id) == nil {
			r.Fail()
		}
		as.cleared.set(id, a)
	}
	return r.Err()
}
