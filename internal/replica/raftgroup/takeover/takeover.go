// Package takeover decides how the replicas of one building go on without the other half of their group (R27).
// It is a state machine with no I/O and no clock of its own.
//
// In a group of two and two, every majority has a replica in each building. So either pair holds every committed entry.
//
//  1. Each survivor leaves the old group, on its disk, before it shows its log. The old group can commit nothing after that.
//  2. The survivor with the further log is the source. It checks that the pair meets every majority (judge.go), and claims in the vault (register.go).
//  3. The source stores the claim, and then its partner does. Each now counts only the pair, and ignores every other circle.
//  4. They hold an ordinary election. That needs both votes, so the winner has the source's log.
//  5. The leader commits the pair as the group's members, which finishes the attempt.
//
// Until it has voted, either survivor may abort, and the other then follows. Only a replica whose disk is current takes a step of its
// own. Any may follow an abort, since that attempt can never finish, and leaves the disk as it was before.
// model/takeover checks these rules, and journal/buildings.md has the argument.
package takeover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

const (
	// majorityPatience outlasts the time that a replica needs to notice that the others are gone.
	majorityPatience = 2 * time.Second
	// vaultPatience is how long one call to the vault may take before that counts as silent. An amendment makes a dozen, and may take
	// any time. With the operator's word it is wordPatience, which keeps a takeover under 5 s if the vault is gone.
	vaultPatience, wordPatience = 5 * time.Second, 2 * time.Second
	// AskAgain is the pause after the vault has given no answer.
	AskAgain = time.Second
)

// The ways in which an order fails, besides ErrRefused and the verdict on the logs.
var (
	ErrNotCurrent  = errors.New("this replica doesn't know its disk to be current")
	ErrHasMajority = errors.New("the outpost has a majority of its replicas, so it needs no takeover")
	ErrSilent      = errors.New("the vault has not answered")
	ErrVoted       = errors.New("this replica has voted in the new group, so the takeover can only be finished; start the other survivor")
	ErrAborted     = errors.New("the takeover has been aborted")
)

// Order is what an operator asks of each survivor.
type Order struct {
	Survivors network.SlotSet
	// OnWord does without a vault that gives no answer. It is the operator's word that the other replicas are stopped for good,
	// that they never took over, and that no copy of a survivor has run elsewhere.
	OnWord bool
	// Abort gives up the attempt that is under way.
	Abort bool
}

// Report is what a survivor shows of itself.
type Report struct {
	Record
	// Current says that its disk is current, and that no later placement of it is known.
	Current       bool
	ID, Placement uint64
	Raft          raftlog.State
	Last          raftlog.Point
}

// View is what a replica knows at one moment.
type View struct {
	Now time.Duration
	// Own needs no Record. Partner is the last report of the other survivor, or nil if that isn't heard.
	Own     Report
	Partner *Report
	// Aborted has the tickets that any replica is known to have given up.
	Aborted []uint64
	// Members has the slots of the group that are to stay.
	Members               network.SlotSet
	HasMajority, HasVault bool
	// VaultWaits is how long the oldest call to the vault has been under way.
	VaultWaits time.Duration
	// Finished says that the disk has the stored attempt's members, as committed.
	Finished bool
	// Memberships lists those of the own log, from the one in force at an index.
	Memberships func(index uint64) ([]Membership, error)
	// Leap gives a term far above another.
	Leap func(term uint64) uint64
}

// Step is what the caller must do after Advance.
type Step struct {
	// Keep must be made durable, so that the witness would expose a disk without it. The caller then calls Kept.
	Keep *Record
	// Ask goes to the vault, and its outcome to Answered.
	Ask *Question
}

// Question is an amendment that the machine waits for.
type Question struct {
	Amendment
	about subject
	// at is when it was asked, and began when its subject first was.
	at, began time.Duration
	answered  bool
	err       error
}

// subject tells questions apart.
type subject struct {
	phase Phase
	id    uint64
}

// Machine is one replica's part in takeovers.
type Machine struct {
	slot   network.Slot
	random func() uint64
	// kept is on the disk, and next is on its way there, or nil.
	kept Record
	next *Record

	// order is the last that was given, and waiting has the callers that wait for its outcome.
	order   Order
	since   time.Duration
	waiting []func(error)
	// paired is the ticket with which the partner was last seen to have left.
	paired   uint64
	question *Question
}

// New makes the machine of a process that has just started.
func New(slot network.Slot, random func() uint64) *Machine {
	return &Machine{slot: slot, random: random}
}

// Open takes the record of a folder that has been opened. Unless the folder has no attempt, the caller must keep
// that record again before it shows it, since a crash may have come between the record and the witness.
func (m *Machine) Open(r Record) (s Step) {
	if m.kept, m.next, m.question = r, nil, nil; r.Phase != None {
		return m.keep(r)
	}
	return s
}

// Record is what the disk has.
func (m *Machine) Record() *Record { return &m.kept }

