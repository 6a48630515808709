package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// takingOver tells package takeover what has happened, and does what it says. It belongs to the Raft loop, but for circle.
type takingOver struct {
	*takeover.Machine
	g *Group
	// circle is that of the replica's claims. Messages that can commit or confirm anything carry it in their lineage.
	circle atomic.Uint64
	// pair stands in for the log's members from when an attempt is stored until the log has it. Otherwise it is nil.
	pair members
	// partner is the last hello of the other survivor, which is heard even from another circle, up to the tick partnerUntil.
	partner      hello
	partnerUntil int
	// recording says that a start is on its way to the vault, and unrecorded is why the last was not recorded.
	recording  bool
	unrecorded error
	// aborted has the ticket of every attempt that this replica or a peer is known to have given up. It is never changed in place.
	aborted []uint64
}

// errSuperseded is why a replica of the old group gives its disk up.
var errSuperseded = errors.New("other replicas have taken the outpost over without this one")

// TakeOver gives this replica an order, which each survivor needs. done is called as takeover.Machine's Give says.
func (g *Group) TakeOver(o takeover.Order, done func(error)) {
	g.post(func() {
		if err := g.takeover.check(o); err != nil {
			done(err)
			return
		}
		g.takeover.Give(o, g.config.Runtime.Now(), done)
		g.takeover.advance()
	})
}

// check refuses an order that can't succeed, before anything has changed.
func (t *takingOver) check(o takeover.Order) error {
	g, seats := t.g, t.g.seats()
	alone := o.Survivors.Count() == 1 && seats.Staying.Count() <= 2
	switch {
	case g.replica == nil:
		return errors.New("this replica has no intact data open")
	case o.Abort || t.Record().Phase != takeover.None || o.Survivors == t.staying() && len(t.Record().Claims) > 0:
		return nil
	case g.status.Load().Removed:
		return errors.New("this replica has been removed from its outpost, or another building has taken over")
	case g.building() == 0:
		return errors.New("this replica's network file names no buildings")
	case !o.Survivors.Has(g.config.Slot) || o.Survivors != g.building()&seats.All() && !alone: // disktrust relies on that
		return fmt.Errorf("this replica's network file has %s in its building", takeover.Describe(g.building()))
	case !network.CanTakeOver(o.Survivors, seats.All()) && !network.CanTakeOver(o.Survivors, seats.Staying):
		return fmt.Errorf("only one of two replicas, or two of four, can take over, and the outpost has %s", takeover.Describe(seats.All()))
	}
	return nil
}

// staying leaves out the members that a serving group is to remove, and one that has not finished joining, as it may never.
// Old replicas can be either, if they were admitted again before a takeover's command had ended.
func (t *takingOver) staying() network.SlotSet {
	if _, removed := t.g.config.Listed(); t.g.hasMajority() {
		return t.g.seats().Staying &^ removed
	}
	return t.g.seats().All()
}

// building has the slots in this replica's building, or none if the network file names none.
func (g *Group) building() network.SlotSet {
	if g.config.Buildings != nil {
		for _, slots := range g.config.Buildings() {
			if slots.Has(g.config.Slot) {
				return slots
			}
		}
	}
	return 0
}

// open takes up the record of a folder that has just been opened.
func (t *takingOver) open(r *replica) {
	t.pair = nil
	s := t.Open(r.identity.takeovers)
	t.follow(r)
	t.do(r, s)
}

func (t *takingOver) advance() {
	g, r := t.g, t.g.replica
	if r == nil || !t.Busy() {
		return
	}
	v := takeover.View{
		Now: g.config.Runtime.Now(), Aborted: t.aborted, Members: t.staying(), HasMajority: g.hasMajority(), HasVault: g.config.AmendVault != nil,
		Own:         takeover.Report{Current: g.trust.Current() && r.node != nil, ID: r.identity.id, Placement: g.trust.Own(), Raft: r.state, Last: r.log.Last()},
		Memberships: r.memberships, Leap: g.trust.LeapFrom,
	}
	if v.HasVault {
		v.VaultWaits = g.config.VaultWaits()
	}
	if t.Record().Phase == takeover.Stored && t.pair == nil {
		// A disk that didn't know the takeover's entry to be committed would count the old group after a restart.
		v.Finished = r.log.State().Commit >= r.configurations[len(r.configurations)-1].from
		r.queued.sync = r.queued.sync || !v.Finished
	}
	if t.Partner() < 0 { // the next attempt must not pair with what the last one heard
		t.partnerUntil = 0
	}
	if h, slot := &t.partner, t.Partner(); g.ticks < t.partnerUntil && slotOf(h.id) == slot {
		v.Partner = &takeover.Report{Record: h.takeovers, ID: h.id, Placement: h.placements[slot], Last: h.last}
		v.Partner.Raft.Term, v.Partner.Raft.Commit = h.term, h.commit.Index
		v.Partner.Current = h.standing == disktrust.Current && h.placements[slot] >= g.trust.Known()[slot]
	}
	t.do(r, t.Advance(&v))
}

