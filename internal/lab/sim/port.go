package sim

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// port is one process's end of the networks.
type port struct {
	from    *Machine
	process *loop.Process
}

func (p port) Send(to network.Slot, lane raftgroup.Lane, msg []byte) {
	w := p.from.w
	if p.from.process != p.process || p.from.longest > 0 && len(msg) > p.from.longest {
		return
	}
	if w.tamper != nil {
		msg = w.tamper(w.machine(p.from.Home, to), msg)
	}
	send := func() {
		p.from.tell(w.machine(p.from.Home, to), lane, len(msg), func(g *raftgroup.Group) { g.Deliver(p.from.Slot, msg) })
	}
	if w.rand.Float64() >= w.peerLoss {
		send()
	}
	if w.peerEcho > 0 && w.rand.Float64() < w.peerEcho {
		w.Sim.After(w.upTo(pick(w.Sim, 5*ms, 100*ms, 3*time.Second)), send)
	}
}

func (m *Machine) tell(peer *Machine, lane raftgroup.Lane, size int, arrive func(*raftgroup.Group)) {
	if m.mute || peer.deaf || m.wiring.apart == peer || peer.wiring.apart == m || peer.starved && lane != raftgroup.LaneControl {
		return
	}
	now := m.w.Sim.Now()
	at := now + m.sendDelay + m.wiring.distance[peer.Slot] + m.queue(peer, lane, size) + 100*time.Microsecond + m.w.upTo(20*time.Microsecond)
	if last := m.w.lastEntries; last != nil && lane == raftgroup.LaneLog {
		at = max(at, last[peer])
		last[peer] = at
	}
	peer.Receive(at-now, func(r *replica.Replica) { arrive(r.Group()) })
}

// sendDatagram models the documented set-up, in which every outpost has a receiver.
func (p port) sendDatagram(id network.LinkID, to network.Destination, datagram []byte) int {
	p.carry(id, to, datagram)
	return len(datagram) + network.HeaderBytes
}

func (p port) carry(id network.LinkID, to network.Destination, datagram []byte) {
	w := p.from.w
	if p.from.process != p.process || p.from.unheard || slices.Contains(w.severed, id) {
		return
	}
	if w.tap != nil {
		w.tap(id, datagram)
	}
	if lost := w.stalled[id]; lost != nil && lost(datagram) {
		return
	}
	now := w.Net.Mission(w.Sim.Now())
	for _, arrival := range w.links[id].Send(nil, now, len(datagram)) {
		delay, arrived := w.Net.Wall(arrival.At-now), arrival.Copy(datagram)
		if to == network.ToReceiver {
			w.inject(id.To, delay, arrived)
			continue
		}
		w.machine(id.To, network.Slot(to)).Receive(delay, func(r *replica.Replica) {
			if m := w.machine(id.To, network.Slot(to)); !m.unheard && w.Sim.Now() >= m.missesUntil && r.DeliverDatagram(arrived) { // a replica copies to the others what came straight from a link
				w.inject(id.To, 0, arrived)
			}
		})
	}
}

// inject hands a datagram to every replica of an outpost, as its receiver does.
func (w *World) inject(to entry.Outpost, delay time.Duration, datagram []byte) {
	machines := w.Outposts[to]
	if w.joiner != nil && w.joiner.Home == to {
		machines = append(slices.Clip(machines), w.joiner)
	}
	for _, m := range machines {
		m.Receive(delay, func(r *replica.Replica) {
			if w.Sim.Now() >= m.missesUntil && !m.missesCopies {
				r.DeliverDatagram(datagram)
			}
		})
	}
}
