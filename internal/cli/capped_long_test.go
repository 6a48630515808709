//go:build long

package cli_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/storage/block"
)

// With these flags the tests below are benchmarks. They log their times, and assert none.
var (
	cappedPayments  = flag.Int("capped-payments", 100_000, "the backlog of TestCappedCatchUp")
	cappedRate      = flag.Int64("capped-rate", 500_000, "the rate of its links, in bit/s")
	cappedPartition = flag.Duration("capped-partition", 8*time.Second, "the partition of TestCappedPartition")
)

// capped is a production network of real processes, with a limiter on each link. Earth has one
// replica, and Mars has three.
type capped struct {
	*operator
	lab          *lab.Lab
	people       *workload.Population
	openings     uint64
	toMars, back *limiter
	kill         map[string]func() // by folder
}

// newCapped runs Mars on the given program, which also makes the folders.
func newCapped(o *operator, receiver bool, marsProgram string) *capped {
	c := &capped{operator: o, kill: map[string]func(){}, toMars: newLimiter(o.t, float64(*cappedRate)), back: newLimiter(o.t, float64(*cappedRate))}
	n, fronts := c.place(receiver), c.place(receiver)
	c.people = workload.NewPopulation(workload.Config{Outposts: 2, Accounts: min(workload.ReferenceAccounts, *cappedPayments/50)})
	accounts := []string{"account,name,balance"}
	for _, a := range c.people.Openings() {
		accounts = append(accounts, fmt.Sprintf("%s,Holder,1000000000.00", n.FormatAccount(a.Account)))
	}
	o.write("accounts.csv", strings.Join(accounts, "\n")+"\n")
	o.check(folder.WriteNetwork(o.dir, n))
	create := o.command("init --network network.toml --accounts accounts.csv")
	create.Path = marsProgram
	if out, err := create.CombinedOutput(); err != nil {
		o.t.Fatalf("init: %v: %s", err, out)
	}
	c.lab = o.lab()
	for home, slot := range n.Slots() {
		program, far, link := labtest.Binary(o.t), mars, c.toMars
		if home == mars {
			program, far, link = marsProgram, earth, c.back
		}
		// Each replica's copy of the network file has the limiter's sockets for the far outpost.
		seen := c.lab.Network.Clone()
		for i := range seen.Outposts[far].Replicas {
			seen.Outposts[far].Replicas[i].Link = fronts.Outposts[far].Replicas[i].Link
			if slot == 0 {
				link.standIn(fronts.Outposts[far].Replicas[i].Link, n.Outposts[far].Replicas[i].Link)
			}
		}
		if seen.Outposts[far].Receiver = fronts.Outposts[far].Receiver; receiver && far == mars {
			link.standIn(fronts.Outposts[far].Receiver, n.Outposts[far].Receiver)
		}
		r := c.lab.Replica(home, slot)
		o.check(folder.WriteNetwork(r.Dir, seen))
		o.t.Cleanup(func() { _ = folder.ForgetWitness(r.Dir) }) // a file left behind fails no test
		c.start(program, r.Dir, "node")
	}
	if receiver {
		c.start(labtest.Binary(o.t), c.receiverDir(), "receiver", "mars")
	}
	c.openings = uint64(len(accounts) - 1)
	c.awaitFinal(c.openings)
	return c
}

func (c *capped) place(receiver bool) *network.Network {
	n := network.Scaled(2, 3)
	n.Speed, n.Outposts[earth].Name, n.Outposts[mars].Name = 1, "earth", "mars"
	n.Outposts[earth].Replicas = n.Outposts[earth].Replicas[:1]
	if receiver {
		n.Outposts[mars].Receiver = "to be placed"
	}
	for i := range n.Links {
		l := &n.Links[i]
		l.Delay, l.Jitter, l.Rate, l.Loss = limiterDelay, 0, *cappedRate, limiterLoss
	}
	c.check(lab.Place(n, 0))
	c.t.Cleanup(lab.HoldPorts(n))
	return n
}

func (c *capped) receiverDir() string {
	return folder.ReceiverDir(c.lab.Dir(), c.lab.Network.Outposts[mars])
}

func (c *capped) start(program, dir string, args ...string) {
	log, err := os.Create(filepath.Join(dir, "log"))
	c.check(err)
	defer log.Close()
	cmd := exec.Command(program, append(args, "--dir", dir)...)
	cmd.Stderr = log
	c.check(cmd.Start())
	c.kill[dir] = sync.OnceFunc(func() {
		_ = cmd.Process.Kill() // it may have exited already
		_ = cmd.Wait()         // it was killed
	})
	c.t.Cleanup(func() {
		if c.kill[dir](); c.t.Failed() {
			text, _ := os.ReadFile(log.Name())
			c.t.Logf("the end of the log of %s:\n%s", filepath.Base(dir), text[max(0, len(text)-2000):])
		}
	})
}

func (c *capped) killMarsLeader() {
	labtest.Await(c.t, "a leader to kill", func() bool {
		leader, err := c.lab.Leader(c.t.Context(), mars)
		if err == nil {
			c.kill[leader.Dir]()
		}
		return err == nil
	})
}

func (c *capped) setCut(cut bool) {
	c.toMars.setCut(cut)
	c.back.setCut(cut)
}

