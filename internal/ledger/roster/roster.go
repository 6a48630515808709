// Package roster is the ledger's part that lists the network's outposts, and follows them as they join and leave (R22).
//
// An outpost's slot is its place in the list, and is part of every account and entry id there. So the list only grows:
// neither a slot nor a name is ever used twice. It begins with the outposts that founded the network.
//
// The roster has two layers. A Site gives an outpost its slot, addresses and links. Sites spread with reports, and decide
// nothing about money or order. Events are the held entries of the kind Roster. They alone say whose watermarks finality waits for.
//
// Slices are replaced and never changed in place, so a copy of a Roster is safe to share.
package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/part"
)

// Roster is the part's state. It is empty until format 5, and has only Members until an outpost joins, moves or leaves.
type Roster struct {
	// Members is by slot.
	Members []Member `json:",omitempty"`
	// Sites has the newest site of each outpost that has one, in the order of their slots.
	Sites []Site `json:",omitempty"`
	// Events are in the order of the history, and Standing follows from them.
	Events []Event `json:",omitempty"`
	Standing
	// Overlooked is empty, except for a while after format 6 has begun.
	Overlooked []Overlooked `json:",omitempty"`
	// Stage is how far this outpost has come, if it is a newcomer.
	Stage Stage `json:",omitempty"`
	// Sweep is how far this outpost has gone through its accounts, if it is closing them.
	Sweep Sweep `json:",omitzero"`
	// Dismissals is empty before format 6.
	Dismissals []Dismissal `json:",omitempty"`
}

// Member is one outpost. A founder has no Incarnation.
type Member struct {
	Name        string
	Incarnation entry.Incarnation `json:",omitempty"`
}

// Standing sorts the outposts by the entries that are held.
type Standing struct {
	// Vacant outposts have a slot and no join. Those that are Leaving have announced it, and include those that have Left.
	Vacant  entry.Outposts `json:",omitempty"`
	Leaving entry.Outposts `json:",omitempty"`
	Left    entry.Outposts `json:",omitempty"`
}

// Stage is a newcomer's progress.
type Stage uint8

// The stages. A founder is Admitted from the start.
const (
	Admitted Stage = iota
	// A Knocking outpost makes nothing final, since a closing may yet leave it out.
	Knocking
	// Every member has reported holding the join of an outpost that is Welcome. It serves once that entry is final.
	Welcome
)

// Sweep is one pass through an outpost's accounts, in the order of their numbers.
type Sweep struct {
	After uint32
	// Again says that the pass has met an account with money in it, so another must follow.
	Again bool
}

// Part is the roster as the ledger lists it.
var Part = part.Define[Roster, struct{}]("roster")

// Of makes the roster that has these founders, in order.
func Of(names []string) (r Roster, err error) {
	for i := 0; i < len(names) && err == nil; i++ {
		err = r.Add(Member{Name: names[i]})
	}
	return r, err
}

// Add gives an outpost the next slot.
func (r *Roster) Add(m Member) error {
	switch {
	case len(r.Members) == entry.MaxOutposts:
		return fmt.Errorf("%s finds no slot, since a network has at most %d outposts", m.Name, entry.MaxOutposts)
	case r.slotOf(m.Name) >= 0:
		return fmt.Errorf("the name %s has been used for another outpost", m.Name)
	}
	r.Members = append(slices.Clip(r.Members), m)
	r.sortOut()
	return nil
}

// Apply implements part.State. A change of the roster reaches into the whole ledger, so it is a Command instead.
func (*Roster) Apply(part.Env, *struct{}) error {
	return errors.New("the roster has no commands of its own")
}

// Restore implements part.State.
func (r *Roster) Restore(part.Env) { r.Sweep = Sweep{} }

// Names lists the outposts by slot.
func (r *Roster) Names() []string {
	names := make([]string, len(r.Members))
	for slot, m := range r.Members {
		names[slot] = m.Name
	}
	return names
}

// Founders is how many outposts the network began with.
func (r *Roster) Founders() int {
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.Incarnation != 0 }); i >= 0 {
		return i
	}
	return len(r.Members)
}

// Changed reports whether any outpost has begun to join, move or leave.
func (r *Roster) Changed() bool { return len(r.Sites)+len(r.Events) > 0 || r.Vacant != 0 }

// Joining reports whether this outpost is a newcomer that doesn't serve yet. A nil Roster has never changed.
func (r *Roster) Joining() bool { return r != nil && r.Stage != Admitted }

// Current has the outposts that have joined, and have not left.
func (r *Roster) Current() entry.Outposts {
	return entry.FirstOutposts(len(r.Members)) &^ (r.Vacant | r.Left)
}

func (r *Roster) slotOf(name string) int {
	return slices.IndexFunc(r.Members, func(m Member) bool { return m.Name == name })
}

// Check fails unless a network file lists just the roster's outposts as its founders, in order. The error names the first difference.
func (r *Roster) Check(listed []string) error {
	refuse := func(format string, args ...any) error {
		return fmt.Errorf("the network file disagrees with the roster: %s; list %s, in that order, and leave any change to `meridian outpost`",
			fmt.Sprintf(format, args...), strings.Join(r.Names(), ", "))
	}
	for _, name := range listed {
		if r.slotOf(name) < 0 {
			return refuse("%s is not a member", name)
		}
	}
	for slot, m := range r.Members {
		if !slices.Contains(listed, m.Name) {
			return refuse("%s is missing", m.Name)
		} else if listed[slot] != m.Name {
			return refuse("outpost %d is %s, not %s", slot+1, m.Name, listed[slot])
		}
	}
	return nil
}
