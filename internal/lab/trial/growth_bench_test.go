//go:build long

package trial

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/audit"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/lab/workload"
)

var growthRate = flag.Float64("growth-rate", workload.PeakRate, "payments a mission second in BenchmarkGrowthToEightOutposts")

// BenchmarkGrowthToEightOutposts adds three outposts to the reference network at peak load, one payment a request.
// It times acknowledgements from when each payment was due, before the joins and during them. Then it checks all eight histories.
func BenchmarkGrowthToEightOutposts(b *testing.B) {
	const warmUp, baseline = 5 * time.Second, 40 * time.Second
	people := workload.NewPopulation(workload.Config{Seed: uint64(time.Now().UnixNano())})
	l := labtest.Start(b, lab.Options{Openings: network.Listed(people.Openings())})
	meridian := func(command string) {
		if out, err := exec.CommandContext(b.Context(), labtest.Binary(b), append(strings.Fields(command), "--dir", l.Dir(), "--timeout", "10m")...).CombinedOutput(); err != nil {
			b.Fatalf("%s: %v\n%s", command, err, out)
		}
	}
	load := &peakLoad{b: b, lab: l, people: people, paid: make([][]paid, people.Outposts())}
	stop := load.start()
	defer stop()
	time.Sleep(warmUp)
	load.take()
	time.Sleep(baseline)
	load.report("before")

	began := time.Now()
	newcomers := []string{
		"vesta --link ceres --delay 9m --rate 2Mbit/s",
		"phobos --link mars --delay 1s --rate 100Mbit/s",
		"gateway --link earth-1 --link luna --delay 1s --rate 100Mbit/s",
	}
	for _, wait := range []string{"", " --wait"} {
		for _, newcomer := range newcomers {
			meridian("outpost add " + newcomer + wait)
		}
	}
	b.ReportMetric(time.Since(began).Seconds(), "joins-s")
	for _, newcomer := range newcomers {
		name := strings.Fields(newcomer)[0]
		meridian("account open " + name + " --name Settler --balance 50.00")
		meridian("pay " + name + ":1 earth-1:1 8.00")
	}
	stop()
	load.report("joining")
	load.verify(rig.Must(lab.Attach(l.Dir()))(b), len(newcomers))
}

// peakLoad sends the reference workload to the founders, whether or not earlier payments have been answered.
type peakLoad struct {
	b      *testing.B
	lab    *lab.Lab
	people *workload.Population

	mu    sync.Mutex
	waits []time.Duration
	// standstill is the longest that a founder's final position has stood still, once it had begun to move.
	standstill time.Duration
	paid       [][]paid // by outpost
}

// paid has no pointers, so that the collector doesn't delay the requests that are timed.
type paid struct {
	number   entry.Number
	from, to entry.Account
	amount   entry.Amount
}

func (p *peakLoad) start() (stop func()) {
	const callers = 512
	ctx, cancel := context.WithCancel(p.b.Context())
	var all sync.WaitGroup
	for home := range entry.Outpost(p.people.Outposts()) {
		config := rig.Must(p.lab.ClientConfig(home))(p.b)
		config.NoBatching = true
		c := rig.Must(client.New(config))(p.b)
		p.b.Cleanup(c.Close)
		for caller := range uint64(callers) {
			all.Go(func() {
				p.pay(ctx, c, home, p.people.Generator(home, caller), *growthRate*p.lab.Network.Speed*p.people.Share(home)/callers)
			})
		}
		all.Go(func() { p.watchFinality(ctx, c) })
	}
	return func() { cancel(); all.Wait() }
}