func (t *takingOver) do(r *replica, s takeover.Step) {
	g := t.g
	if q := s.Ask; q != nil {
		t.amend(r, q.Amendment, func(err error) {
			g.post(func() {
				t.Answered(q, err)
				t.advance()
			})
		})
	}
	if s.Keep == nil {
		return
	}
	if r.node != nil && !t.TakesPart() {
		r.hearNobody(r.state.Term+1, 0) // a leader or a candidate steps down
		r.flush()
	}
	r.queued.takeovers, r.queued.sync = s.Keep, true
	r.queued.then = append(r.queued.then, func() {
		t.Kept()
		g.log.Warn("a takeover has moved on", "phase", t.Record().Phase, "takeovers", len(t.Record().Claims), "entry", r.log.Last().Index)
		t.follow(r)
		g.publish()
		g.sendHellos()
		t.advance()
	})
}

// amend voids every aborted attempt first. An abort on the operator's word has not told the vault, where its claim would block both buildings.
func (t *takingOver) amend(r *replica, a takeover.Amendment, done func(error)) {
	aborted, change := t.aborted, a.Change
	a.Change = func(register *takeover.Register) error {
		register.Void(aborted...)
		return change(register)
	}
	t.g.config.AmendVault(r.identity.lineage, a, done)
}

// follow has the replica count the members, and be in the circle and the term, that its record says.
func (t *takingOver) follow(r *replica) {
	g, record, was := t.g, t.Record(), r.members()
	t.aborted = takeover.Union(t.aborted, record.Aborts)
	if circle := record.Claims.Circle(); t.circle.Swap(circle) != circle {
		clear(g.peers)
	}
	if t.pair = nil; record.Phase == takeover.Stored && r.snapshot.Term < record.Term && !t.logged(r) {
		t.pair = r.loggedMembers().only(record.Claims.Last())
	}
	r.tellRaft(was, r.members())
	if record.Phase == takeover.Stored {
		r.reachTerm(record.Term)
	}
	if r.node != nil && !r.leading() && t.pair != nil {
		r.campaignSoon(record.Survivors.Place(g.config.Slot))
	}
}

// logged reports whether the log's latest members are of the new group. Its first change is the takeover's entry.
// The machine is given no command before that, so no snapshot of the new group lacks it.
func (t *takingOver) logged(r *replica) bool {
	term, _ := r.log.Term(r.configurations[len(r.configurations)-1].from)
	return term >= t.Record().Term
}

// noteChange is told of each change of members that is applied.
func (t *takingOver) noteChange(e *pb.Entry) {
	if t.pair != nil && e.GetTerm() >= t.Record().Term {
		t.pair = nil
		t.g.post(t.advance)
	}
}

// propose has the new group's leader put the pair in the log, once it has applied the old group's last change.
func (t *takingOver) propose(r *replica) {
	if t.pair != nil && r.leading() && r.dispatched.Term == r.state.Term && t.TakesPart() {
		claim := t.Record().Claims.Last()
		r.proposeMembers(member{id: claim[0].ID}, r.loggedMembers().only(claim))
	}
}

// only gives the members that a takeover leaves.
func (ms members) only(c takeover.Claim) members {
	next := slices.Clone(ms)
	for slot, m := range next {
		next[slot] = member{id: m.id, ticket: m.ticket, learner: true, vacant: true}
	}
	for _, s := range c {
		next = next.with(member{id: s.ID, ticket: ms.at(s.Slot).ticket})
	}
	return next
}

// estranges sees each hello of the lineage first, and reports whether it is from another circle. Such a peer counts as unheard.
func (t *takingOver) estranges(from network.Slot, h *hello) bool {
	g := t.g
	t.aborted = takeover.Union(t.aborted, h.takeovers.Aborts)
	if g.replica == nil { // only the group that goes on can show that it has all that this disk does
		return g.rejoin != nil && errors.Is(g.rejoin.cause, errSuperseded) && !h.takeovers.Supersedes(t.Record())
	}
	if from == t.Partner() && (h.run != t.partner.run || h.serial > t.partner.serial) {
		t.partner, t.partnerUntil = *h, g.ticks+upTicks
		g.post(t.advance)
	}
	if h.takeovers.Claims.Circle() == t.circle.Load() {
		return false
	}
	g.peers[from] = peer{estranged: true}
	if h.takeovers.Supersedes(t.Record()) {
		g.startRejoin(errSuperseded)
	} else if len(h.takeovers.Finished()) >= len(t.Record().Claims) && len(t.Record().Claims) > 0 && !h.takeovers.Claims.BeginWith(t.Record().Claims) {
		g.peers[from].refusal = "each is of a side that took over; stop one side, and give the data of both to `meridian backup compare`"
	}
	return true
}

