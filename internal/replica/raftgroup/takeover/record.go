package takeover

import (
	"slices"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
)

// Survivor is one of the replicas that a claim names.
type Survivor struct {
	Slot network.Slot `json:"slot"`
	// ID is its Raft id, and Placement the one under which it showed its log.
	ID        uint64 `json:"id"`
	Placement uint64 `json:"placement"`
	// Ticket is drawn as it leaves. So a survivor that forgets, and leaves again, is in another attempt.
	Ticket uint64 `json:"ticket,string"`
}

// Claim is one attempt to take over. Its survivors are in the order of their slots.
type Claim []Survivor

// ID tells the attempt from every other.
func (c Claim) ID() (id uint64) {
	for _, s := range c {
		id = id*0x9e3779b97f4a7c15 + s.Ticket
	}
	return id
}

// Slots has the survivors' slots.
func (c Claim) Slots() (slots network.SlotSet) {
	for _, s := range c {
		slots = slots.With(s.Slot)
	}
	return slots
}

func (c Claim) hasAny(tickets ...uint64) bool {
	return slices.ContainsFunc(c, func(s Survivor) bool { return slices.Contains(tickets, s.Ticket) })
}

// Claims lists a lineage's takeovers, the oldest first. It is never changed in place.
type Claims []Claim

// Last is nil if there is none.
func (cs Claims) Last() Claim {
	if len(cs) == 0 {
		return nil
	}
	return cs[len(cs)-1]
}

// Circle is the same for all the replicas that share these takeovers, and 0 before the first. Different circles ignore each other.
func (cs Claims) Circle() uint64 { return cs.Last().ID() }

// BeginWith reports whether some claims are these, or the first of these.
func (cs Claims) BeginWith(first Claims) bool {
	return len(first) <= len(cs) && cs[:len(first)].Circle() == first.Circle()
}

func (cs Claims) with(c Claim) Claims { return append(slices.Clip(cs), c) }

// Phase is how far a replica has come in an attempt.
type Phase byte

// The phases.
const (
	// None is a replica that takes part in its group, and has no attempt under way.
	None Phase = iota
	// Left has left the old group, so that its log stands still.
	Left
	// Stored takes part in the new group, whose members are not yet in the log. Its last claim is the attempt.
	Stored
	// Aborted returns to the old group once the vault has voided its ticket.
	Aborted
	phases
)

func (p Phase) String() string { return [...]string{"none", "left", "stored", "aborted"}[p] }

// keptAborts is how many aborted tickets a replica shows, for a partner that was away.
const keptAborts = 8

// Record is what a replica keeps on its disk, and shows in its hellos.
type Record struct {
	Claims Claims
	Phase  Phase
	// Ticket and Survivors are those of the attempt that is under way.
	Ticket    uint64
	Survivors network.SlotSet
	// Term is the one to which it moved as it stored the attempt. Only the new group has entries of that term or later.
	Term uint64
	// Aborts has the tickets of the last attempts that it gave up.
	Aborts []uint64
}

// IsZero reports whether the replica has never had to do with a takeover.
func (r *Record) IsZero() bool { return len(r.Claims) == 0 && r.Phase == None && len(r.Aborts) == 0 }

// Finished leaves out a claim that may yet be aborted.
func (r *Record) Finished() Claims {
	if r.Phase == Stored {
		return r.Claims[:len(r.Claims)-1]
	}
	return r.Claims
}

// Supersedes reports whether this record's group has taken over from that of another.
func (r *Record) Supersedes(other *Record) bool {
	return len(r.Finished()) > len(other.Finished()) && r.Claims.BeginWith(other.Finished()) && r.Claims.Circle() != other.Claims.Circle()
}

// Append encodes the record.
func (r *Record) Append(dst []byte) []byte {
	dst = wire.Uint(dst, len(r.Claims))
	for _, c := range r.Claims {
		dst = wire.Uint(dst, len(c))
		for _, s := range c {
			dst = wire.Uint(wire.Uint(wire.Uint(wire.Uint(dst, s.Slot), s.ID), s.Placement), s.Ticket)
		}
	}
	dst = wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(dst, r.Phase), r.Ticket), r.Survivors), r.Term), len(r.Aborts))
	for _, ticket := range r.Aborts {
		dst = wire.Uint(dst, ticket)
	}
	return dst
}

// ReadRecord is the reverse of Append.
func ReadRecord(in *wire.Reader) (r Record) {
	for n := in.Count(); n > 0 && in.Err() == nil; n-- {
		c := make(Claim, in.Below(network.MaxSurvivors+1))
		for i := range c {
			c[i] = Survivor{Slot: network.Slot(in.Below(network.MaxReplicas)), ID: in.Uint(), Placement: in.Uint(), Ticket: in.Uint()}
		}
		if r.Claims = append(r.Claims, c); len(c) == 0 {
			in.Fail()
		}
	}
	r.Phase, r.Ticket, r.Survivors, r.Term = Phase(in.Below(uint64(phases))), in.Uint(), network.SlotSet(in.Below(1<<network.MaxReplicas)), in.Uint()
	for range in.Below(keptAborts + 1) {
		r.Aborts = append(r.Aborts, in.Uint())
	}
	if r.Phase == Stored && len(r.Claims) == 0 {
		in.Fail()
	}
	return r
}
