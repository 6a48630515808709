//go:build long

package cli_test

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

// A newcomer in two buildings outlasts the loss of one. It then loses the other too, and does the same at its next site.
func TestAnOutpostJoinsAndMovesInBuildings(t *testing.T) {
	o, _ := newProduction(t)
	site := func() (flags string) {
		for range 4 {
			at := freeAddresses(o).Outposts[0].Replicas[0]
			flags += fmt.Sprintf(" --replica %s,%s,%s", at.API, at.Raft, at.Link)
		}
		return flags
	}
	var stops [4]func()
	start := func() {
		for i := range stops {
			o.ship(fmt.Sprint("vesta-", i+1))
			stops[i] = o.serve(fmt.Sprint("vesta-", i+1))
		}
	}
	loseFirstBuilding := func(left string) {
		o.awaitOutput("status --json", 0, `{"name":"`+left+`","replicas":[3,4],"if_lost":"takeover"}`)
		o.run("pay vesta:1 earth:1 8.00 --wait final", 0, "")
		stops[0]()
		stops[1]()
		o.run("replica takeover vesta --building "+left, 0, "goes on with vesta/3 and vesta/4")
		o.run("pay vesta:1 earth:1 1.00 --wait final", 0, "")
	}

	add := "outpost add vesta --link mars --delay 10ms --rate 10Mbit/s --vault " + o.path("vesta-vault") + site()
	o.run(add+" --buildings a,b", 2, "one name for each of the 4")
	o.run(add+" --buildings a,a,B,B", 2, "lower-case")
	o.run(add+" --buildings a,a,b,b", 0, "Copy each of these folders")
	o.run(add+" --buildings a,b,a,b", 2, "added already")
	o.run("vault create vesta", 0, "")
	start()
	o.run(add+" --buildings a,a,b,b --wait", 0, "vesta is a member")
	o.run("account open vesta --name Ada --balance 50.00", 0, "vesta:1")
	loseFirstBuilding("b")

	stops[2]()
	stops[3]()
	move := "outpost move vesta --beside earth --delay 10ms --yes" + site()
	o.run(move, 2, "give --buildings")
	o.run(move+" --buildings c,c,d,d", 0, "Copy each of these folders")
	start()
	labtest.Await(t, "Vesta to serve", func() bool { return o.command("balance vesta:1").Run() == nil })
	loseFirstBuilding("d")
	o.run("balance vesta:1", 0, "32.00")
	o.run("verify", 0, "")
}
