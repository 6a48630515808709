package paying

import (
	"cmp"
	"errors"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
)

// bookDetails follows own entry n, which has the flag. It saves d, unless the entry is one that a restore has given back or made again.
func (own *OwnStream) bookDetails(n entry.Number, e *entry.Entry, d *entry.Details) {
	own.Details.NoteSent(n, e)
	if d != nil {
		own.Unread = cmp.Or(own.Unread, own.Details.Record(own.Drops.Serial(n), e, d))
	} else { // it shows that every outpost reads format 7, which an old copy may not have heard
		own.Streams.CommonFormat = max(own.Streams.CommonFormat, formats.V7)
	}
}

// detailsOf gives the details of the entry that an accepted request makes. A capture that has none gets its hold's, unless a restore has lost those.
func (ba *Applier) detailsOf(r *request.Request) (*entry.Details, error) {
	if r.Details != nil || r.Kind != request.Capture || ba.Streams.CommonFormat < formats.V7 {
		return r.Details, nil
	}
	hold, _, err := ba.Find(*r.Of)
	if err != nil || !hold.Extras.Detailed() {
		return nil, err
	}
	*ba.Work += lookUpWork
	d, err := ba.Own.Details.OfOwn(ba.Keys.Drops.Serial(r.Of.Number), &hold)
	if errors.Is(err, disk.ErrCold) {
		if d, told := ba.Streams.Told.Details(*r.Of); told {
			return d, nil
		}
	}
	return d, err
}
