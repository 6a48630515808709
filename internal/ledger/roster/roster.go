// Package roster is the ledger's part that lists the network's outposts.
//
// An outpost's slot is its place in the list, and is part of every account and entry id there. So the list only grows:
// neither a slot nor a name is ever used twice. It begins with the outposts that founded the network.
package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/part"
)

// Roster is the part's state. It is empty until format 5.
type Roster struct {
	// Members is by slot.
	Members []Member `json:",omitempty"`
}

// Member is one outpost.
type Member struct{ Name string }

// Command has no fields, since no outpost can join or leave.
type Command struct{}

// Part is the roster as the ledger lists it.
var Part = part.Define[Roster, Command]("roster")

// Of makes the roster that has these outposts, in order.
func Of(names []string) (Roster, error) {
	var r Roster
	for _, name := range names {
		switch {
		case len(r.Members) == entry.MaxOutposts:
			return Roster{}, fmt.Errorf("%s finds no slot, since a network has at most %d outposts", name, entry.MaxOutposts)
		case r.slotOf(name) >= 0:
			return Roster{}, fmt.Errorf("the name %s has been used for another outpost", name)
		}
		r.Members = append(r.Members, Member{name})
	}
	return r, nil
}

// Apply implements part.State.
func (*Roster) Apply(part.Env, *Command) error { return errors.New("no outpost can join or leave") }

// Restore implements part.State. Every copy of an outpost has the same roster.
func (*Roster) Restore(part.Env) {}

// Names lists the outposts by slot.
func (r *Roster) Names() []string {
	names := make([]string, len(r.Members))
	for slot, m := range r.Members {
		names[slot] = m.Name
	}
	return names
}

func (r *Roster) slotOf(name string) int { return slices.Index(r.Members, Member{name}) }

// Check fails unless a network file lists just the roster's outposts, in its order. The error names the first difference.
func (r *Roster) Check(listed []string) error {
	refuse := func(format string, args ...any) error {
		return fmt.Errorf("the network file disagrees with the roster: %s; list %s, in that order, since no outpost can join, leave, move or be renamed",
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
