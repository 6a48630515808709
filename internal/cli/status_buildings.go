package cli

import (
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
)

type buildingReport struct {
	Name     string       `json:"name"`
	Replicas []uint32     `json:"replicas"`
	IfLost   network.Loss `json:"if_lost"`
}

func newBuildingReports(s *api.Status) (all []buildingReport) {
	for _, b := range s.Buildings {
		all = append(all, buildingReport{b.Name, b.Replicas, network.Loss(b.IfLost)})
	}
	return all
}

var lossWords = map[network.Loss]string{
	network.LossSurvived: "payments go on",
	network.LossTakeover: "payments go on after `meridian replica takeover`",
	network.LossStops:    "payments stop, and none is lost",
	network.LossLoses:    "PAYMENTS MAY BE LOST",
}

func (r *statusReport) writeBuildings(w io.Writer) {
	rows, header := newTable(w), "\nBUILDING\tREPLICAS\tIF IT IS LOST NOW\n"
	defer rows.Flush()
	for _, o := range r.Outposts {
		for _, b := range o.Buildings {
			fmt.Fprintf(rows, "%s%s %s\t%s\t%s\n", header, o.Name, b.Name, strings.Trim(fmt.Sprint(b.Replicas), "[]"), lossWords[b.IfLost])
			header = ""
		}
	}
}

// buildingAdvice says which losses of a building an outpost can't survive with all its replicas well. It is empty if it survives each, or names none.
func buildingAdvice(o network.Outpost) string {
	if name := o.MajorityIn(o.Listed()); name != "" {
		return fmt.Sprintf("The building %s holds a majority of the replicas of %s, so its loss could lose acknowledged payments.\n", name, o.Name)
	}
	for _, name := range o.Buildings() {
		if o.IfLost(name, o.Listed(), o.Listed()) == network.LossStops {
			return fmt.Sprintf("The loss of the building %s would lose no payment, but would stop %s until it is restored.\n", name, o.Name)
		}
	}
	return ""
}

// foundingAdvice is buildingAdvice for a new network.
func foundingAdvice(n *network.Network) (advice string) {
	var unnamed []string
	for _, o := range n.Outposts {
		if advice += buildingAdvice(o); len(o.Buildings()) == 0 && n.Emulator == nil {
			unnamed = append(unnamed, o.Name)
		}
	}
	if unnamed != nil {
		advice += fmt.Sprintf("These outposts name no buildings: %s. If one building holds a majority of an outpost's replicas, its loss can lose acknowledged payments.\n", strings.Join(unnamed, ", "))
	}
	if advice == "" {
		return ""
	}
	return "\n" + advice + "See docs/buildings.md.\n"
}
