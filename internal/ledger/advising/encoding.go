package advising

import (
	"io"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Copy is the drafts' totals at one moment.
type Copy []copiedTotals

type copiedTotals struct {
	frozen totals
	of     *totals
	based  bool
}

// Copy freezes the totals, for a snapshot. No Work may be running.
func (a *Author) Copy() (c Copy) {
	for _, d := range a.Drafts {
		t := a.totals[d.Receiver]
		c = append(c, copiedTotals{t.freeze(), t, d.Base != 0})
	}
	return c
}

// Write encodes the totals.
func (c Copy) Write(w io.Writer) error {
	var buf []byte
	for _, totals := range c {
		for id, r := range totals.frozen.all() {
			if buf = wire.Uint(wire.Uint(wire.Uint(buf[:0], id), r.total.Hi), r.total.Lo); totals.based {
				buf = wire.Int(buf, r.paid)
			}
			if _, err := w.Write(buf); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close must follow the last Write.
func (c Copy) Close() {
	for _, totals := range c {
		totals.of.thaw(&totals.frozen)
	}
}

// Read reads what Write wrote, given the drafts that were saved with it.
func (a *Author) Read(drafts []Draft, data []byte) error {
	var based [entry.MaxOutposts]bool
	a.Drafts = drafts
	for _, d := range drafts {
		a.beginTotals(d.Receiver)
		based[d.Receiver] = d.Base != 0
	}
	r := wire.Reader{Rest: data}
	for len(r.Rest) > 0 {
		id, total, paid := entry.Account(r.Uint()), entry.Total{Hi: r.Uint(), Lo: r.Uint()}, entry.Stamp(1)
		if based[id.Home()] {
			paid = entry.Stamp(r.Int())
		}
		if t := a.totals[id.Home()]; t != nil {
			t.set(id, row{total, paid})
		} else {
			r.Fail()
		}
	}
	if err := r.Err(); err != nil {
		return disk.Corruptf("the ledger's snapshot: the advices' totals: %v", err)
	}
	return nil
}
