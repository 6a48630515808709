package block

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
)

// A time of acceptance is stored as the gap from the previous entry's. Version 2 lists only the
// gaps that are not zero, each with the run of entries since the last one. A stamp normally
// follows from that time and the stream's lead, and then takes no space.
const (
	stampExpected = iota // max(accepted+lead, previous+1)
	stampCounted         // previous+1, as under a promise; the lead is forgotten
	stampNewLead         // plus a bucket: the lead changes, and the stamp is accepted+lead
)

const millisecond = uint64(time.Millisecond)

var gapSpans = new(entropy.SpanTable).With(0, entropy.Buckets, 0)

// timeUnits are what a block can count its times in. Each is a multiple of the one before.
// Version 1 has the first two.
var timeUnits = [...]uint64{1, millisecond, 50 * millisecond, 250 * millisecond}

// timeUnitBits is the width of a choice among timeUnits.
func (f Format) timeUnitBits() uint { return uint(f) }

// putTimes gives the length of the column of gaps.
func (e *encoder) putTimes(entries []entry.Entry) (gaps int) {
	choice := 1<<e.format.timeUnitBits() - 1
	for i := range entries {
		for (i == 0 || entries[i].AcceptedAt != entries[i-1].AcceptedAt) && uint64(entries[i].AcceptedAt)%timeUnits[choice] != 0 {
			choice--
		}
	}
	unit := timeUnits[choice]
	accepted := uint64(entries[0].AcceptedAt) / unit
	e.extra.Put(uint64(choice), e.format.timeUnitBits())
	e.extra.PutWide(accepted)

	last := 0
	for i := range entries {
		if e.format >= Format2 {
			if entries[i].AcceptedAt == entries[last].AcceptedAt {
				continue
			}
			e.columns[runColumn][gaps], last = e.extra.PutNumber(uint64(i-last-1)), i
		}
		// Wraps like the decoder's sum, so a clock that falls is still exact.
		now := uint64(entries[i].AcceptedAt) / unit
		e.columns[gapColumn][gaps], accepted = e.extra.PutNumber(now-accepted), now
		gaps++
	}
	e.putStamps(entries)
	return gaps
}

func (e *encoder) putStamps(entries []entry.Entry) {
	stamps := e.columns[stampColumn][:len(entries)]
	previous := entry.Stamp(entries[0].AcceptedAt) - 1
	var lead entry.Stamp
	for i := range entries {
		en := &entries[i]
		switch led := entry.Stamp(en.AcceptedAt) + lead; en.Stamp {
		case max(led, previous+1):
			stamps[i] = stampExpected
		case previous + 1:
			stamps[i], lead = stampCounted, 0
		default:
			stamps[i] = stampNewLead + e.extra.PutNumber(entropy.Zigzag(int64(en.Stamp-led)))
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

// takeGaps leaves each entry's gap in d.times.accepted.
func (d *decoder) takeGaps() {
	h := &d.header
	if h.format == Format1 {
		d.TakeNumbers(&d.times.accepted, d.columns[gapColumn][:h.count], gapSpans)
		return
	}
	gaps := d.times.accepted[:h.count]
	clear(gaps)
	var at uint64
	for i, run := range d.columns[runColumn][:h.gaps] {
		if at += 1 + d.TakeNumber(run); at >= uint64(len(gaps)) {
			d.Failed = true
			return
		}
		gaps[at] = d.TakeNumber(d.columns[gapColumn][i])
	}
}

// LastStamp gives the stamp of a run's last entry, unless the run is malformed. It needs no model, and notices little damage.
func LastStamp(data []byte) (_ entry.Stamp, ok bool) {
	if len(data) == 0 || FormatOf(data).check("block") != nil {
		return 0, false
	}
	d := decoders.Get().(*decoder)
	defer d.release()
	d.open(data)
	if d.takeColumns(); d.Failed {
		return 0, false
	}
	d.takeTimes()
	return d.times.stamps[d.count-1], !d.Failed
}

func (d *decoder) takeTimes() {
	h := &d.header
	unit := timeUnits[d.Take(h.format.timeUnitBits())]
	accepted := entry.Time(d.TakeWide() * unit)

	d.takeGaps()
	var lead entry.Stamp
	stamp := entry.Stamp(accepted) - 1
	for i, s := range d.columns[stampColumn][:h.count] {
		accepted += entry.Time(d.times.accepted[i] * unit)
		switch s {
		case stampExpected:
			stamp = max(entry.Stamp(accepted)+lead, stamp+1)
		case stampCounted:
			stamp, lead = stamp+1, 0
		default:
			lead += entry.Stamp(entropy.Unzigzag(d.TakeNumber(s - stampNewLead)))
			stamp = entry.Stamp(accepted) + lead
		}
		d.times.accepted[i], d.times.stamps[i] = uint64(accepted), stamp
	}
}
