//go:build long

package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

func TestAYearOfPassesSpreadsInProduction(t *testing.T) {
	o, stops := newProduction(t)
	var plan strings.Builder
	plan.WriteString("source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\n")
	for i := range 4000 {
		fmt.Fprintf(&plan, "dish,orbiter,%d,%d.125,%d,0.01\n", 7800*i, 7800*i+3600, 1_000_000+i)
	}
	o.write("plan.csv", plan.String())
	labtest.Await(t, "Ceres to reach format 2", func() bool { return o.command("contacts clear --at ceres").Run() == nil })
	o.run("contacts load plan.csv --map dish=earth,orbiter=mars --start +1d --at ceres", 0, "4000")
	o.awaitOutput("contacts show --at mars", 0, "4000")

	// A wrong digit makes a gap of weeks, which a favor may not promise across unasked.
	o.write("typo.csv", "from,to,start,end,rate,delay\nmars,earth,0,28800,,\nmars,earth,864000,900000,,\n")
	o.run("contacts load typo.csv --favor earth --yes --at mars", 2, "--longest-promise 10d")
	const meant = "contacts load typo.csv --favor earth --longest-promise 10d --dry-run --at mars"
	labtest.Await(t, "every outpost to report its release", func() bool { return o.command(meant).Run() == nil })
	o.run(meant, 0, "The longest promise is mars's")

	// Mars keeps the year's plan with no help from the others.
	for _, stop := range stops {
		stop()
	}
	for _, name := range []string{"mars-1", "mars-2", "mars-3"} {
		o.serve(name)
	}
	o.awaitOutput("contacts show --at mars --json", 0, `"contact_count":4000`)
}