func (p *peakLoad) pay(ctx context.Context, c *client.Client, home entry.Outpost, g *workload.Generator, rate float64) {
	n := p.lab.Network
	var own []paid
	for due := time.Now().Add(g.Gap(rate)); ctx.Err() == nil; due = due.Add(g.Gap(rate)) {
		time.Sleep(time.Until(due))
		next := g.Next()
		answer, err := c.Pay(p.b.Context(), &api.Payment{Key: client.NewKey(), From: n.FormatAccount(next.From), To: n.FormatAccount(next.To), AmountMinor: int64(next.Amount), Memo: next.Memo})
		if err != nil {
			p.b.Errorf("pay at %s: %v", n.Name(home), err)
			break
		}
		wait := time.Since(due)
		if id, err := n.ParseID(answer.Id); err == nil {
			own = append(own, paid{id.Number, next.From, next.To, next.Amount})
		}
		p.mu.Lock()
		p.waits = append(p.waits, wait)
		p.mu.Unlock()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paid[home] = append(p.paid[home], own...)
}

func (p *peakLoad) watchFinality(ctx context.Context, c *client.Client) {
	var moved time.Time
	for last := uint64(workload.ReferenceAccounts); sleep(ctx, 20*time.Millisecond); {
		now, err := c.GetHash(ctx, &api.GetHashRequest{})
		if !moved.IsZero() {
			p.mu.Lock()
			p.standstill = max(p.standstill, time.Since(moved))
			p.mu.Unlock()
		}
		if err == nil && now.Position > last {
			last, moved = now.Position, time.Now()
		}
	}
}

// take gives what has been measured since it was last called.
func (p *peakLoad) take() (waits []time.Duration, standstill time.Duration) {
	room := make([]time.Duration, 0, 1<<24) // so that no caller waits for it to grow
	p.mu.Lock()
	defer p.mu.Unlock()
	waits, standstill, p.waits, p.standstill = p.waits, p.standstill, room, 0
	return waits, standstill
}

func (p *peakLoad) report(phase string) {
	waits, standstill := p.take()
	slices.Sort(waits)
	quick, _ := slices.BinarySearch(waits, 100*time.Millisecond)
	p.b.ReportMetric(float64(len(waits)), phase+"-acks")
	p.b.ReportMetric(float64(len(waits)-quick), phase+"-acks-over-100ms")
	p.b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, phase+"-ack-p99-ms")
	p.b.ReportMetric(waits[len(waits)-1].Seconds()*1000, phase+"-ack-max-ms")
	p.b.ReportMetric(standstill.Seconds()*1000, phase+"-finality-standstill-ms")
}

// verify requires that every outpost's final history has just the payments that were acknowledged, and so many others.
func (p *peakLoad) verify(grown *lab.Lab, others int) {
	b, n, checker, total := p.b, grown.Network, check.New(grown.Network), 0
	for home, all := range p.paid {
		total += len(all)
		for _, r := range all {
			checker.Holds(entry.Outpost(home), r.number, func(e entry.Entry) string {
				if has := (paid{r.number, e.From, e.To, e.Amount}); has != r {
					return fmt.Sprintf("it is %v, and %v was acknowledged", has, r)
				}
				return ""
			})
		}
	}
	var histories []check.History
	for home := range n.Active().All() {
		c := rig.Must(grown.Client(home))(b)
		b.Cleanup(c.Close)
		labtest.Await(b, "all to be final at "+n.Name(home), func() bool {
			now, err := c.GetHash(b.Context(), &api.GetHashRequest{})
			return err == nil && int(now.Position) >= workload.ReferenceAccounts+total+3*others // each has a join and an opening too
		})
		histories = append(histories, rig.Must(audit.History(b.Context(), checker, n, home, c))(b))
	}
	summaries := rig.Must(checker.Histories(b.Context(), histories))(b)
	for i, s := range summaries {
		if s.Receipts != total || int(s.Payments) != total+others || s.Hash != summaries[0].Hash {
			b.Errorf("%s ends with the hash %v, and has %d payments and %d of %d receipts", n.Name(histories[i].Outpost), s.Hash, s.Payments, s.Receipts, total)
		}
	}
	for _, finding := range checker.Findings() {
		b.Error(finding)
	}
	b.ReportMetric(float64(total), "payments-verified")
}
