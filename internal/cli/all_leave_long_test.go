//go:build long

package cli_test

import "testing"

func TestAnOutpostCanJoinWhenEveryOtherIsLeaving(t *testing.T) {
	o := newOperator(t)
	o.write("network.toml", oneReplicaEach+linkFromEarth("mars"))
	o.run(upSmall+" --detach", 0, "")
	o.run("pay earth:1 mars:1 1.00 --wait final", 0, "")
	o.run("fault blackout mars", 0, "")
	o.run("outpost retire earth --forward-to mars:1 --yes", 0, "")
	o.run("outpost retire mars --forward-to earth:1 --yes", 0, "")
	o.run("fault restore mars", 0, "")
	o.awaitOutput("outpost list", 0, "mars is leaving: it closes its accounts")

	const add = "outpost add vesta --delay 2s --rate 2Mbit/s --replicas 1 --wait --timeout 5m --link "
	o.run(add+"earth", 2, "link to each")
	o.awaitText(add+"earth,mars", "vesta is a member") // Mars is the sponsor once it has that entry as final
	o.run("account open vesta:1 --name Heir", 0, "")
	for _, name := range []string{"earth", "mars"} {
		o.awaitText("outpost retire "+name+" --forward-to vesta:1 --yes --wait --timeout 5m", name+" has retired") // once it has heard of the account
	}
	o.run("balance vesta:1", 0, "100.00")
	o.run("verify", 0, "")
}
