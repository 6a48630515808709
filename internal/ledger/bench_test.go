package ledger_test

import (
	"cmp"
	"flag"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/radix"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

var (
	benchEntries   = flag.Int("entries", 30e6, "entries in the benchmark's backlog")
	benchAccounts  = flag.Int("accounts", 60000, "accounts in the benchmark's workload")
	benchScattered = flag.Bool("scattered", false, "spread the accounts over all numbers, and leave half of them dormant")
	benchSweep     = flag.Bool("sweep", false, "have one payer at each outpost pay every account in turn")
	benchDetailed  = flag.Bool("detailed", false, "give every payment details")
	benchBank      = flag.Bool("bank", false, "give the outpost that catches up a bank, so that it sums the final entries for positions")
	benchStep      = flag.Int("step", 64, "blocks that a step takes in")
	benchCredit    = flag.String("credit", entry.OnceFinal, "when the outpost that catches up lets credits be spent")
)

// catchingUp is Mars's ledger, on real threads and a real disk, with no Raft before it.
type catchingUp struct {
	*ledger.Ledger
	b     *testing.B
	index uint64
	ready chan struct{}
	// common is what its steps say that every outpost reads.
	common ledger.Format
	// applying has how long each step kept the apply loop, and so the payments behind it, waiting.
	applying []time.Duration
}

const benchHome, groupBlocks = 3, 256

func startCatchingUp(b *testing.B, people *workload.Population) *catchingUp {
	c, rt := &catchingUp{b: b, ready: make(chan struct{}, 1)}, loop.NewReal()
	var err error
	c.Ledger, err = ledger.Open(ledger.Config{
		FS: vfs.Default, Dir: b.TempDir(), Names: network.Reference().Names(), Home: benchHome, Genesis: GenesisTime, Openings: network.Listed(people.Openings()),
		Loops: ledger.NewLoops(rt), Runtime: rt, Log: slog.New(slog.DiscardHandler),
		OnReady:    func() { c.ready <- struct{}{} },
		OnError:    func(err error) { b.Error(err) },
		OnSnapshot: func(_ ledger.Snapshot, done func(error)) { done(nil) },
	}, nil)
	Must(b, err)
	b.Cleanup(func() {
		Must(b, c.Close())
		rt.Stop()
	})
	return c
}

// run steps through the pieces, and on until nothing is left to do.
func (c *catchingUp) run(pieces []block.Piece, clock entry.Time) {
	c.runIn(ledger.NewestFormat, pieces, clock)
}

func (c *catchingUp) runIn(format ledger.Format, pieces []block.Piece, clock entry.Time) {
	for behind := true; behind || len(pieces) > 0; {
		n, limit := min(*benchStep, len(pieces)), *benchStep*block.Size
		step := ledger.Step{Limit: limit, Pieces: pieces[:n], CommonFormat: c.common}
		c.index, pieces = c.index+1, pieces[n:]
		command, start := step.Command(format, clock), time.Now()
		Must(c.b, c.Apply(c.index, command, nil))
		c.applying = append(c.applying, time.Since(start))
		<-c.ready
		undone, result := c.Behind()
		behind = undone || result
	}
}

// chooseCredit follows the flag.
func (c *catchingUp) chooseCredit() {
	if *benchCredit == entry.OnceFinal {
		return
	}
	step := ledger.Step{Limit: 1, CommonFormat: ledger.NewestFormat}
	choice, err := (&ledger.Control{Credit: *benchCredit}).Command(ledger.NewestFormat, GenesisTime)
	Must(c.b, err)
	Must(c.b, c.Apply(c.index+1, step.Command(ledger.NewestFormat, GenesisTime), nil))
	<-c.ready
	c.index += 2
	Must(c.b, c.Apply(c.index, choice, func(refusal error) { Must(c.b, refusal) }))
}

// charterBank follows the flag.
func (c *catchingUp) charterBank() {
	if !*benchBank {
		return
	}
	c.common = ledger.NewestFormat
	c.run(nil, GenesisTime)
	accounts := entry.RangesOf(entry.AccountRange{First: 1, Last: 2000})
	for _, command := range []banking.Command{{Begin: accounts}, {Finish: &banking.Finish{Index: c.index + 1}}} {
		data, err := (&ledger.Control{Part: banking.Part.Command(command)}).Command(ledger.NewestFormat, GenesisTime)
		Must(c.b, err)
		c.index++
		Must(c.b, c.Apply(c.index, data, func(refusal error) { Must(c.b, refusal) }))
	}
	Want(c.b, "the bank's name", c.Holdings().NameOf(accounts), "mars/bank-1")
}

// backlog is the other outposts' streams as they would cross a link: in groups of coded blocks, the oldest first.
func backlog(b *testing.B, people *workload.Population) (pieces []block.Piece) {
	openings := startCatchingUp(b, people).Summary().View
	streams, err := streamstore.Open(vfs.NewMem(), "/streams", streamstore.Options{Streams: people.Outposts()}, nil)
	Must(b, err)
	streams.SetWritable(block.NewestFormat)
	for s := range entry.Outpost(people.Outposts()) {
		for n := entry.Number(1); s != benchHome && n <= openings.Count(s); n += block.Size {
			entries, err := openings.Read(s, n)
			Must(b, err)
			streams.Append(s, entries)
		}
		if share := people.Share(s) / (1 - people.Share(benchHome)); s != benchHome {
			entries := people.Stream(s, int(share*float64(*benchEntries)), GenesisTime.Add(time.Second), workload.PeakRate)
			if *benchSweep {
				sweep(people, s, entries)
			}
			for i := 0; *benchDetailed && i < len(entries); i++ {
				entries[i].Extras = entries[i].Extras.WithDetails(true)
			}
			streams.Append(s, entries)
		}
		for more := true; more; Must(b, err) {
			more, err = streams.Maintain()
		}
		for view, n := streams.View(), entry.Number(1); n+block.Size <= view.Count(s); n += block.Size {
			p, err := view.Piece(s, n, view.Count(s), false)
			Must(b, err)
			pieces = append(pieces, p)
		}
	}
	view := streams.View()
	groupBegins := func(p block.Piece) entry.Stamp {
		return view.StampNear(p.Stream, p.First-(p.First-1)%(groupBlocks*block.Size))
	}
	slices.SortStableFunc(pieces, func(p, q block.Piece) int { return cmp.Compare(groupBegins(p), groupBegins(q)) })
	return pieces
}

// sweep makes the outpost's richest account the payer of all its entries, and takes the payees in order of number.
func sweep(people *workload.Population, home entry.Outpost, entries []entry.Entry) {
	var all []entry.Account
	for s := range entry.Outpost(people.Outposts()) {
		all = append(all, people.Accounts(s)...)
	}
	all = radix.Sorted(all)
	for i := range entries {
		entries[i].From, entries[i].To, entries[i].Amount = people.Accounts(home)[0], all[i%len(all)], 1
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCatchUp times one replica's work when a link returns. Mars takes a
// backlog in as it finalizes it, and the other outposts finalize what they held once the last stream comes.
func BenchmarkCatchUp(b *testing.B) {
	// No home authorizes these payments, so each account needs enough for a rare large one, however many accounts there are.
	funded := workload.ConjunctionPayments * int64(*benchAccounts) / 60000
	var dormant float64
	if *benchScattered {
		dormant = 0.5
	}
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: *benchAccounts, Outposts: 5, Payments: funded, Scattered: *benchScattered, Dormant: dormant})
	pieces := backlog(b, people)
	for _, name := range []string{"arriving", "behind-a-hole", "last-stream"} {
		b.Run(name, func(b *testing.B) {
			var cpu time.Duration
			var final entry.Position
			var applying []time.Duration
			for b.Loop() {
				b.StopTimer()
				c, arriving := startCatchingUp(b, people), pieces
				c.runIn(ledger.Format4, nil, GenesisTime)
				c.charterBank()
				if c.chooseCredit(); name == "last-stream" { // with credit on arrival, the other streams have cleared by then
					isLast := func(p block.Piece) bool { return int(p.Stream) == people.Outposts()-1 }
					c.run(slices.DeleteFunc(slices.Clone(pieces), isLast), GenesisTime.Add(365*24*time.Hour))
					arriving = slices.DeleteFunc(slices.Clone(pieces), func(p block.Piece) bool { return !isLast(p) })
				}
				if name == "behind-a-hole" { // all has come but one early group of each stream
					inHole := func(p block.Piece) bool { return block.Of(p.First) < groupBlocks }
					c.run(slices.DeleteFunc(slices.Clone(pieces), inHole), GenesisTime.Add(365*24*time.Hour))
					arriving = slices.DeleteFunc(slices.Clone(pieces), func(p block.Piece) bool { return !inHole(p) })
				}
				opened := c.Summary().Final.Position
				cpu, c.applying = cpu-cpuTime(b), nil
				b.StartTimer()
				c.run(arriving, GenesisTime.Add(365*24*time.Hour))
				cpu, applying = cpu+cpuTime(b), append(applying, c.applying...)
				s := c.Summary()
				if final += s.Final.Position - opened; s.Fork != "" || int(s.Final.Position-opened) < *benchEntries*9/10 {
					b.Fatalf("%d entries are final: %s", s.Final.Position, s.Fork)
				}
			}
			b.ReportMetric(float64(final)/b.Elapsed().Seconds()/1e6, "Mentries/s")
			b.ReportMetric(float64(cpu)/float64(final), "cpu-ns/entry")
			slices.Sort(applying)
			b.ReportMetric(applying[len(applying)/2].Seconds()*1e3, "apply-p50-ms")
			b.ReportMetric(applying[len(applying)-1].Seconds()*1e3, "apply-max-ms")
		})
	}
}
