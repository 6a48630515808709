package cli_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// A proxy loses the answer to a write that took effect, so the command's own retry is answered with a replay.
func TestACommandDoesNotCallItsOwnPaymentAnEarlierOne(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.write("accounts.csv", "account,name,balance\nearth:1,Depot,0\nmars:1,Greenhouse,100.00\n")
	o.run(upSmall+" --detach", 0, "")
	l, err := lab.Attach(filepath.Join(o.dir, ".meridian"))
	o.check(err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: l.Replica(1, 0).API})
	var lose atomic.Bool
	proxy.ModifyResponse = func(r *http.Response) error {
		writes := strings.Contains(r.Request.URL.Path, "/Pay") || strings.HasSuffix(r.Request.URL.Path, "/Deposit") ||
			strings.HasSuffix(r.Request.URL.Path, "/OpenAccounts")
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		loaded := strings.HasSuffix(r.Request.URL.Path, "/LoadContacts") && r.StatusCode == http.StatusOK
		if (loaded || writes && bytes.Contains(body, []byte(api.OutcomeAccepted))) && lose.Swap(false) {
			return io.ErrUnexpectedEOF
		}
		return err
	}
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.StripPrefix("/mars", proxy))
	defer server.Close()
	runLosing := func(line, want string) {
		t.Helper()
		lose.Store(true)
		o.run(line+" --token-file .meridian/admin/mars.token --api "+server.URL+"/mars", 0, want)
		if lose.Load() {
			t.Fatalf("%s lost no answer", line)
		}
	}

	runLosing("pay mars:1 earth:1 1.00", "Accepted as mars-2: 1.00 from mars:1 to earth:1.\n")
	runLosing("pay mars:1 earth:1 2.00 --json", `"id":"mars-3","reason":"","replayed":false`)
	runLosing("account deposit mars:1 4.00", "Accepted as mars-4:")

	// A key that was given may have been used before, and the command can't tell.
	const keyed = "pay mars:1 earth:1 8.00 --key rent"
	runLosing(keyed, "Accepted as mars-5: 8.00 from mars:1 to earth:1.\nIt was done once, by this command or an earlier one")
	runLosing(keyed+" --json", `"replayed":true,"resent":true`)
	o.run(keyed, 0, "Already accepted as mars-5")

	const header, first = "reference,from,to,amount\n", "ann,mars:1,earth:1,16.00\n"
	const sheet = "pay --file wages.csv --run march --runs-dir runs --json"
	o.write("wages.csv", header+first)
	runLosing(sheet+" --atomic", `"new":1,"replayed":0,`)
	o.write("wages.csv", header+first+"bo,mars:1,earth:1,32.00\n")
	runLosing(sheet, `"new":1,"replayed":1,`)
	o.run("balance mars:1 --json", 0, `"available_minor":"4500"`)

	o.write("branch.csv", "account,name,balance\nmars:7,Bakery,1.00\n")
	runLosing("account open --file branch.csv", "0 were opened now and 1 either now or earlier.")
	runLosing("account open --file branch.csv --json", `"resent":true`)
	o.run("account open --file branch.csv", 0, "0 were opened now and 1 earlier.")

	// Mars has one replica, and so no election that could lose an answer.
	o.write("mill.csv", "account,name,balance\nmars:8,Mill,0\n")
	o.run("account open --file mill.csv --json", 0, `"rows":1,"new":1,"replayed":0,`)
	var hold struct{ ID string }
	o.check(json.Unmarshal(o.run("hold place mars:1 mars:8 1.00 --json", 0, ""), &hold))
	capture := "hold capture " + hold.ID + " --key flour"
	o.run(capture, 0, "Accepted as ")
	o.run(capture, 0, "Already accepted as ")

	const contacts = "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\nearth,mars,0,72000,1000000,20\n"
	o.write("two.csv", contacts+"earth,mars,864000,900000,1000000,20\n")
	o.write("one.csv", contacts)
	labtest.Await(t, "a format that has plans", func() bool { return o.command("contacts load two.csv --yes --at mars").Run() == nil })
	runLosing("contacts load one.csv --yes --at mars", "It drops 1 of the present plan's contacts")
}
