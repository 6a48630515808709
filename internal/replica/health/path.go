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

// leastPackets is how many packets a share of losses is taken from. An idle path takes ten seconds to carry them.
const leastPackets = 100

// Path measures the way to one peer and back, by the Timing that their heartbeats carry. The zero value is ready for use.
type Path struct {
	// heard is the peer's last Timing, which came at heardAt.
	heard   Timing
	heardAt time.Duration
	trips   window
	// lately has the last round trips, in a ring that made counts.
	lately [16]time.Duration
	made   int
	// packets is the transport's last counters, and recent the counts of each round, for a span and leastPackets at least.
	packets Packets
	recent  []Packets
	loss    time.Duration
	// backlog is the transport's last, and queued is how long entries have waited behind such backlogs.
	backlog Backlog
	queued  window
	// probe is the peer's last short probe, which came at probedAt. gaps has how long after theirs the last long ones came.
	probe    uint64
	probedAt time.Duration
	gaps     [3]time.Duration
	// Carried is the peer's ProbeTook, and so how long a small batch takes to reach it.
	Carried time.Duration
}

// Packets counts what a transport has sent to a peer, and how much of that it had to send again.
type Packets struct{ Sent, Resent uint64 }

// Backlog is the entries that a transport has yet to send to a peer. Heartbeats pass them by, so their round trips don't show it.
type Backlog struct {
	// Wait is how long the network will take to carry them.
	Wait time.Duration
	// Unread changes while the peer holds them up by not reading, which is not the network's fault.
	Unread uint64
}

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

// Count takes the transport's counters once a Round. They start again with each connection.
func (p *Path) Count(packets Packets) {
	was := p.packets
	if p.packets = packets; packets.Sent <= was.Sent || packets.Resent < was.Resent {
		return
	}
	p.recent = append(p.recent, Packets{packets.Sent - was.Sent, packets.Resent - was.Resent})
	var sum Packets
	first := len(p.recent)
	for first > 0 && (sum.Sent < leastPackets || len(p.recent)-first < int(span/Round)) {
		first--
		sum.Sent, sum.Resent = sum.Sent+p.recent[first].Sent, sum.Resent+p.recent[first].Resent
	}
	p.recent, p.loss = p.recent[first:], time.Duration(float64(lossCost)*float64(sum.Resent)/float64(max(sum.Sent, leastPackets)))
}

// Queue takes the transport's backlog once a Round. It counts only if there was one a Round ago too, since any network takes a moment over a burst.
func (p *Path) Queue(now time.Duration, backlog Backlog) {
	var wait time.Duration
	if backlog.Unread == p.backlog.Unread {
		wait = min(backlog.Wait, p.backlog.Wait, span)
	}
	p.queued.add(now, float64(wait), 1)
	p.backlog = backlog
}

// Probed takes the time at which one of a pair of probes came from the peer, who sends the long one just behind the short.
func (p *Path) Probed(now time.Duration, serial uint64, long bool) {
	if !long {
		p.probe, p.probedAt = serial, now
	} else if serial == p.probe {
		copy(p.gaps[1:], p.gaps[:])
		p.gaps[0] = now - p.probedAt
	}
}

// ProbeTook is the least that the peer's last few probes took. Anything may hold up one, but a narrow card holds up all.
func (p *Path) ProbeTook() time.Duration { return slices.Min(p.gaps[:]) }

// Timing is for a heartbeat that is sent now.
func (p *Path) Timing(now time.Duration) Timing {
	return Timing{sent: now, echo: p.heard.sent, held: now - p.heardAt, loss: p.loss}
}

// Hear takes the Timing of a heartbeat that was made for this process.
func (p *Path) Hear(now time.Duration, t Timing) {
	if t.echo != p.heard.echo && t.echo > 0 && t.echo <= now {
		trip := max(now-t.echo-t.held, 0)
		p.trips.add(now, float64(trip), 1)
		p.lately[p.made%len(p.lately)] = trip
		p.made++
	}
	p.heard, p.heardAt = t, now
}

// Distance is the least of the last round trips, or 0 before the first. Busy machines lengthen most trips, but distance lengthens all.
func (p *Path) Distance() time.Duration {
	return slices.Min(p.lately[:min(max(p.made, 1), len(p.lately))])
}

// waits takes the whole span for the round trip if no heartbeat has made one within it.
func (p *Path) waits(now time.Duration) (w Waits) {
	trip, known := p.trips.mean(now)
	if !known {
		w[RoundTrip] = span
		return w
	}
	queued, _ := p.queued.mean(now)
	// A probe may exceed the window of an idle connection, and then takes a round trip however wide the card is.
	w[RoundTrip], w[Loss] = max(time.Duration(trip), min(p.Carried, span))+time.Duration(queued), max(p.loss, p.heard.loss)
	return w
}

// carrying is what the kernel and the probes show of the path's width.
func (p *Path) carrying(now time.Duration) time.Duration {
	queued, _ := p.queued.mean(now)
	return min(p.Carried, span) + time.Duration(queued)
}

// AddPaths adds the waits on the way to the nearest majority, given the paths to all peers. One path looks the
// same from both its ends, but only a sick machine is far from every peer.
func (f *Figures) AddPaths(now time.Duration, paths []*Path) {
	if len(paths) == 0 {
		return
	}
	all, carrying, nearest := make([]Waits, len(paths)), make([]time.Duration, len(paths)), (len(paths)+1)/2-1
	for i, p := range paths {
		all[i], carrying[i] = p.waits(now), p.carrying(now)
	}
	slices.Sort(carrying)
	slices.SortFunc(all, func(a, b Waits) int { return cmp.Compare(a.Total(), b.Total()) })
	f.Waits[RoundTrip], f.Waits[Loss], f.Carrying = all[nearest][RoundTrip], all[nearest][Loss], carrying[nearest]
}
