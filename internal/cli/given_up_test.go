package cli_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestPaymentsThatAPeerHeldBehindAGapComeOutAsASheet(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.write("network.toml", strings.Replace(twoOutposts, "2 Mbit/s", "8 kbit/s", 1))
	o.write("accounts.csv", "account,name,balance\nearth:1,Depot,0\nearth:2,Landlord,0\nmars:1,Greenhouse,2000.00\n")
	o.run(upSmall+" --detach --speed 10", 0, "")
	o.run("fault blackout mars", 0, "")
	// These memos can't be compressed, so the backlog takes the link minutes.
	backlog := []byte("reference,from,to,amount,memo\n")
	for i := range 60_000 {
		backlog = fmt.Appendf(backlog, "r%d,mars:1,earth:1,0.01,%x\n", i, sha256.Sum256(fmt.Append(nil, i)))
	}
	o.write("backlog.csv", string(backlog))
	o.run("pay --file backlog.csv --run backlog --allow-duplicate --timeout 2m", 0, "")
	o.run("fault restore mars", 0, "")
	rents := 0
	labtest.Await(t, "a new payment to pass the backlog", func() bool {
		rents++
		o.run(fmt.Sprintf("pay mars:1 earth:2 0.50 --memo =Rent%d --end-to-end-id 0041 --remittance Flat,2 --timeout 2m", rents), 0, "")
		return strings.Contains(string(o.run("statement earth:2", 0, "")), "(id 0041)")
	})
	o.destroyMars()
	o.run(restoreMars+"--from-peers", 0, "")
	o.bringMarsBack()
	o.run("balance mars:1 --timeout 2m", 0, "")

	var sheets []string
	labtest.Await(t, "each of earth's replicas to write a sheet", func() bool {
		sheets, _ = filepath.Glob(o.path(".meridian/earth-*/given-up-mars-*.csv"))
		return len(sheets) == 3
	})
	o.awaitOutput("status", 0, "ALARM at earth: given_up")
	text, err := os.ReadFile(sheets[0])
	o.check(err)
	o.run("pay --run again --file "+sheets[0], 1, `the column "status"`)
	heading, _, _ := strings.Cut(string(text), "\n")
	rent := regexp.MustCompile(`(?m)^lost-mars-\d+,mars:1,earth:2,0.50,memo:%3DRent\d+,,,memo:0041,memo:Flat%2C2,`).Find(text)
	o.write("approved.csv", fmt.Sprintf("%s\n%sapproved\n", heading, rent))
	o.run("pay --run again --file approved.csv --json --timeout 2m", 0, `"new":1,`)
	o.run("statement mars:1 --json", 0, `"memo":"=Rent`)
	o.run("statement mars:1 --find 0041 --json", 0, `"end_to_end_id":"0041","remittance":"Flat,2"`)
	for _, path := range sheets {
		o.check(os.Remove(path))
	}
	labtest.Await(t, "the alarm to end", func() bool { return !strings.Contains(string(o.run("status", 0, "")), "given_up") })
}
