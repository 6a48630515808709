package money

import (
	"io"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Before format 7, every snapshot has all the advised and arrived credits, apart from the rows. The arrived ones are a part of the ledger.

// laterMark comes before an advised account that has later credits. No account has that number.
const laterMark = 0

// writeAdvised encodes the advised credits, unless the rows have them.
func (c *Copy) writeAdvised(w io.Writer) error {
	if c.arrivals != nil {
		return nil
	}
	var last *advice.Header
	var buf []byte
	for n, a := range c.advised.all {
		id := entry.NewAccount(c.home, n)
		if buf = buf[:0]; a.later != (entry.Total{}) {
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
	return nil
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
		}
		if a.advice = last; last == nil || id.Home() != as.home || as.table.Find(id) == nil {
			r.Fail()
			break
		}
		as.loadAdvised(id, a)
	}
	return r.Err()
}

// ArrivedHash is the sum of the hashes of the arrived credits, or 0 once the rows have them.
func (as *Accounts) ArrivedHash() uint64 {
	if as.linear {
		return 0
	}
	return as.shown.arrived
}

// FreezeArrived captures the arrived credits. write encodes them, beside later commands, until thaw. The
// encoding begins with the hash, so that LoadArrived finds a sum that has changed in memory.
func (as *Accounts) FreezeArrived() (write func(io.Writer) error, thaw func()) {
	frozen, hash := as.arrivals.freeze(), as.shown.arrived
	return func(w io.Writer) error {
		buf := wire.Uint(nil, hash)
		_, err := w.Write(buf)
		for n, r := range frozen.all {
			if err == nil {
				buf = appendTotal(appendTotal(wire.Uint(buf[:0], entry.NewAccount(as.home, n)), r.cleared), r.spent)
				_, err = w.Write(buf)
			}
		}
		return err
	}, func() { as.arrivals.thaw(frozen) }
}

// LoadArrived reads such an encoding into new accounts.
func (as *Accounts) LoadArrived(data []byte) error {
	r := wire.Reader{Rest: data}
	hash := r.Uint()
	for len(r.Rest) > 0 {
		as.loadArrived(entry.Account(r.Uint()), arrived{readTotal(&r), readTotal(&r)})
	}
	if r.Err() != nil || as.shown.arrived != hash {
		return disk.Corruptf("the arrived credits don't match their hash")
	}
	return nil
}
