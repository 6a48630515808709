//go:build long

package cli_test

import (
	"bufio"
	"context"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab/labtest"
)

// The last release's guide has a till count each id whose change_minor is above 0, whatever its state.
func TestTheLastReleasesTillTakesNoDatedMoneyForPaid(t *testing.T) {
	old, o := labtest.PreviousRelease(t), newRunbook(t)
	ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
	defer stop()
	o.run("token issue --account mars:1 --read-only --out shop.token", 0, "")
	till := func(line string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, old, strings.Fields(line+" --json --token-file shop.token --api "+o.lab().Replica(1, 0).API)...)
		cmd.Dir = o.dir
		return cmd
	}
	pay := func(line string) string {
		var receipt struct{ ID string }
		o.check(json.Unmarshal(o.run("pay earth:1 mars:1 1.00 --wait final --json "+line, 0, ""), &receipt))
		return receipt.ID
	}
	feed := till("statement mars:1 --follow --since 1")
	pipe, err := feed.StdoutPipe()
	o.check(err)
	o.check(feed.Start())
	defer func() { stop(); _ = feed.Wait() }()

	years, rows := pay("--release-at +1500d"), bufio.NewScanner(pipe)
	awaitCounted := func(id string) {
		t.Helper()
		for rows.Scan() {
			var row struct {
				ID     string
				Change int64 `json:"change_minor,string"`
			}
			o.check(json.Unmarshal(rows.Bytes(), &row))
			if row.ID == years {
				t.Fatalf("the till handed over goods for %s", rows.Bytes())
			} else if row.ID == id && row.Change > 0 {
				return
			}
		}
		t.Fatalf("the feed ended before it gave %s", id)
	}
	awaitCounted(pay(""))
	soon := pay("--release-at +10m")
	awaitCounted(soon)
	o.run("payment "+soon+" --at mars --json", 0, "spendable_by")

	if out, err := till("payment " + years).CombinedOutput(); err == nil || !strings.Contains(string(out), "waits for its release") {
		t.Errorf("the till's look-up gave %v: %s", err, out)
	}
	o.check(till("payment " + soon + " --wait incoming").Run())
	if out, err := till("statement mars:1").Output(); err != nil || strings.Contains(string(out), years) || !strings.Contains(string(out), soon) {
		t.Errorf("the till's statement gave %v: %s", err, out)
	}
}
