package closing

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// A credit that has cleared on arrival (R21) is no advice. It says nothing of other streams, whose earlier entries may still
// be on their way, so it never counts as final. It only keeps its own stream from being cut below it, and is rehearsed.

// arrived is how many entries of a stream have cleared on arrival at the outpost.
func (a *Answer) arrived(s entry.Outpost) entry.Number {
	if int(s) >= len(a.Arrived) {
		return 0
	}
	return a.Arrived[s]
}

// spendOnArrival raises the stamp in spendable of each outpost that has ever chosen credit on arrival, so that every kept credit
// which sorts before a debit counts for it. Otherwise one that is far from final would be kept, and covered too. The
// stamp also leaves room for covers in every other lost stream, above its stamp in after.
func (l *Leader) spendOnArrival(c *Closing, spendable, after []entry.Stamp) error {
	for _, earlier := range l.Closings { // the choice may have been lost with a tail, after a closing had gone by it
		c.OnArrival |= earlier.OnArrival
	}
	for _, p := range l.participants() {
		c.OnArrival |= p.OnArrival
	}
	if c.OnArrival == 0 {
		return nil
	}
	newest := make([]entry.Stamp, len(c.Needs))
	for s, need := range c.Needs {
		last, _, err := l.Streams.Get(entry.Outpost(s), need.Count)
		if newest[s] = last.Stamp; err != nil {
			return err
		}
	}
	for i, cut := range c.Cuts {
		newest[cut.Stream] = after[i]
	}
	for o, p := range l.participants() {
		for s, stamp := range newest {
			if stamp += l.Room.Stamps(); !p.Recovering { // a survivor has cleared nothing above its own watermark
				stamp = min(stamp, p.AtPromise.Time)
			}
			if s != o && c.OnArrival&(1<<o) != 0 {
				spendable[o] = max(spendable[o], stamp)
			}
		}
	}
	return nil
}

// appendArrivals appends what credit on arrival adds to an answer.
func (a *Answer) appendArrivals(dst []byte) []byte {
	dst = wire.Uint(wire.Uint(dst, a.OnArrival), len(a.Arrived))
	for _, count := range a.Arrived {
		dst = wire.Uint(dst, count)
	}
	for _, c := range a.closings() {
		dst = wire.Uint(dst, c.OnArrival)
	}
	return dst
}

func (a *Answer) readArrivals(r *wire.Reader, outposts int) {
	a.OnArrival = r.Uint()
	for range r.Below(uint64(outposts) + 1) {
		a.Arrived = append(a.Arrived, readCount(r))
	}
	for _, c := range a.closings() {
		c.OnArrival = r.Uint()
	}
}
