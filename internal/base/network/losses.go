package network

// Loss is what would become of an outpost if one of its buildings were destroyed now (R27).
type Loss string

// The outcomes, as the API names them.
const (
	// LossSurvived leaves a majority, which goes on by itself.
	LossSurvived Loss = "survives"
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
	}
	return LossStops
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
