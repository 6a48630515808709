package cli

import (
	"slices"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/status"
)

// findCuts finds a replica that is cut off from clients or from its peers. Only a caller that asks them all can tell that from
// one that is idle or dead. best is the most authoritative of said, which is the answers of the outpost's replicas.
func (o *outpostReport) findCuts(best *api.Status, said []*api.Status, answers map[string]*replicaAnswer) {
	for _, byPeers := range best.Replicas {
		r := o.replicaIn(network.SlotNumbered(byPeers.Number))
		if r == nil {
			continue
		}
		r.Changing = byPeers.Changing
		heard := byPeers.Role != roleUnreachable
		answered := slices.ContainsFunc(said, func(s *api.Status) bool { return s.GetReplica().GetNumber() == byPeers.Number })
		switch a := answers[r.API]; {
		case r.Sick != "" || r.Role == roleWaiting || r.Role == roleRejoining: // it says why itself
		case answered && !heard && best.HasMajority:
			r.Sick = "it answers here, but the other replicas don't hear it"
		case !answered && heard && a != nil && a.err != nil && !a.refused():
			// If most don't answer, the fault is more likely at this end.
			if why := "its peers hear it, but it doesn't answer here: " + a.err.Error(); o.mostAnswer(answers) {
				r.Sick = why
			} else {
				r.Why = why
			}
		}
	}
}

// mostAnswer reports whether a majority of the replicas answered at their own addresses.
func (o *outpostReport) mostAnswer(answers map[string]*replicaAnswer) bool {
	answering := 0
	for _, r := range o.Replicas {
		if a := answers[r.API]; a != nil && a.err == nil {
			answering++
		}
	}
	return answering > len(o.Replicas)/2
}

// alarmForSick raises the alarm for each sick replica that the outpost's own alarms don't name.
func (o *outpostReport) alarmForSick() {
	for _, r := range o.Replicas {
		named := r.Name + " is sick: "
		if r.Sick != "" && !slices.ContainsFunc(o.Alarms, func(a alarmReport) bool { return strings.HasPrefix(a.Detail, named) }) {
			o.Alarms = append(o.Alarms, alarmReport{string(status.AlarmSlowReplica), named + r.Sick})
		}
	}
}
