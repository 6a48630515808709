package raftgroup

import (
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/health"
)

// A replica sends each peer one heartbeat a round, outside Raft. It alone says who is up. It has three
// parts: what the caller has to say (Config.About), a hello, and the replica's health.
// Until it has heard a peer, it sends that peer the first two as separate messages.
const (
	heartbeatTicks = int(health.Round / tick)
	// aboutTicks is how often heartbeats carry the caller's part.
	aboutTicks = int(AboutEvery / tick)
	// AboutEvery is the wall time between calls of Config.About.
	AboutEvery = 2 * health.Round
)

// beat runs once a round.
func (g *Group) beat() {
	now := g.config.Runtime.Now()
	var paths []*health.Path
	figures := make([]*health.Figures, len(g.peers))
	for slot := range network.Slotted(g.peers) {
		if !g.isPeer(slot) {
			continue
		}
		p := &g.peers[slot]
		if counter, ok := g.config.Transport.(PacketCounter); ok {
			p.path.Count(counter.Packets(slot))
			p.path.Queue(now, counter.Backlog(slot))
			p.path.Carried = p.hello.probeTook
			g.probe(slot)
		}
		if paths = append(paths, &p.path); g.isUp(slot) {
			figures[slot] = p.figures
		}
	}
	g.figures = g.config.Monitor.Figures()
	g.figures.AddPaths(now, paths)
	if g.ticks < g.undeliveredUntil {
		g.figures.Faults |= health.Undelivered
	}
	g.findApart()
	g.measureDistance()
	figures[g.config.Slot] = g.figures
	g.judge.Resize(g.size())
	g.verdicts = g.judge.Look(figures)

	var about []byte
	if g.ticks%aboutTicks == 1 && g.config.About != nil {
		about = g.config.About()
	}
	g.sendHeartbeats(about)
}

// sendHellos sends heartbeats out of turn, when there is news in the hello.
func (g *Group) sendHellos() { g.sendHeartbeats(nil) }

func (g *Group) sendHeartbeats(about []byte) {
	for slot := range network.Slotted(g.peers) {
		if g.isPeer(slot) {
			g.sendHeartbeat(slot, about)
		}
	}
}

func (g *Group) sendHeartbeat(slot network.Slot, about []byte) {
	const size = 256
	p := &g.peers[slot]
	send := func(msg []byte) { g.config.Transport.Send(slot, LaneControl, msg) }
	h, lineage, ok := g.helloTo(slot)
	if ok && p.hello.run != 0 {
		msg := wire.Bytes(newEnvelope(kindHeartbeat, lineage, size+len(about)), about)
		send(h.append(p.path.Timing(g.config.Runtime.Now()).Append(g.figures.Append(msg))))
		return
	}
	if about != nil {
		send(append(newEnvelope(kindAbout, 0, len(about)), about...))
	}
	if ok {
		send(h.append(newEnvelope(kindHello, lineage, size)))
	}
}

func (g *Group) onAbout(from network.Slot, about []byte) {
	if len(about) > 0 && g.config.OnAbout != nil && !g.peers[from].estranged {
		g.config.OnAbout(from, about)
	}
}

func (g *Group) onHeartbeat(from network.Slot, e envelope) error {
	in := wire.Reader{Rest: e.body}
	about, figures, timing := in.Bytes(), health.ReadFigures(&in), health.ReadTiming(&in)
	if err := in.Err(); err != nil {
		return err
	}
	p := &g.peers[from]
	was, rivalHellos := p.hello, p.rivalHellos
	e.body = in.Rest
	err := g.onHello(from, e)
	if p.rivalHellos == rivalHellos {
		g.onAbout(from, about)
	}
	if err != nil || p.estranged || p.hello.run == was.run && p.hello.serial == was.serial {
		return err
	}
	figures.Faults, figures.Carrying = p.hello.faults, p.hello.carrying
	if p.figures = figures; p.hello.echo == g.trust.Run() {
		p.path.Hear(g.config.Runtime.Now(), timing)
	}
	return nil
}

// PacketCounter is a Transport over a real network, which is worth probing. It knows how many of its packets are lost, though it sends them again, and how long entries wait to be sent.
// Its methods must not block.
type PacketCounter interface {
	Packets(to network.Slot) health.Packets
	Backlog(to network.Slot) health.Backlog
}
