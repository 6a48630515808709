package network

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var buildingPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

// InBuildings gives replicas that have no addresses yet, one in each building of a list.
func InBuildings(buildings ...string) []Replica {
	replicas := make([]Replica, len(buildings))
	for slot, building := range buildings {
		replicas[slot].Building = building
	}
	return replicas
}

// Buildings names those that hold a listed replica, in the order of their first replicas. It is empty if the outpost names none.
func (o Outpost) Buildings() (names []string) {
	for _, r := range o.Present() {
		if r.Building != "" && !slices.Contains(names, r.Building) {
			names = append(names, r.Building)
		}
	}
	return names
}

// In has the slots of the listed replicas in a building.
func (o Outpost) In(building string) (slots SlotSet) {
	for slot := range o.Listed().All() {
		if building != "" && o.Replicas[slot].Building == building {
			slots = slots.With(slot)
		}
	}
	return slots
}

// Building is In for a name that a person gave.
func (o Outpost) Building(name string) (SlotSet, error) {
	switch slots, all := o.In(name), o.Buildings(); {
	case len(all) == 0:
		return 0, fmt.Errorf("the network file names no building for the replicas of %s", o.Name)
	case slots == 0:
		return 0, fmt.Errorf("%s has no replica in the building %q; it has %s", o.Name, name, strings.Join(all, ", "))
	default:
		return slots, nil
	}
}

// CheckFounding fails for a number of replicas that only a network which has run passes through.
// An even number outlasts no more failures than one fewer, so it serves only to split an outpost between buildings.
func (o Outpost) CheckFounding() error {
	if len(o.Replicas)%2 == 0 && len(o.Buildings()) < 2 {
		return fmt.Errorf("it has %d replicas; use 3 or 5, or spread them over buildings", len(o.Replicas))
	}
	return nil
}

func (o Outpost) checkBuildings() error {
	for _, r := range o.Present() {
		switch {
		case r.Building == "" && len(o.Buildings()) > 0:
			return errors.New("name the building of every replica, or of none")
		case r.Building != "" && !buildingPattern.MatchString(r.Building):
			return fmt.Errorf("the building %q needs a name of up to 32 lower-case letters, digits and hyphens", r.Building)
		}
	}
	return nil
}

// ByBuilding gives the slots of each of the Buildings.
func (o Outpost) ByBuilding() (all []SlotSet) {
	for _, name := range o.Buildings() {
		all = append(all, o.In(name))
	}
	return all
}
