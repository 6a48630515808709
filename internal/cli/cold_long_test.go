//go:build long

package cli_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// coldPayments is enough for a snapshot in which the first table of keys is cold.
const coldPayments = 11_000_000

const earthAndMars = `
[[outpost]]
name = "earth"
replicas = 1
vault = "none"
[[outpost]]
name = "mars"
[[link]]
between = ["earth", "mars"]
delay = "20s"
rate = "2 Mbit/s"
`

const coldAccounts = 1000

func (o *operator) describeAgeingMars() {
	o.write("network.toml", earthAndMars)
	sheet := "account,name,balance\nearth:1,Depot,0\n"
	for n := range coldAccounts {
		sheet += fmt.Sprintf("mars:%d,Holder %[1]d,10000000.00\n", n+1)
	}
	o.write("accounts.csv", sheet)
}

func newAgeingMars(t *testing.T) *operator {
	o := newOperator(t)
	o.describeAgeingMars()
	o.run(upSmall+" --detach", 0, "")
	t.Cleanup(func() {
		if t.Failed() {
			out, _ := o.command("status").CombinedOutput()
			t.Logf("%s", out)
			for _, r := range o.lab().ReplicasAt(mars) {
				log, _ := os.ReadFile(r.LogPath())
				t.Logf("%s", log[max(len(log)-4000, 0):])
			}
		}
	})
	return o
}

// age pays at Mars. It gives some rows of each of the first eight millions, and the ids that they were answered with.
func (o *operator) age(count int64) (early [][]*api.Payment, ids [][]string) {
	const accounts = coldAccounts
	t, names := o.t, make([]string, accounts)
	for i := range names {
		names[i] = fmt.Sprint("mars:", i+1)
	}
	batch := func(rows int) (payments []*api.Payment) {
		for range rows {
			from := rand.N(accounts)
			payments = append(payments, &api.Payment{Key: uuid.Must(uuid.NewV7()).String(), From: names[from], To: names[(from+1)%accounts], AmountMinor: 1 + rand.Int64N(50)})
		}
		return payments
	}
	var sent atomic.Int64
	var paying sync.WaitGroup
	var mu sync.Mutex
	for range 4 {
		c := o.mars()
		paying.Go(func() {
			for n := sent.Add(api.MaxBatch); n <= count && !t.Failed(); n = sent.Add(api.MaxBatch) {
				payments := batch(api.MaxBatch)
				answer, err := c.PayBatch(t.Context(), &api.PayBatchRequest{Payments: payments})
				if err != nil {
					t.Error(err)
				} else if n%1_000_000 == 0 && n <= 8_000_000 {
					mu.Lock()
					early, ids = append(early, payments[:100]), append(ids, nil)
					for _, a := range answer.Answers[:100] {
						ids[len(ids)-1] = append(ids[len(ids)-1], a.Id)
					}
					mu.Unlock()
				}
			}
		})
	}
	paying.Wait()
	return early, ids
}

func (o *operator) lacking(r lab.Replica) int64 {
	s, err := o.lab().Status(o.t.Context(), r)
	o.check(err)
	return s.GetReplica().GetLackingBytes()
}

func (o *operator) awaitWholeHistory() {
	labtest.Await(o.t, "four copies of the history", func() bool {
		s, _ := o.lab().Status(o.t.Context(), o.lab().Replica(mars, 0))
		return s.GetHistoryCopies() == 4
	})
}

func TestReplicasAreWipedInARowAndRestoredUnderLoad(t *testing.T) {
	o := newAgeingMars(t)
	early, ids := o.age(coldPayments)
	replays := func() {
		for i := range early {
			o.mustReplay(early[i], ids[i])
		}
	}
	stop := o.keepPaying()
	for _, r := range o.lab().ReplicasAt(mars) {
		o.run("fault kill "+r.Name, 0, "")
		o.run("fault wipe "+r.Name, 0, "")
		o.run("fault restart "+r.Name, 0, "")
		o.awaitVoters()
		replays()
	}
	o.awaitWholeHistory()
	if first := o.lab().Replica(mars, 0); !o.logged(first, "now has all of the history") {
		t.Errorf("%s fetched everything before it voted", first.Name)
	}
	replays()
	stop()

	// A restore reads what is new in the vault's last snapshot, so the cold table must be in the one before.
	snapshots := func() string {
		names, _ := filepath.Glob(o.path(".meridian/mars-vault/*/snapshots/*"))
		return names[len(names)-1]
	}
	had := snapshots()
	o.age(coldPayments / 7)
	labtest.Await(t, "another snapshot in the vault", func() bool { return snapshots() != had })
	labtest.Await(t, "the vault to catch up", func() bool {
		return !strings.Contains(string(o.run("account freeze mars:1000 --timeout 2m", 0, "")), "vault")
	})
	o.destroyMars()
	o.run("backup restore --from-vault --keep-tokens --replica mars/1 --yes", 0, "Restored mars/1 from vault")
	extents, err := filepath.Glob(o.path(".meridian/mars-vault/*/files"))
	o.check(err)
	o.check(os.Rename(extents[0], o.path("away")))
	o.run("fault restart mars", 0, "")
	o.awaitVoters()
	for _, r := range o.lab().ReplicasAt(mars) {
		if o.lacking(r) < 100<<20 {
			t.Errorf("%s lacks only %d bytes", r.Name, o.lacking(r))
		}
	}
	o.pay(payments("restored", 3))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if answer, err := o.mars().Pay(ctx, early[0][0]); err == nil {
		t.Errorf("with no copy of its key, an old payment was answered with %v", answer)
	}
	o.awaitStatus("ALARM at mars: history: no other replica and no store")
	o.awaitStatus("it serves while it fetches the last")
	o.check(os.Rename(o.path(".meridian/mars-vault/meridian-vault.json"), o.path("marker")))
	o.run("vault create mars", 1, "replicas still fetch old files from the present vault")
	o.check(os.Rename(o.path("marker"), o.path(".meridian/mars-vault/meridian-vault.json")))
	o.run("backup create monday --replica mars/2", 1, "still fetching the history")
	o.run("fault kill mars/3", 0, "")
	o.check(os.CopyFS(o.path("filling"), os.DirFS(o.lab().Replica(mars, 2).Dir)))
	o.run("fault restart mars/3", 0, "")
	o.check(os.MkdirAll(extents[0], 0o700))
	o.check(os.CopyFS(extents[0], os.DirFS(o.path("away"))))
	replays()
	o.awaitWholeHistory()
	o.requireAgreement()
	o.run("verify", 0, "")
	o.run("backup compare filling/data --replica mars/1", 0, "")
	for _, r := range o.lab().ReplicasAt(mars) {
		if o.logged(r, "a command needs old data") {
			t.Errorf("%s has stopped for old data", r.Name)
		}
	}
}
