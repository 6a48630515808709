//go:build long

package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/contacts"
)

func TestTheLargestContactPlanSpreadsInProduction(t *testing.T) {
	o, stops := newProduction(t)
	var plan strings.Builder
	plan.WriteString("source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\n")
	for i := range contacts.MaxContacts {
		fmt.Fprintf(&plan, "dish,orbiter,%d,%d.125,%d,0.01\n", 600*i, 600*i+300, 1_000_000+i)
	}
	o.write("plan.csv", plan.String())
	o.awaitOutput("contacts load plan.csv --map dish=earth,orbiter=mars --start +1d --at ceres", 0, "50000")
	o.awaitOutput("contacts show --at ceres", 0, "Every outpost has")

	// Mars keeps it with no help from the others.
	for _, stop := range stops {
		stop()
	}
	for _, name := range []string{"mars-1", "mars-2", "mars-3"} {
		o.serve(name)
	}
	o.awaitOutput("contacts show --at mars --json", 0, `"contact_count":50000`)
}
