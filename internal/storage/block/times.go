package block

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// A time of acceptance is stored as the gap from the previous entry's. A stamp normally
// follows from that time and the stream's lead, and then takes no space.
const (
	stampExpected = iota // max(accepted+lead, previous+1)
	stampCounted         // previous+1, as under a promise; the lead is forgotten
	stampNewLead         // plus a bucket: the lead changes, and the stamp is accepted+lead
)

const millisecond = uint64(time.Millisecond)

var gapSpans = new(spanTable).with(0, buckets, 0)

func timeUnit(whole bool) uint64 {
	if whole {
		return millisecond
	}
	return 1
}

func (e *encoder) putTimes(entries []entry.Entry) {
	whole := true
	for i := range entries {
		whole = whole && uint64(entries[i].AcceptedAt)%millisecond == 0
	}
	accepted := entries[0].AcceptedAt
	e.extra.putBool(whole)
	e.extra.putWide(uint64(accepted) / timeUnit(whole))

	gaps, stamps := e.columns[gapColumn][:len(entries)], e.columns[stampColumn][:len(entries)]
	previous := entry.Stamp(accepted) - 1
	for i := range entries {
		gap := uint64(entries[i].AcceptedAt - accepted)
		if whole {
			// Wraps like the decoder's product, so a clock that falls is still exact.
			gap = uint64(entries[i].AcceptedAt)/millisecond - uint64(accepted)/millisecond
		}
		gaps[i], accepted = e.extra.putNumber(gap), entries[i].AcceptedAt
	}

	var lead entry.Stamp
	for i := range entries {
		en := &entries[i]
		switch led := entry.Stamp(en.AcceptedAt) + lead; en.Stamp {
		case max(led, previous+1):
			stamps[i] = stampExpected
		case previous + 1:
			stamps[i], lead = stampCounted, 0
		default:
			stamps[i] = stampNewLead + e.extra.putNumber(zigzag(int64(en.Stamp-led)))
			lead += en.Stamp - led
		}
		previous = en.Stamp
	}
}

// timeFields are a block's decoded times.
type timeFields struct {
	accepted [Size]uint64
	stamps   [Size]entry.Stamp
}

func (d *decoder) takeTimes(n int) {
	unit := timeUnit(d.takeBool())
	accepted := entry.Time(d.takeWide() * unit)

	d.takeNumbers(&d.times.accepted, d.columns[gapColumn][:n], gapSpans)
	var lead entry.Stamp
	stamp := entry.Stamp(accepted) - 1
	for i, s := range d.columns[stampColumn][:n] {
		accepted += entry.Time(d.times.accepted[i] * unit)
		switch s {
		case stampExpected:
			stamp = max(entry.Stamp(accepted)+lead, stamp+1)
		case stampCounted:
			stamp, lead = stamp+1, 0
		default:
			lead += entry.Stamp(unzigzag(d.takeNumber(s - stampNewLead)))
			stamp = entry.Stamp(accepted) + lead
		}
		d.times.accepted[i], d.times.stamps[i] = uint64(accepted), stamp
	}
}
