package health

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/wire"
)

// lossCost is the wait that a lost packet stands for. TCP takes 200 ms or more to send a lone one again,
// and a payment needs about five to get through, counting those of its client.
const lossCost = time.Second

// Path measures the way to one peer and back, by the Timing that their heartbeats carry. The zero value is ready for use.
type Path struct {
	// heard is the peer's last Timing, which came at heardAt.
	heard   Timing
	heardAt time.Duration
	trips   window
	losses  window
	packets Packets
}

// Packets counts what a transport has sent to a peer, and how much of that it had to send again.
type Packets struct{ Sent, Resent uint64 }

// Timing is the part of a heartbeat that is about its own path.
type Timing struct {
	sent time.Duration
	// echo repeats the last sent that was heard from the receiver, held ago.
	echo, held time.Duration
	// loss is the wait for lost packets, from sender to receiver.
	loss time.Duration
}

// Append encodes t.
func (t Timing) Append(dst []byte) []byte {
	return appendDuration(appendDuration(wire.Int(wire.Int(dst, t.sent), t.echo), t.held), t.loss)
}

// ReadTiming decodes what Append wrote.
func ReadTiming(r *wire.Reader) Timing {
	return Timing{time.Duration(r.Int()), time.Duration(r.Int()), readDuration(r), readDuration(r)}
}

// Count takes the transport's counters, which start again with each connection.
func (p *Path) Count(now time.Duration, packets Packets) {
	if was := p.packets; packets.Sent > was.Sent && packets.Resent >= was.Resent {
		sent := float64(packets.Sent - was.Sent)
		p.losses.add(now, float64(lossCost)*float64(packets.Resent-was.Resent)/sent, sent)
	}
	p.packets = packets
}

// Timing is for a heartbeat that is sent now.
func (p *Path) Timing(now time.Duration) Timing {
	loss, _ := p.losses.mean(now)
	return Timing{sent: now, echo: p.heard.sent, held: now - p.heardAt, loss: time.Duration(loss)}
}

// Hear takes the Timing of a heartbeat that was made for this process.
func (p *Path) Hear(now time.Duration, t Timing) {
	if t.echo != p.heard.echo && t.echo > 0 && t.echo <= now {
		p.trips.add(now, float64(max(now-t.echo-t.held, 0)), 1)
	}
	p.heard, p.heardAt = t, now
}

// waits takes the whole span for the round trip if no heartbeat has made one within it.
func (p *Path) waits(now time.Duration) (w Waits) {
	trip, known := p.trips.mean(now)
	if !known {
		w[RoundTrip] = span
		return w
	}
	w[RoundTrip], w[Loss] = time.Duration(trip), max(p.Timing(now).loss, p.heard.loss)
	return w
}

// AddPaths adds the waits on the way to the nearest majority, given the paths to all peers. One path looks the
// same from both its ends, but only a sick machine is far from every peer.
func (f *Figures) AddPaths(now time.Duration, paths []*Path) {
	if len(paths) == 0 {
		return
	}
	all := make([]Waits, len(paths))
	for i, p := range paths {
		all[i] = p.waits(now)
	}
	slices.SortFunc(all, func(a, b Waits) int { return cmp.Compare(a.Total(), b.Total()) })
	last := all[(len(paths)+1)/2-1]
	f.Waits[RoundTrip], f.Waits[Loss] = last[RoundTrip], last[Loss]
}
