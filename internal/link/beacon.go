package link

import (
	"math"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/frame"
)

// beacon is a small datagram from which the far end measures a link's delay. It needs no other
// datagram to be read, so some get through a link that loses every stripe.
type beacon struct {
	clock entry.Time // the sending outpost's
	pace  int64      // the bits a second that the sender allows itself
	// reverse is the state of the opposite link, or nil if there is no such link.
	reverse *inboundState
}

func (b beacon) shard() frame.Shard {
	data := wire.Bool(wire.Uint(wire.Int(nil, b.clock), uint64(b.pace)), b.reverse != nil)
	if b.reverse != nil {
		data = b.reverse.measurement.append(b.reverse.append(data))
	}
	return frame.Shard{Lane: frame.Beacon, Data: 1, Bytes: append(data, make([]byte, len(data)%2)...)}
}

func readBeacon(data []byte) (beacon, error) {
	r := &wire.Reader{Rest: data}
	b := beacon{clock: entry.Time(r.Int()), pace: max(int64(r.Below(math.MaxInt64)), 1)}
	if r.Bool() {
		reverse := readInboundState(r, entry.MaxOutposts)
		reverse.measurement, b.reverse = readMeasurement(r), &reverse
	}
	return b, r.Err()
}

// measurement is what a link's receiver has learned from its beacons.
type measurement struct {
	// seen is what the sender's clock read when it sent the datagrams that are arriving now. It is
	// zero until a beacon comes, and while the link is lit but its beacons are missing.
	seen  entry.Time
	delay time.Duration // zero if unknown
	// delayAge is how long ago the delay was measured, or maxAge if it never was.
	delayAge time.Duration
	// callAge is how long ago the last call came, while any slot is missed. It is maxAge otherwise, and from the previous release.
	callAge time.Duration
}

var unmeasured = measurement{delayAge: maxAge, callAge: maxAge}

// append writes a zero before callAge, in a field that is no longer used.
func (m measurement) append(dst []byte) []byte {
	dst = appendAge(appendAge(wire.Int(dst, m.seen), m.delay), m.delayAge)
	return appendAge(wire.Uint(dst, 0), m.callAge)
}

func readMeasurement(r *wire.Reader) measurement {
	m := measurement{seen: entry.Time(r.Int()), delay: readAge(r), delayAge: readAge(r)}
	_, m.callAge = r.Uint(), readAge(r)
	return m
}

// appendMeasurements adds the record that follows a report.
func (r *report) appendMeasurements(dst []byte) []byte {
	dst = append(dst, tagMeasurements)
	for _, h := range r.inbound {
		dst = h.measurement.append(dst)
	}
	return dst
}

func (r *report) readMeasurements(in *wire.Reader) {
	inbound := r.inbound
	r.measured = true
	for i := range inbound {
		inbound[i].measurement = readMeasurement(in)
	}
}

// sendBeacon hands the pacer a beacon, once a round.
func (s *channel) sendBeacon(now time.Duration) {
	b := beacon{clock: s.Clock(), pace: s.pace}
	if now < s.nextBeacon || b.clock == 0 {
		return
	}
	s.nextBeacon = now + s.timing.round - s.timing.tick/2
	if in := s.in[s.link.To]; in != nil {
		reverse := in.inboundState(now)
		b.reverse = &reverse
	}
	s.paced.SendAtOnce(b.shard(), s.destinations(true)...) // out of touch too, or the others would hide a dead address
}

// arrivedBy is the time before which all that we sent had reached the far end, or been lost, when
// it made a report. The report says so by our own clock, so this depends neither on the link's delay
// nor on the far end's clock. A far end that hears nothing can't know whether the delay has
// changed, so then it is left to what we know of the delay.
func (s *channel) arrivedBy(far *report, now time.Duration) time.Duration {
	h, _ := far.inboundState(s.Home)
	if clock := s.Clock(); h.lit && h.seen > 0 && h.seen <= clock {
		return now - clock.Sub(h.seen)
	}
	return far.made - s.delay()
}