// Kept says that the last Step's record is durable.
func (m *Machine) Kept() { m.kept, m.next = *m.next, nil }

// Unconfirmed reports whether the record from Open has yet to be kept again.
func (m *Machine) Unconfirmed() bool { return m.next != nil && m.next.Phase == m.kept.Phase }

// TakesPart reports whether the replica may send and take Raft's messages.
func (m *Machine) TakesPart() bool {
	inGroup := func(r *Record) bool { return r == nil || r.Phase == None || r.Phase == Stored }
	return inGroup(&m.kept) && inGroup(m.next) && !m.Unconfirmed()
}

// Busy reports whether Advance may have anything to do.
func (m *Machine) Busy() bool { return m.kept.Phase != None || m.waiting != nil }

// Partner is the slot of the other survivor in the attempt that is under way, or -1.
func (m *Machine) Partner() network.Slot { return m.kept.Survivors.Without(m.slot).First() }

// Give takes an order. done gets nil once the replica has finished the takeover, or has returned after an abort. A repeat is harmless.
func (m *Machine) Give(o Order, now time.Duration, done func(error)) {
	if o.Abort != m.order.Abort || o.Survivors != m.order.Survivors {
		m.End(ErrAborted)
	}
	m.order, m.since, m.waiting = o, now, append(m.waiting, done)
	if m.question != nil && m.question.answered {
		m.question = nil
	}
}

// End gives the waiting callers an outcome. An attempt that has begun goes on.
func (m *Machine) End(err error) {
	waiting := m.waiting
	m.waiting = nil
	for _, done := range waiting {
		done(err)
	}
}

// Answered takes the vault's answer.
func (m *Machine) Answered(q *Question, err error) { q.answered, q.err = true, err }

// Advance takes the next step, if one is due.
func (m *Machine) Advance(v *View) Step {
	r := &m.kept
	ordered, aborts := m.waiting != nil, m.waiting != nil && m.order.Abort
	switch {
	case m.next != nil:
	case r.Phase == Stored && v.Finished:
		return m.keep(Record{Claims: r.Claims, Aborts: r.Aborts})
	case r.Phase == None && (!ordered || aborts || v.Members == m.order.Survivors && len(r.Claims) > 0):
		m.End(nil)
	case r.Phase == Aborted:
		return m.void(v)
	case r.Phase != None && m.partnerHasAborted(v):
		return m.abort(ErrAborted)
	case aborts && r.Phase == Stored && !v.Own.Current:
		return m.abortIfVoid(v, ErrNotCurrent)
	case !v.Own.Current:
		m.End(ErrNotCurrent)
	case r.Phase == None:
		return m.leave(v)
	case aborts && r.Phase == Stored && v.Own.Raft.Term > r.Term:
		return m.abortIfVoid(v, ErrVoted)
	case aborts:
		return m.abort(nil)
	case ordered && m.order.Survivors != r.Survivors:
		m.End(fmt.Errorf("a takeover by %s is under way; finish or abort that first", Describe(r.Survivors)))
	case r.Phase == Left:
		return m.store(v)
	}
	return Step{}
}

func (m *Machine) keep(r Record) Step {
	m.next = &r
	return Step{Keep: m.next}
}

// leave first asks the vault, so that an order which is bound to fail changes nothing.
func (m *Machine) leave(v *View) (s Step) {
	if v.HasMajority {
		if v.Now-m.since >= majorityPatience {
			m.End(ErrHasMajority)
		}
		return s
	}
	claims := m.kept.Claims
	if !m.order.OnWord {
		ask, answered, err := m.consult(v, subject{}, Amendment{Decides: true, Change: func(r *Register) error { return r.Stand(claims) }})
		if !answered {
			return Step{Ask: ask}
		} else if err != nil {
			m.End(err)
			return s
		}
	}
	m.paired = 0
	return m.keep(Record{Claims: claims, Phase: Left, Ticket: m.random() | 1, Survivors: m.order.Survivors, Aborts: m.kept.Aborts})
}

// store has the source claim, and its partner follow.
func (m *Machine) store(v *View) (s Step) {
	r, own, p := m.kept, &v.Own, v.Partner
	claim, known := Claim{{m.slot, own.ID, own.Placement, r.Ticket}}, own.Raft
	switch partner := m.Partner(); {
	case partner < 0:
	case p == nil || !p.Current || p.Survivors != r.Survivors || p.Finished().Circle() != r.Claims.Circle():
		return s
	case p.Phase == Stored && p.Claims.Last().hasAny(r.Ticket):
		r.Claims, r.Phase, r.Term = p.Claims, Stored, max(own.Raft.Term, p.Term)
		return m.keep(r)
	case p.Phase != Left:
		return s
	default:
		if m.paired = p.Ticket; own.Last.Less(p.Last) || own.Last == p.Last && partner < m.slot {
			return s
		}
		claim, known.Term, known.Commit = append(claim, Survivor{partner, p.ID, p.Placement, p.Ticket}), max(known.Term, p.Raft.Term), max(known.Commit, p.Raft.Commit)
		slices.SortFunc(claim, func(a, b Survivor) int { return int(a.Slot - b.Slot) })
	}
	memberships, err := v.Memberships(known.Commit)
	if err == nil {
		err = judge(claim, memberships)
	}
	if err != nil {
		return m.abort(err)
	}
	claims := r.Claims.with(claim)
	ask, answered, err := m.consult(v, subject{Left, claim.ID()}, Amendment{Decides: true, Reaching: new(own.Last), Change: func(r *Register) error { return r.Stand(claims) }})
	switch {
	case !answered:
		return Step{Ask: ask}
	case err != nil:
		return m.abort(err)
	}
	r.Claims, r.Phase, r.Term = claims, Stored, v.Leap(known.Term)
	return m.keep(r)
}