// memberships is takeover.View's.
func (r *replica) memberships(index uint64) (all []takeover.Membership, _ error) {
	logged, err := r.membersFrom(index)
	for _, ms := range logged {
		all = append(all, ms.membership())
	}
	return all, err
}

// membersFrom lists the members of the whole log, from those in force at an index.
func (r *replica) membersFrom(index uint64) ([]members, error) {
	all := []members{r.loggedMembers()}
	for next := r.dispatched.Index + 1; next <= r.log.Last().Index; {
		entries, err := r.log.Entries(next, r.log.Last().Index+1, maxApplyingBytes)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if e.GetType() != pb.EntryConfChange {
				continue
			}
			ms, err := membersIn(e)
			if err != nil {
				return nil, err
			}
			if e.GetIndex() <= index {
				all = nil
			}
			all = append(all, ms)
		}
		next += uint64(len(entries))
	}
	return all, nil
}

// membership tells the voters before a change from its marks. Other changes than those of size only exchange an id, or pass through a learner.
func (ms members) membership() (m takeover.Membership) {
	for slot, held := range network.Slotted(ms) {
		if !held.vacant {
			m.IDs[slot] = held.id
		}
		if !held.learner {
			m.Voters = m.Voters.With(slot)
		}
		if !held.joining && (!held.vacant || held.leaving) {
			m.Before = m.Before.With(slot)
		}
	}
	return m
}

// steady is disktrust.Report's Steady.
func (r *replica) steady() network.SlotSet {
	if r.dispatched.Index < r.state.Commit { // it would read much of the log
		return 0
	}
	all, err := r.membersFrom(r.log.Last().Index)
	if err != nil || all[0].seats().Changing != 0 || all[0].voters() != all[0].counted().Count() {
		return 0
	}
	return all[0].counted()
}

// halves is what disktrust needs to know of buildings.
func (t *takingOver) halves(r *replica) disktrust.Halves {
	g := t.g
	return disktrust.Halves{
		Guarded: g.config.AmendVault != nil && (g.building() != 0 || len(t.Record().Claims) > 0), Mates: g.building(),
		Unfinished: t.Record().Phase != takeover.None, Up: network.SlotSet(g.hears()), Now: g.config.Runtime.Now(), Steady: r.steady,
	}
}

// recordStart asks the vault to record a start, unless it is being asked already.
func (t *takingOver) recordStart(r *replica, s disktrust.Start) {
	if t.recording {
		return
	}
	g, claims := t.g, t.Record().Claims
	a := takeover.Amendment{Change: func(register *takeover.Register) error { return register.Start(claims, g.config.Slot, s.Placement) }}
	if s.Fenced {
		a.Decides, a.Reaching = true, &s.Furthest
	}
	t.recording = true
	t.amend(r, a, func(err error) {
		g.post(func() {
			if t.unrecorded = err; err != nil {
				g.after(takeover.AskAgain, func() { t.recording = false })
			} else if t.recording = false; g.replica == r {
				g.trust.Granted(s)
				g.updateTrust()
			}
		})
	})
}

// why is Status.Why for a replica that waits for a takeover or for the vault. Otherwise it is empty.
func (t *takingOver) why() string {
	switch g := t.g; {
	case g.rejoin != nil && errors.Is(g.rejoin.cause, errSuperseded):
		return errSuperseded.Error() + "; it keeps its data until they admit it afresh, and otherwise stop it"
	case g.replica == nil:
	case t.Why() != "":
		return t.Why()
	case g.trust.AwaitsVault() && errors.Is(t.unrecorded, takeover.ErrRefused):
		return fmt.Sprintf("this disk may be an old copy, and %v; start the replicas that have the newer data", t.unrecorded)
	case g.trust.AwaitsVault() && t.unrecorded != nil:
		return fmt.Sprintf("this disk is not known to be current until the vault answers: %v; "+
			"if the vault is gone and this disk is no old copy, run `meridian replica vouch --discard vault`", t.unrecorded)
	}
	return ""
}

// circled is the lineage that the messages of Raft and the digests carry.
func (r *replica) circled() uint64 { return r.identity.lineage ^ r.g.takeover.circle.Load() }

// reachTerm moves the replica up to a term, unless it is there.
func (r *replica) reachTerm(term uint64) {
	switch {
	case term <= r.state.Term:
	case r.node != nil:
		r.hearNobody(term, 0)
	default:
		r.state.Term, r.state.Vote, r.queued.sync = term, 0, true
	}
}
