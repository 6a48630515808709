//go:build long

package cli_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

func TestTheLastReleasesBanksGetPositionsNamesAndDays(t *testing.T) {
	u := newUpgrade(t, labtest.SixthRelease(t))
	const issue = "token issue --role bank --at mars --accounts 1-99 --timeout 2m"
	u.runInstalled(issue + " --deposit-limit 100.00 --out old.token")
	u.runInstalled("account deposit mars:1 40.00 --token-file old.token")
	u.upgradeAll("mars")
	u.run(issue+" --bank ares", 1, "every outpost to run this release")
	u.run("day close --at mars", 1, "every outpost to run this release")
	u.run("statement earth:1 --day 1", 1, "until it has been upgraded")

	file, err := os.ReadFile(u.path(".meridian/mars-1/network.toml"))
	u.check(err)
	for _, replica := range []string{"mars-1", "mars-2", "mars-3"} {
		u.write(".meridian/"+replica+"/network.toml", strings.Replace(string(file), "name = 'mars'", "name = 'mars'\nday_close = '"+soon(u)+"'", 1))
	}
	u.upgradeAll(outpostNames...)
	u.awaitNewestFormat()
	u.awaitText("settlement --banks --token-file old.token --json", `"bank":"mars/bank-1","opening_minor":"0","funding_minor":"0","covered_minor":"0","moved_minor":"10004000"`)
	u.run(issue+" --bank ares", 0, "")
	u.run("pay mars:1 earth:1 5.00 --wait final --timeout 2m --token-file old.token", 0, "")
	u.run("settlement --banks --token-file old.token --json", 0, `"net_minor":"-500","closing_minor":"10003500","accounts":["mars:1-99"]`)
	u.awaitText("day list --at mars --json", `"next_day":2`)
	u.run("statement mars:1 --day 1 --format csv --token-file old.token", 0, ",deposit,")
	u.run("verify", 0, "Verified")
}

// soon is a time of day that is about to come by Mars's clock.
func soon(u *upgrade) string {
	c := rig.Must(u.lab().Client(1))(u.t)
	defer c.Close()
	return rig.Must(c.GetStatus(u.t.Context(), &api.GetStatusRequest{}))(u.t).Clock.AsTime().Add(time.Minute).Format("15:04")
}