func (m *Machine) partnerHasAborted(v *View) bool {
	return slices.Contains(v.Aborted, m.paired) || m.kept.Phase == Stored && m.kept.Claims.Last().hasAny(v.Aborted...)
}

// abortIfVoid is for a survivor that may not abort by itself. Its partner may have, and then lost its disk, so that only the vault knows.
func (m *Machine) abortIfVoid(v *View, otherwise error) (s Step) {
	claim := m.kept.Claims.Last()
	var answered bool
	var void error
	if v.HasVault {
		s.Ask, answered, void = m.consult(v, subject{Stored, claim.ID()}, Amendment{Change: func(r *Register) error {
			if claim.hasAny(r.Voids...) {
				return ErrRefused
			}
			return nil
		}})
	}
	if void != nil {
		return m.abort(nil)
	} else if answered || !v.HasVault {
		m.End(otherwise)
	}
	return s
}

// abort is durable before the void is sent. Otherwise the replica could forget it, and go on with a claim that no longer stands.
func (m *Machine) abort(cause error) Step {
	if !m.order.Abort {
		m.End(cause)
	}
	r := m.kept
	r.Claims, r.Phase, r.Term = r.Finished(), Aborted, 0
	r.Aborts = append(slices.Clone(r.Aborts[max(len(r.Aborts)-keptAborts+1, 0):]), r.Ticket)
	return m.keep(r)
}

func (m *Machine) void(v *View) Step {
	r := m.kept
	ask, answered, _ := m.consult(v, subject{Aborted, r.Ticket}, Amendment{Change: func(register *Register) error {
		register.Void(r.Ticket)
		return nil
	}})
	if !answered {
		return Step{Ask: ask}
	}
	return m.keep(Record{Claims: r.Claims, Aborts: r.Aborts})
}

// consult gives the vault's answer, or the operator's word in its place. Until then it may give a question to ask.
// A vault that stays silent fails the order, and is asked again for as long as the attempt lasts.
func (m *Machine) consult(v *View, about subject, a Amendment) (ask *Question, answered bool, refusal error) {
	q := m.question
	// An attempt outlasts an order that has failed, and must not go on under a word that was given for something else.
	onWord := m.order.OnWord && (about.phase != Left || !m.order.Abort && m.order.Survivors == m.kept.Survivors)
	switch {
	case !v.HasVault && onWord, !v.HasVault && about.phase == Aborted:
		return nil, true, nil
	case !v.HasVault:
		m.End(fmt.Errorf("%w, since the outpost has none", ErrSilent))
	case q == nil || q.about != about:
		m.question = &Question{Amendment: a, about: about, at: v.Now, began: v.Now}
		return m.question, false, nil
	case q.answered && (q.err == nil || errors.Is(q.err, ErrRefused)):
		m.question = nil
		return nil, true, q.err
	case onWord && (q.answered || min(v.VaultWaits, v.Now-q.began) >= wordPatience):
		m.question = nil
		return nil, true, nil
	case q.answered:
		if m.End(fmt.Errorf("%w: %w", ErrSilent, q.err)); v.Now-q.at >= AskAgain {
			m.question = &Question{Amendment: a, about: about, at: v.Now, began: q.began}
			return m.question, false, nil
		}
	case min(v.VaultWaits, v.Now-max(q.began, m.since)) >= vaultPatience:
		m.End(ErrSilent)
	}
	return nil, false, nil
}

// Why tells an operator what an attempt waits for, or is empty if there is none.
func (m *Machine) Why() string {
	const finish = "run `meridian replica takeover` again, to finish or to abort"
	switch q := m.question; {
	case m.kept.Phase == None:
		return ""
	case m.kept.Phase == Aborted:
		return "it has aborted a takeover, and returns to its group once the vault has that"
	case q != nil && q.about.phase == Left && m.kept.Phase == Left:
		return "it has begun a takeover, which waits for the vault; " + finish
	}
	return fmt.Sprintf("a takeover by %s has begun; %s", Describe(m.kept.Survivors), finish)
}
