//go:build long

package cli_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/labtest"
)

var restoreEntries = flag.Int64("restore-entries", 100_000, "how many payments TestRestoreTime restores")

// TestRestoreTime logs how long a restore from a folder takes, until three replicas wait only for the other outposts.
func TestRestoreTime(t *testing.T) {
	const accounts = 12_000
	o := newOperator(t)
	o.write("network.toml", threeOutposts)
	var sheet strings.Builder
	sheet.WriteString("account,name,balance\n")
	for n := range accounts {
		fmt.Fprintf(&sheet, "mars:%d,Holder %[1]d,10000000.00\n", n+1)
	}
	o.write("accounts.csv", sheet.String())
	o.run(upSmall+" --detach", 0, "")
	o.run("fault blackout mars", 0, "")

	var sent atomic.Int64
	var paying sync.WaitGroup
	for range 8 {
		c := o.mars()
		paying.Go(func() {
			for !t.Failed() && sent.Add(api.MaxBatch) <= *restoreEntries {
				batch := &api.PayBatchRequest{}
				for range api.MaxBatch {
					from := rand.N(accounts)
					batch.Payments = append(batch.Payments, &api.Payment{
						Key: uuid.Must(uuid.NewV7()).String(), From: fmt.Sprint("mars:", from+1), To: fmt.Sprint("mars:", (from+1+rand.N(accounts-1))%accounts+1), AmountMinor: 1 + rand.Int64N(5000),
					})
				}
				if _, err := c.PayBatch(t.Context(), batch); err != nil {
					t.Error(err)
				}
			}
		})
	}
	paying.Wait()
	// A freeze says whether the vault has it, and so all that came before.
	labtest.Await(t, "the vault to catch up", func() bool {
		return !strings.Contains(string(o.run("account freeze mars:1 --timeout 2m", 0, "")), "vault")
	})
	want := o.status("")[mars]
	o.destroyMars()

	began := time.Now()
	o.run("backup restore --from-vault --replica mars/1 --yes", 0, "from vault")
	command := time.Since(began)
	o.run("fault restart mars", 0, "")
	for waiting := false; !waiting; time.Sleep(100 * time.Millisecond) {
		s := o.status("")[mars]
		waiting = s.ReportedBy == "" && s.FinalPosition+s.Pending >= want.FinalPosition+want.Pending
		for _, r := range s.Replicas {
			waiting = waiting && (r.Role == "leader" || r.Role == "follower")
		}
	}
	t.Logf("%d entries: the command took %v, and all replicas voted after %v", want.FinalPosition+want.Pending, command, time.Since(began))
}
