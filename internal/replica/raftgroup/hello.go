package raftgroup

import (
	"errors"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

const (
	// upTicks is how long a peer counts as up after its last hello. It spans several hellos, so
	// that one lost message doesn't make a peer look down.
	upTicks = 12
	// steadyTicks is how long a process must keep asking to rejoin before the leader acts.
	// Otherwise one late message from a process that is long gone could remove a healthy member.
	steadyTicks = 3
	// fetchingTicks is how long the log is kept for a silent peer that needed a snapshot. It outlasts a restart
	// or a busy network, since a log that has been dropped can cost the peer another whole snapshot.
	fetchingTicks = int(30 * time.Second / tick)
)

// hello is the part of a heartbeat that shows how far the sender's disk has got.
type hello struct {
	// run is a random id of the sender's process, and serial counts its hellos.
	run, serial uint64
	// echo repeats the receiver's run. See disktrust.Report.
	echo     uint64
	standing disktrust.Standing

	id, term uint64
	last     raftlog.Point // on disk
	commit   raftlog.Point // committed, and on disk
	applied  uint64
	leading  bool
	members  members

	// A rejoining replica asks to replace the member whose id is replaces. See member.ticket.
	ticket, replaces uint64

	// placements are those that it keeps. informed says that it can't have lost one with an old disk.
	placements witness.Placements
	informed   bool

	// hears has a bit for each slot that it hears.
	hears uint64
	// arriving changes while a long append from the receiver comes in, and writing says that it waits for its disk.
	arriving uint64
	writing  bool
	// stalled says that it leads, and commits nothing.
	stalled bool
	// faults and carrying belong with its health figures, which have no room for them.
	faults   health.Faults
	carrying time.Duration
	// probeTook is how long the receiver's probes take to come in.
	probeTook time.Duration
	// removed has the slots that its network file marks so. It is left out if there are none.
	removed network.SlotSet
	// lacking is the bytes of cold files that it has yet to fetch. It is left out if there are none, as there can't be before format 7.
	lacking uint64
	// takeovers is its record, fence a term that the receiver must store, and steady the answer to the receiver's fence. They are left out if all are zero.
	takeovers takeover.Record
	fence     uint64
	steady    network.SlotSet
}

// votes reports whether the sender, which must not be empty, knows itself to be a voter. A new learner's members
// are from before its admission, and have a voter of an earlier id in its slot.
func (h *hello) votes(slot network.Slot) bool {
	return h.members.at(slot).id == h.id && !h.members.at(slot).learner
}

func (h *hello) numbers() []*uint64 {
	return []*uint64{&h.run, &h.serial, &h.echo, &h.id, &h.term, &h.last.Term, &h.last.Index, &h.commit.Term, &h.commit.Index, &h.applied, &h.ticket, &h.replaces}
}

func (h *hello) append(dst []byte) []byte {
	for _, v := range h.numbers() {
		dst = wire.Uint(dst, *v)
	}
	dst = h.members.append(wire.Bool(wire.Uint(dst, h.standing), h.leading))
	dst = wire.Uint(wire.Uint(appendPlacements(wire.Bool(dst, h.informed), h.placements), h.hears), h.arriving)
	dst = wire.Int(wire.Int(wire.Uint(wire.Bool(wire.Bool(dst, h.writing), h.stalled), h.faults), h.probeTook), h.carrying)
	halves := !h.takeovers.IsZero() || h.fence != 0 || h.steady != 0
	if h.removed != 0 || h.lacking != 0 || halves {
		dst = wire.Uint(dst, uint64(h.removed))
	}
	if h.lacking != 0 || halves {
		dst = wire.Uint(dst, h.lacking)
	}
	if halves {
		dst = wire.Uint(wire.Uint(h.takeovers.Append(dst), h.fence), h.steady)
	}
	return dst
}

func decodeHello(body []byte) (hello, error) {
	var h hello
	in := wire.Reader{Rest: body}
	for _, v := range h.numbers() {
		*v = in.Uint()
	}
	h.standing, h.leading, h.members = disktrust.Standing(in.Below(uint64(disktrust.Standings))), in.Bool(), readMembers(&in)
	h.informed, h.placements = in.Bool(), readPlacements(&in)
	h.hears, h.arriving, h.writing, h.stalled, h.faults = in.Uint(), in.Uint(), in.Bool(), in.Bool(), health.Faults(in.Uint())
	h.probeTook, h.carrying = time.Duration(in.Int()), time.Duration(in.Int())
	if len(in.Rest) > 0 {
		h.removed = network.SlotSet(in.Below(1 << network.MaxReplicas))
	}
	if len(in.Rest) > 0 {
		h.lacking = in.Uint()
	}
	if len(in.Rest) > 0 {
		h.takeovers, h.fence, h.steady = takeover.ReadRecord(&in), in.Uint(), network.SlotSet(in.Below(1<<network.MaxReplicas))
	}
	return h, in.Close()
}

// peer is what is known of the replica in another slot.
type peer struct {
	hello   hello
	lineage uint64
	// since is the tick at which its current run, or that run's request to rejoin, was first heard. It counts as up until the tick
	// upUntil.
	since, upUntil int
	// It may be fetching a snapshot until the tick fetchingUntil.
	fetchingUntil int
	// echo is the run to repeat in hellos to the peer. See replica.echo.
	echo uint64
	// refusal is why the peer's last message was refused.
	refusal string
	// estranged says that its last hello was from another circle of takeovers, and so was not heard.
	estranged bool
	// figures is nil if its current run has sent none.
	figures *health.Figures
	path    health.Path
	// neighbour says that the path is short, as inside one building.
	neighbour bool
	// misses has a bit for each replica that it doesn't hear and another does, since the tick missesSince.
	misses      uint64
	missesSince int
	// rival is the last run that was ignored because another of the slot answers, and rivalHellos counts its hellos.
	rival       uint64
	rivalHellos int
}

func (g *Group) isUp(slot network.Slot) bool { return g.ticks < g.peers[slot].upUntil }

// answers reports whether the slot's current run hears this process, as only the one at the slot's address can.
func (g *Group) answers(slot network.Slot) bool {
	return g.isUp(slot) && g.peers[slot].hello.echo == g.trust.Run()
}

// isHeardBy reports whether a hello's sender still hears this process. One that has lost the slot's address goes on repeating the last run that it heard.
func (g *Group) isHeardBy(h *hello) bool {
	return h.echo == g.trust.Run() && network.SlotSet(h.hears).Has(g.config.Slot)
}

// noteRival logs a second process of a slot once it has lasted, as on a machine that was replaced and has booted again.
func (g *Group) noteRival(slot network.Slot, run uint64) {
	const lasting = 30
	p := &g.peers[slot]
	if p.rival != run {
		p.rival, p.rivalHellos = run, 0
	}
	if p.rivalHellos++; p.rivalHellos == lasting {
		g.log.Warn("a second process speaks for a replica, and is ignored; stop the one that is not at the network file's address", "slot", slot)
	}
}

// helloTo makes the next hello. There is none between two replicas, while the disk is neither open nor given up.
func (g *Group) helloTo(slot network.Slot) (h hello, lineage uint64, ok bool) {
	p := &g.peers[slot]
	g.hellos++
	h = hello{run: g.trust.Run(), serial: g.hellos, echo: p.echo, hears: g.hears(), arriving: g.arriving(slot, LaneLog), faults: g.figures.Faults, carrying: g.figures.Carrying, probeTook: p.path.ProbeTook()}
	switch r := g.replica; {
	case r != nil && g.takeover.Unconfirmed():
		return h, 0, false
	case r != nil:
		if h.takeovers, h.fence = *g.takeover.Record(), g.trust.Fence(); p.hello.fence != 0 {
			h.steady = r.steady()
		}
		h.standing = g.trust.Standing()
		lineage, h.id, h.members, h.leading = r.identity.lineage, r.identity.id, r.members(), r.leading()
		h.term, h.last, h.commit, h.applied = r.state.Term, r.log.Last(), r.dispatched, g.applied.Load()
		h.placements, h.informed = r.placements.kept, g.trust.Informed()
		h.writing, h.stalled, h.lacking = r.writing, r.watchdog.stalled, uint64(g.config.Cold.Lacking())
		if r.members().hasRemoved(h.id) { // no peer must wait for a longer log, since this replica can never lead
			h.last = h.commit
		}
		_, h.removed = g.config.Listed()
	case g.rejoin != nil && !g.hidesFrom(&p.hello):
		h.echo, h.ticket = p.hello.run, g.rejoin.ticket
		if len(p.hello.members) > 0 {
			h.replaces = p.hello.members.at(g.config.Slot).id
		}
	case g.speaksFromRemains(p):
		end := g.remains.end
		lineage, h.id, h.term, h.last, h.placements = end.Lineage, end.ID, end.Term, end.last(), g.remains.placements
		h.takeovers = *g.takeover.Record()
		h.echo, h.standing, h.members = p.hello.run, disktrust.Unsure, p.hello.members // it knows no later members
	default:
		return h, 0, false
	}
	return h, lineage, true
}

func (g *Group) onHello(from network.Slot, e envelope) error {
	h, err := decodeHello(e.body)
	p, r := &g.peers[from], g.replica
	switch {
	case err != nil:
		return err
	case h.run != p.hello.run && !g.isHeardBy(&h) && g.answers(from):
		g.noteRival(from, h.run)
		return nil
	case h.standing == disktrust.Empty:
		h.members = nil
	case len(h.members) == 0:
		return wire.ErrMalformed
	case r != nil && e.lineage != r.identity.lineage:
		return errors.New("the two have the data of different groups; keep the group that is serving, or else the one that was last restored from a backup, or " +
			"whose data is from here; move the other's data folder aside, and delete nothing")
	case g.takeover.estranges(from, &h):
		return nil
	}
	if h.run == p.hello.run && h.serial <= p.hello.serial {
		return nil
	}
	isNew := h.run != p.hello.run
	if isNew {
		p.figures = nil
	}
	if isNew || h.ticket != p.hello.ticket {
		p.since = g.ticks
	}
	p.hello, p.lineage, p.upUntil, p.refusal, p.estranged = h, e.lineage, g.ticks+upTicks, "", false
	if p.fetchingUntil = 0; r != nil && h.commit.Index < r.log.Base().Index {
		p.fetchingUntil = g.ticks + fetchingTicks
	}
	switch {
	case g.rejoin != nil:
		if isNew {
			g.sendHeartbeat(from, nil)
		}
		g.seekAdmission(from, e.lineage, h.members)
	case r == nil:
	case h.members != nil && h.members.at(g.config.Slot).id > r.identity.id:
		g.startRejoin(errors.New("its id has been removed from the group"))
	case h.members.hasRemoved(r.identity.id) && !h.members[g.config.Slot].leaving: // only a peer whose file lists the slot says so
		g.startRejoin(errors.New("this is the data of a replica that has been removed"))
	case r.learnPlacements(h.placements):
		if h.standing != disktrust.Current && !h.informed {
			r.noteUnsure(from)
		}
		r.learnCommit(&h)
		r.reachTerm(h.fence) // the echo then waits until that is on disk
		r.echo(from)
		r.outdateOldCampaigns(from)
		if h.standing == disktrust.Empty && r.leading() && g.ticks-p.since >= steadyTicks {
			r.admit(from, &h)
		}
		if g.trust.Hear(from, h.report(from)) {
			g.updateTrust()
		}
	}
	return nil
}

// echo starts to repeat a peer's new run in hellos, once every write queued so far is on disk. A
// vote or acknowledgement from the peer's previous process may still be counted. Waiting for the
// disk ensures that the hello shows the term or entries that it was about.
func (r *replica) echo(slot network.Slot) {
	p := &r.g.peers[slot]
	run := p.hello.run
	if p.echo == run || r.echoing[slot] {
		return
	}
	r.echoing[slot] = true
	r.flush()
	r.queued.then = append(r.queued.then, func() {
		r.echoing[slot], p.echo = false, run
		r.g.sendHeartbeat(slot, nil)
	})
}
