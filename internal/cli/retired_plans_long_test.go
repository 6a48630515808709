//go:build long

package cli_test

import (
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

func TestPlansLeaveARetiredOutpostOut(t *testing.T) {
	o, network := newOperator(t), oneReplicaEach
	for _, name := range []string{"luna", "ceres"} {
		network += "[[outpost]]\nname = \"" + name + "\"\nreplicas = 1\n"
	}
	o.write("network.toml", network+linkFromEarth("mars")+linkFromEarth("luna")+linkFromEarth("ceres"))
	o.write("plan.csv", "from,to,start,end,rate,delay\nearth,luna,0,9000000,2000000,2\n")
	o.run(upSmall+" --detach", 0, "")
	o.run("outpost retire ceres --forward-to earth:1 --yes --wait --timeout 5m", 0, "has retired")
	o.awaitText("contacts load plan.csv --favor ceres --dry-run", "ceres has retired")
	o.run("contacts load plan.csv --yes", 0, "")
	labtest.Await(t, "no word to be awaited from Ceres", func() bool { return !strings.Contains(string(o.run("contacts show", 0, "")), "ceres") })
	// Unconfirmed, it only says who would wait.
	o.awaitText("conjunction plan mars --start +5h --for 14d", "Payments among earth, luna become final as usual")
}