// pay makes payments of the reference workload at an outpost.
func (c *capped) pay(home entry.Outpost, count int) {
	const workers, batch = 4, 5000
	payer, err := c.lab.Client(home)
	c.check(err)
	defer payer.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Hour)
	defer cancel()
	var paying sync.WaitGroup
	for worker := range workers {
		paying.Go(func() {
			next, n := c.people.Generator(home, uint64(worker)), c.lab.Network
			for first := worker * batch; first < count; first += workers * batch {
				request := &api.PayBatchRequest{}
				for range min(batch, count-first) {
					p := next.Next()
					request.Payments = append(request.Payments, &api.Payment{Key: client.NewKey(), From: n.FormatAccount(p.From), To: n.FormatAccount(p.To), AmountMinor: int64(p.Amount), Memo: p.Memo})
				}
				if _, err := payer.PayBatch(ctx, request); err != nil {
					c.t.Error(err)
					return
				}
			}
		})
	}
	paying.Wait()
}

// final is the highest final position that any replica of an outpost shows.
func (c *capped) final(home entry.Outpost) (position uint64) {
	for _, r := range c.lab.ReplicasAt(home) {
		s, _ := c.lab.Status(c.t.Context(), r) // a dead replica shows none
		position = max(position, s.GetFinalPosition())
	}
	return position
}

// awaitFinal waits for both outposts to reach a position. It gives up only if Mars stops moving.
func (c *capped) awaitFinal(position uint64) {
	c.t.Helper()
	for reached := uint64(0); reached < position; {
		labtest.Await(c.t, fmt.Sprintf("position %d, after %d", position, reached), func() bool {
			time.Sleep(100 * time.Millisecond)
			before := reached
			reached = max(reached, min(c.final(earth), c.final(mars)))
			return reached > before
		})
	}
}

// floor is the seconds that a backlog of Earth's takes, if it is coded with a fully trained model and
// only IP's headers and the loss are added.
func (c *capped) floor(payments uint64) float64 {
	const perSecond = 1e6 // they are stamped as fast as they are made
	coded := block.BytesPerEntry(c.people.Source(workload.Reference, earth, entry.TimeOf(c.lab.Network.Genesis), perSecond))
	wire := coded / (1 - limiterLoss) * (network.MaxDatagram + network.HeaderBytes) / network.MaxDatagram
	return limiterDelay.Seconds() + float64(payments)*wire/c.toMars.rate
}

func TestCappedCatchUp(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name           string
		receiver       bool
		release        func(testing.TB) string // that Mars runs, if not this one
		before, midway func(*capped)
	}{
		{name: "receiver and leader killed", receiver: true, midway: (*capped).killMarsLeader},
		{name: "receiver killed", receiver: true, midway: func(c *capped) {
			c.kill[c.receiverDir()]()
			c.awaitStatus("ALARM at mars: receiver")
		}},
		{name: "no receiver and leader killed", midway: (*capped).killMarsLeader},
		{name: "previous release and a replica down", release: labtest.PreviousRelease, before: (*capped).killMarsLeader},
	} {
		t.Run(test.name, func(t *testing.T) {
			o, program := newOperator(t), labtest.Binary(t)
			if test.release != nil {
				program = test.release(t)
			}
			c := newCapped(o, test.receiver, program)
			payments := uint64(*cappedPayments)
			c.setCut(true)
			if test.before != nil {
				test.before(c)
			}
			c.pay(earth, *cappedPayments)
			c.setCut(false)
			healed := time.Now()
			c.toMars.awaitPassed(*cappedPayments / 2) // about a tenth of the backlog
			c.toMars.startCounting()
			if c.toMars.awaitPassed(2 * *cappedPayments); test.midway != nil {
				test.midway(c)
			}
			c.awaitFinal(c.openings + payments)
			took := time.Since(healed).Seconds()
			share, ahead := c.toMars.counted()
			floor := c.floor(payments)
			t.Logf("%.1f s for a floor of %.1f s: %.2f times; offered %.3f of the rate, and at most %v ahead of it", took, floor, took/floor, share, ahead)
			// The pacer makes up for late timers by 40 ms, and a datagram is sent whole.
			if share == 0 || ahead > 250*time.Millisecond {
				t.Error("the link was offered nothing, or more than its rate")
			}
			if *cappedPayments <= 1e6 {
				c.run("verify", 0, "")
			}
		})
	}
}

func TestCappedPartition(t *testing.T) {
	c := newCapped(newOperator(t), true, labtest.Binary(t))
	position := c.openings
	c.setCut(true)
	for start := time.Now(); time.Since(start) < *cappedPartition; time.Sleep(200 * time.Millisecond) {
		c.pay(earth, 40)
		c.pay(mars, 40)
		position += 80
	}
	c.setCut(false)
	healed := time.Now()
	c.awaitFinal(position)
	t.Logf("all that was paid in a partition of %v was final at both ends %.1f s after it healed", *cappedPartition, time.Since(healed).Seconds())
}

func TestStatusSaysWhyALinkCannotSend(t *testing.T) {
	c := newCapped(newOperator(t), true, labtest.Binary(t))
	n := c.lab.Network.Clone()
	n.Outposts[mars].Receiver = "not..a.name:7402" // malformed, so no name server is asked
	c.check(folder.WriteNetwork(c.lab.Replica(earth, 0).Dir, n))
	c.awaitStatus("earth>mars: cannot send to not..a.name:7402: lookup not..a.name: no such host")
}
