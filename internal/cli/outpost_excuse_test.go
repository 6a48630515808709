package cli_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/labtest"
)

const ceresBehindEarth = `
[[outpost]]
name = "ceres"
replicas = 1
[[link]]
between = ["earth", "ceres"]
delay = "10s"
rate = "2 Mbit/s"
`

// Vesta is added, and stops before it has joined. Mars's vault has an opening that Earth has not heard of.
func TestARestoreWaitsForANewcomerUntilAnOperatorExcusesIt(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.write("network.toml", twoOutposts+ceresBehindEarth)
	o.write("accounts.csv", "account,name,balance\nearth:1,Depot,0\nmars:1,Greenhouse,1000.00\n")
	o.run(upSmall+" --detach", 0, "")
	o.run("account deposit earth:1 100 --timeout 2m", 0, "")
	o.run("fault blackout mars", 0, "")
	// Mars's entries can overtake its ballot. Only a dark Ceres keeps the opening from then becoming final, and so beyond doubt.
	o.run("fault blackout ceres", 0, "")
	o.run("account open mars:2 --name Bakery --timeout 2m", 0, "")
	o.run("account freeze mars:1 --timeout 2m", 0, "") // it returns once the vault has all
	o.run("outpost add vesta --link earth --delay 20m --rate 2Mbit/s", 0, "")
	o.run("fault kill vesta", 0, "")
	o.destroyMars()
	o.run("backup restore --from-vault --replica mars/1 --yes", 0, "")
	o.bringMarsBack()
	labtest.Await(t, "earth to promise, after which its final history stands still", func() bool {
		out, _ := o.command("pay earth:1 mars:3 5.00 --timeout 2s").CombinedOutput() // until then, it knows of no such payee
		return strings.Contains(string(out), "being restored")
	})
	o.run("fault restore ceres", 0, "")
	o.awaitOutput("status", 0, "meridian outpost excuse vesta --at mars")
	if code := o.readiness(1); code != http.StatusServiceUnavailable {
		t.Errorf("during the restore, /readyz gives %d", code)
	}

	const pay = "pay earth:1 mars:2 5.00 --key bread --timeout "
	o.write("sheet.csv", "reference,from,to,amount,memo\na,earth:1,mars:2,1.00,Cake\nb,earth:1,mars:1,2.00,Seeds\n")
	o.awaitOutput("pay earth:1 mars:3 5.00 --key no-such-account --timeout 2s", exitUnsettled, "being restored")
	o.awaitOutput(pay+"2s", exitUnsettled, "being restored")
	o.payTheKnownAccountOnly()
	o.run("outpost excuse earth --at mars --yes", 1, "a restore waits for every other")
	o.run("outpost excuse vesta --at earth --yes", 1, "no restore of this outpost")
	o.run("outpost excuse vesta --at mars --yes", 0, "no longer asks vesta")
	o.run(pay+"2m", 0, "")
	o.run("pay --file sheet.csv --run lunch --json --timeout 2m", 0, `"new":1,`)
	o.run("pay earth:1 mars:3 5.00 --key no-such-account --timeout 2m", 1, "unknown_payee")
	o.run("balance mars:2 --timeout 2m", 0, "Bakery")
	labtest.Await(t, "mars to be ready", func() bool { return o.readiness(1) == http.StatusOK })
	o.run("status", 0, "No entry is known to be lost")
}

// payTheKnownAccountOnly runs a sheet of two rows, of which one has a payee in doubt.
func (o *operator) payTheKnownAccountOnly() {
	tries := 0
	labtest.Await(o.t, "the sheet's row for a known account to be paid", func() bool {
		tries++
		var got struct{ New, Replayed, Refused int }
		out := o.run("pay --file sheet.csv --run lunch --json --timeout 10s", exitUnsettled, "")
		if len(out) > 0 {
			o.check(json.Unmarshal(out, &got))
		}
		if got.New+got.Replayed > 1 || got.Refused > 0 || got.Replayed > 0 && tries == 1 { // only a try that had no answer can have paid it
			o.t.Fatalf("try %d gives %s", tries, out)
		}
		return got.New+got.Replayed == 1
	})
}

// readiness is the status of /readyz at an outpost's first replica.
func (o *operator) readiness(home entry.Outpost) int {
	request, err := http.NewRequestWithContext(o.t.Context(), http.MethodGet, network.Origin(o.lab().Replica(home, 0).API)+"/readyz", nil)
	o.check(err)
	response, err := http.DefaultClient.Do(request)
	o.check(err)
	defer response.Body.Close()
	return response.StatusCode
}
