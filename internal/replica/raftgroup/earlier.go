package raftgroup

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// An earlier release keeps no placements, so beside one a witness can't show that its replica has run nowhere else. Hence one rule:
//
// Until the outpost is in format 4, every start of a replica counts as a reboot. From then on, earlier releases are ignored.
//
// An earlier release doesn't know the rule, and trusts its witness. So each replica of this one holds it to what a rebooted
// replica would ask of itself (trust.go). journal/bugs/old-machine-beside-an-unaware-peer.md has the argument.

var (
	errEarlierRelease = errors.New("it runs an earlier release, and the outpost is in format 4; upgrade it, or stop it if it is a machine that was left behind")
	errUnchecked      = errors.New("it runs an earlier release, and only the other replicas can show that its disk is current; start those, or else upgrade it and vouch for it")
)

// check is what the other replicas have shown since one process of an earlier release was first heard.
type check struct {
	run   uint64
	shown showing
	done  bool
}

// noteFormat has the disk and the witness remember that the outpost has reached format 4.
func (r *replica) noteFormat() {
	if in := r.g.config.InFormat4; !r.format4 && in != nil && in() {
		r.format4 = true
		r.queued.then = append(r.queued.then, func() {}) // asks for a write
	}
}

// foundsInFormat4 reports whether the outpost is new, and all its replicas run this release. Its first command will then be in format 4.
func (r *replica) foundsInFormat4() bool {
	for slot := range r.g.peers {
		if r.g.isPeer(slot) && !readsFormat4(r.g.peers[slot].hello.run) {
			return false
		}
	}
	return r.lastIndex == 0 && len(r.g.peers) > 1 // one alone never waits
}

func (g *Group) inFormat4() bool { return g.replica != nil && g.replica.format4 }

// answerEarlier ends the wait of a process that is ignored. The first release reads its log only after that, and then exits with advice.
func (r *replica) answerEarlier(slot int, h *hello) {
	if h.standing != standingUnsure {
		return
	}
	r.queued.then = append(r.queued.then, func() {
		answer, lineage, _ := r.g.helloTo(slot)
		answer.echo = h.run
		r.g.config.Transport.Send(slot, LaneControl, answer.append(newEnvelope(kindHello, lineage, 0)))
	})
}

// checkEarlier takes each hello that has been accepted.
func (g *Group) checkEarlier(from int, h *hello) {
	switch own := &g.peers[from].check; {
	case readsFormat4(h.run):
		*own = check{}
	case h.standing != standingCurrent: // it waits by itself
		*own = check{run: h.run, done: true}
	case own.run != h.run && h.echo == g.run:
		// Hellos that are on their way may be from before this process. With a new run, the peers show their disks afresh.
		*own, g.run = check{run: h.run}, newRun(g.config.Runtime.Uint64())
		g.showOwnDisk(&own.shown)
		g.sendHellos()
	}
	for slot := range g.peers {
		switch c := &g.peers[slot].check; {
		case c.run == 0 || h.echo != g.run:
		case !c.done:
			c.shown.hear(from, h)
			c.done = g.heardEnough(&c.shown)
		case h.last.Less(c.shown[from].last): // nobody may ever reach what it has lost
			c.shown[from].last = h.last
		}
	}
}

// showOwnDisk lets this replica be one of those that a check goes by. What a leader has yet to sync counts as made already.
func (g *Group) showOwnDisk(shown *showing) {
	own := g.ownHello()
	if own.leading {
		own.last = raftlog.Point{Term: own.term, Index: g.replica.lastIndex}
	}
	shown.hear(g.config.Slot, &own)
}

func (g *Group) ownHello() hello {
	h, _, _ := g.helloTo(g.config.Slot)
	h.echo = g.run
	return h
}

func (p *peer) isChecked() bool { return p.check.done && p.check.run == p.hello.run }

// isUnchecked reports whether a slot runs an earlier release, whose part in Raft must wait.
func (g *Group) isUnchecked(slot int) bool {
	p := &g.peers[slot]
	return g.isUp(slot) && !readsFormat4(p.hello.run) && !p.isChecked()
}

// heeds reports whether a message that names no placement may count. Its sender may have forgotten votes up to the term that the
// others showed, and entries up to their logs. It doesn't name its process either, so that must have been heard just now.
func (r *replica) heeds(from int, m *pb.Message) bool {
	p := &r.g.peers[from]
	if r.format4 || !p.isChecked() || !r.g.isUp(from) {
		return false
	}
	term, floor := p.check.shown.floor()
	switch t := m.GetType(); {
	case m.GetReject():
		return true
	case t == pb.MsgVote || t == pb.MsgPreVote:
		return m.GetTerm() > term && !(raftlog.Point{Term: m.GetLogTerm(), Index: m.GetIndex()}).Less(floor)
	case t == pb.MsgVoteResp || t == pb.MsgPreVoteResp:
		return m.GetTerm() > term && !r.log.Last().Less(floor)
	}
	return m.GetTerm() >= term || m.GetType() == pb.MsgReadIndex // which has no term
}
