package network

// Loss is what would become of an outpost if one of its buildings were destroyed now (R27).
type Loss string

// The outcomes, as the API names them.
const (
	// LossSurvived leaves a majority, which goes on by itself.
	LossSurvived Loss = "survives"
	// LossTakeover leaves half of the replicas, which go on at an operator's command.
	LossTakeover Loss = "takeover"
	// LossStops leaves every acknowledged payment, but too few replicas to go on.
	LossStops Loss = "stops"
	// LossLoses takes a majority, and so perhaps the only copies of the last payments.
	LossLoses Loss = "loses"
)

// IfLost gives the outcome of losing a building. counted has the replicas of which a majority acknowledges, and well those that could vote now.
func (o Outpost) IfLost(building string, counted, well SlotSet) Loss {
	lost := o.In(building) & counted
	switch left := counted & well &^ lost; {
	case 2*lost.Count() > counted.Count():
		return LossLoses
	case 2*left.Count() > counted.Count():
		return LossSurvived
	case CanTakeOver(left, counted) && left == o.In(o.Replicas[left.First()].Building)&counted:
		return LossTakeover
	}
	return LossStops
}

// MaxSurvivors is the most replicas that can take over. Of three, one could not abort alone, since the other two are a majority.
const MaxSurvivors = 2

// CanTakeOver reports whether some replicas can go on without the rest of a group: they hold all that it has committed, but are no majority.
func CanTakeOver(survivors, group SlotSet) bool {
	return survivors != 0 && survivors.Count() <= MaxSurvivors && survivors&^group == 0 && 2*survivors.Count() == group.Count()
}

// MajorityIn names the building that holds a majority of some replicas, or is empty if none does.
func (o Outpost) MajorityIn(counted SlotSet) string {
	for _, building := range o.Buildings() {
		if o.IfLost(building, counted, counted) == LossLoses {
			return building
		}
	}
	return ""
}
