//go:build long

package cli_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

const mars = 1

// keepPaying pays from Mars through one client until stop is called, which
// gives the number of payments. Every one must be accepted.
func (o *operator) keepPaying() (stop func() int) {
	c, err := o.lab().Client(mars)
	o.check(err)
	var stopped atomic.Bool
	var paying sync.WaitGroup
	paid := 0
	paying.Go(func() {
		defer c.Close()
		for ; !stopped.Load() || paid == 0; paid++ {
			answer, err := c.Pay(context.Background(), &api.Payment{Key: fmt.Sprint("flow-", paid), From: "mars:1", To: "earth:1", AmountMinor: 1})
			if err != nil || answer.Outcome != api.OutcomeAccepted {
				o.t.Errorf("payment %d: %v, %v", paid, answer, err)
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	stop = func() int {
		stopped.Store(true)
		paying.Wait()
		return paid
	}
	o.t.Cleanup(func() { stop() })
	return stop
}

func (o *operator) awaitVoters() {
	o.t.Helper()
	o.awaitVotersOf(o.lab())
}

func (o *operator) awaitVotersOf(l *lab.Lab) {
	o.t.Helper()
	labtest.Await(o.t, "all of Mars's replicas to vote", func() bool {
		// Each replica must say so itself, since for a moment the others still describe the process that it replaced.
		return !slices.ContainsFunc(l.ReplicasAt(mars), func(r lab.Replica) bool {
			s, _ := l.Status(o.t.Context(), r)
			role := s.GetReplica().GetRole()
			return !s.GetHasMajority() || role != "leader" && role != "follower"
		})
	})
}

// serve runs a replica from its folder as a service manager would, again and
// again, until stop is called.
func (o *operator) serve(name string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			node := o.command("node --json --dir " + filepath.Join("machines", name))
			if err := node.Start(); err != nil {
				o.t.Error(err)
				return
			}
			spare := context.AfterFunc(ctx, func() { _ = node.Process.Kill() })
			if err := os.WriteFile(filepath.Join(o.dir, name+".pid"), fmt.Append(nil, node.Process.Pid), 0o600); err != nil {
				o.t.Error(err)
			}
			_ = node.Wait() // however it ended, it is started again
			spare()
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	o.t.Cleanup(stop)
	return stop
}

// ship moves a folder that the admin has written to a machine of its own.
func (o *operator) ship(name string) {
	to := filepath.Join(o.dir, "machines", name)
	o.check(os.RemoveAll(to))
	o.check(os.MkdirAll(filepath.Dir(to), 0o700))
	o.check(os.Rename(filepath.Join(o.dir, ".meridian", name), to))
}

func (o *operator) copyFile(from, to string) {
	data, err := os.ReadFile(filepath.Join(o.dir, from))
	o.check(err)
	o.write(to, string(data))
}

func freeAddresses(o *operator) *network.Network {
	n, err := network.Parse([]byte("speed = 1\n" + strings.NewReplacer("20s", "10ms", "2%", "0%").Replace(threeOutposts)))
	o.check(err)
	n.Emulator = &network.Emulator{}
	o.check(lab.Place(n, 0))
	o.t.Cleanup(lab.HoldPorts(n))
	n.Emulator = nil
	for i := range n.Links {
		n.Links[i].Via = ""
	}
	return n
}

// newProduction starts a network that has no emulator, runs at speed 1, and shares no folder between processes.
func newProduction(t *testing.T) (o *operator, stops map[string]func()) {
	o, stops = newOperator(t), map[string]func(){}
	o.check(folder.WriteNetwork(o.dir, freeAddresses(o)))
	o.write("accounts.csv", runbookAccounts)
	o.run("init --network network.toml --accounts accounts.csv", 0, "Made the network")
	for _, name := range []string{"earth-1", "mars-1", "mars-2", "mars-3", "ceres-1"} {
		o.ship(name)
		stops[name] = o.serve(name)
	}
	o.awaitVoters()
	return o, stops
}

func TestProductionUpkeep(t *testing.T) {
	o, stops := newProduction(t)
	names := slices.Sorted(maps.Keys(stops))
	stop := o.keepPaying()

	// Once the other two have been restarted in turn, the new replica has had to vote.
	o.run("replica replace mars/2", 1, "still running")
	stops["mars-2"]()
	moved := freeAddresses(o).Outposts[mars].Replicas[1]
	o.run(fmt.Sprintf("replica replace mars/2 --yes --new-api %s --new-raft %s --new-link %s", moved.API, moved.Raft, moved.Link), 0, "None needs a restart")
	o.ship("mars-2")
	o.serve("mars-2")
	for _, name := range names {
		o.copyFile(".meridian/admin/network.toml", "machines/"+name+"/network.toml")
	}
	o.awaitVoters()
	o.run("pay mars:1 earth:1 1.00 --api "+moved.API, 0, "")

	o.run("certs renew", 0, "copy it")
	for _, name := range names {
		certificate := "machines/" + name + "/tls.pem"
		before := o.digest(certificate)
		if o.copyFile(".meridian/"+name+"/tls.pem", certificate); o.digest(certificate) == before {
			t.Errorf("%s has its old certificate", name)
		}
		o.check(os.RemoveAll(filepath.Join(o.dir, ".meridian", name)))
	}

	o.run("replica restart mars", 2, "--with")
	o.write("restart.sh", `kill "$(cat "$MERIDIAN_OUTPOST-$MERIDIAN_NUMBER.pid")"`)
	o.check(os.Chmod(filepath.Join(o.dir, "restart.sh"), 0o700))
	o.run("replica restart mars --with ./restart.sh", 0, "Restarted")
	o.run("backup create monday --dir machines/mars-2", 0, "from mars/2")
	entries := 4 + stop()
	o.awaitHealth(entries)

	// Earth, which has not restarted, must be sending to the new address.
	for o.status("")[mars].Leader != 2 {
		if leader := o.status("")[mars].Leader; leader > 0 && leader != 2 {
			name := fmt.Sprint("mars-", leader)
			stops[name]()
			labtest.Await(t, "another leader", func() bool { return o.status("")[mars].Leader > 0 })
			stops[name] = o.serve(name)
		}
		o.awaitVoters()
	}
	o.run("pay earth:1 mars:1 1.00", 0, "")
	o.awaitHealth(entries + 1)
	o.write("plan.csv", "from,to,start,end,rate,delay\nearth,mars,0,864000,,\nmars,earth,0,864000,,\n") // only a plan has missed contacts
	o.run("contacts load plan.csv --at mars", 0, "")
	o.checkAlerts(moved.API)
}

func (o *operator) digest(name string) [sha256.Size]byte {
	data, err := os.ReadFile(filepath.Join(o.dir, name))
	o.check(err)
	return sha256.Sum256(data)
}

// checkAlerts requires a leader to serve every metric and kind of alarm that the example alerts use.
func (o *operator) checkAlerts(address string) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	o.check(err)
	request, err := http.NewRequestWithContext(o.t.Context(), http.MethodGet, "http://"+address+"/metrics", nil)
	o.check(err)
	response, err := http.DefaultClient.Do(request)
	o.check(err)
	defer response.Body.Close()
	served, err := io.ReadAll(response.Body)
	o.check(err)
	used := regexp.MustCompile(`meridian_\w+|kind="\w+"`).FindAllString(string(rules), -1)
	if len(used) == 0 {
		o.t.Error("the alerts use no metric")
	}
	for _, name := range used {
		if !regexp.MustCompile(name + `[{,}]`).Match(served) {
			o.t.Errorf("the alerts use %s, which is not served", name)
		}
	}
}
