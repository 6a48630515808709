package cli_test

import (
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestACreditIsSpentOnArrivalWhileAThirdOutpostIsDark(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.write("network.toml", twoOutposts+`
[[outpost]]
name = "ceres"
replicas = 1
[[link]]
between = ["earth", "ceres"]
delay = "10s"
rate = "2 Mbit/s"
`)
	o.run("up --detach --base-port 0 --network network.toml --accounts accounts.csv --credit on-arrival", 0, "Started")
	o.run("fault blackout ceres", 0, "")
	o.run("pay earth:1 mars:1 70 --wait spendable --timeout 60s", 0, "It is spendable")
	o.run("balance mars:1 --json", 0, `"final_minor":"0","available_minor":"7000","cleared_ahead_minor":"7000"`)
	o.run("pay mars:1 earth:1 50", 0, "Accepted")

	o.run("credit set mars final", 0, "once it is final")
	o.run("balance mars:1 --json", 0, `"available_minor":"2000","cleared_ahead_minor":"2000","spent_ahead_minor":"5000"`)
	o.run("fault restore ceres", 0, "")
	o.run("pay earth:1 mars:1 1 --wait final --timeout 60s", 0, "final")
	o.awaitOutput("balance mars:1 --json", 0, `"final_minor":"2100","available_minor":"2100"`)
	o.run("verify", 0, "")
}
