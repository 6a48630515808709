package order

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

const (
	// leastLeap is the longest gap between readings that counts as running. A step comes every second, and the clock follows its machines this far.
	leastLeap = time.Hour
	// maxLeaps bounds the state. Older leaps are added to the next, which only makes entries seem younger.
	maxLeaps = 32
)

// Running records when the outpost's clock was not seen to run. After a power cut or a late start the clock is behind, and then
// leaps. Entries from just before the leap bear old dates, so only the time for which the clock has run since tells their age.
// Nothing tells a leap from an outage, which therefore doesn't age them either.
//
// Its slice is never changed in place.
type Running struct {
	// Dated is the first recorded reading after the genesis. Entries that are dated at the genesis came before it.
	Dated entry.Time `json:",omitzero"`
	Leaps []Leap     `json:",omitempty"` // oldest first
}

// Leap is a gap between two readings.
type Leap struct {
	To entry.Time
	By time.Duration
}

// Record takes in a command's reading, and the highest before it. Any rise is a leap unless the outpost is serving.
func (r *Running) Record(last, reading, genesis entry.Time, serving bool) {
	if r.Dated == 0 && max(last, reading) > genesis {
		r.Dated = max(last, reading)
	}
	by := reading.Sub(last)
	if last <= genesis || by <= 0 || serving && by <= leastLeap { // at the genesis the clock was not set
		return
	}
	leaps := slices.Clone(r.Leaps)
	if n := len(leaps) - 1; n >= 0 && leaps[n].To == last {
		by, leaps = by+leaps[n].By, leaps[:n]
	}
	r.keep(append(leaps, Leap{reading, by}))
}

// ReachBack makes a leap of the time from an entry's date until the record began, as it does at a restore with no backup.
func (r *Running) ReachBack(date, genesis entry.Time) {
	if genesis < date && date < r.Dated {
		r.keep(append([]Leap{{r.Dated, r.Dated.Sub(date)}}, r.Leaps...))
		r.Dated = date
	}
}

// keep takes leaps that nothing else holds.
func (r *Running) keep(leaps []Leap) {
	if r.Leaps = leaps; len(leaps) > maxLeaps {
		leaps[1].By += leaps[0].By
		r.Leaps = leaps[1:]
	}
}

// Back gives the date from which the clock has run for so long, up to now.
func (r Running) Back(now entry.Time, span time.Duration) entry.Time {
	since := now.Add(-span)
	for _, leap := range slices.Backward(r.Leaps) {
		if leap.To >= since {
			since = since.Add(-leap.By)
		}
	}
	return since
}

// Skipped is the sum of all leaps.
func (r Running) Skipped() (sum time.Duration) {
	for _, leap := range r.Leaps {
		sum += leap.By
	}
	return sum
}
