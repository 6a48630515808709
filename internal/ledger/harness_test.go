package ledger_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/keys"
)

const (
	earth entry.Outpost = iota
	mars
	ceres
)

const (
	accountsEach = 4
	opening      = 1000
)

var genesis = entry.TimeOf(time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC))

func account(home entry.Outpost, number uint32) entry.Account { return entry.NewAccount(home, number) }

// outpost is one ledger, and the log that a Raft group would have given it.
type outpost struct {
	*ledger.Ledger
	t        testing.TB
	sim      *loop.Sim
	fs       *vfs.MemFS
	home     entry.Outpost
	clock    entry.Time
	format   ledger.Format // of the commands
	log      [][]byte
	snapshot *ledger.Snapshot
	process  *loop.Process
	keys     int
	founded  ledger.Format
}

func newOutposts(t testing.TB) []*outpost {
	return []*outpost{newOutpost(t, earth), newOutpost(t, mars), newOutpost(t, ceres)}
}

func newOutpost(t testing.TB, home entry.Outpost) *outpost {
	o := &outpost{t: t, sim: loop.NewSim(uint64(home)), fs: vfs.NewCrashableMem(), home: home, clock: genesis.Add(time.Second), format: ledger.NewestFormat}
	o.open()
	return o
}

func (o *outpost) open() {
	var openings []network.Opening
	for home := range entry.Outpost(3) {
		for n := range uint32(accountsEach) {
			openings = append(openings, network.Opening{Account: account(home, n+1), Name: fmt.Sprintf("Café %d", n+1), Balance: opening})
		}
	}
	o.process = o.sim.NewProcess()
	l, err := ledger.Open(ledger.Config{
		FS: o.fs, Dir: "/ledger", Names: []string{"earth", "mars", "ceres"}, Home: o.home, Genesis: genesis, Openings: network.Listed(openings), Founded: o.founded,
		Loops: ledger.NewLoops(o.process), Runtime: o.process, Log: slog.New(slog.DiscardHandler),
		Options: ledger.Options{
			SnapshotWork: 3000, BacklogSpan: 20,
			Keys: keys.Options{MemtableKeys: 256}, History: history.Options{PointEvery: 64, BalancesEvery: 128},
		},
		OnReady:    func() {},
		OnError:    func(err error) { o.t.Errorf("background work failed: %v", err) },
		OnSnapshot: func(s ledger.Snapshot, done func(error)) { o.snapshot = &s; done(nil) },
	}, o.snapshot)
	must(o.t, err)
	o.Ledger = l
}

// crash cuts the power, and replays the log from the last snapshot.
func (o *outpost) crash() {
	digest := o.Digest()
	o.process.Kill()
	o.fs = o.fs.CrashClone(vfs.CrashCloneCfg{})
	o.open()
	defer func() { want(o.t, "the digest after a restart", o.Digest(), digest) }()
	from := 0
	if o.snapshot != nil {
		from = int(o.snapshot.Index)
	}
	for i := from; i < len(o.log); i++ {
		must(o.t, o.Apply(uint64(i+1), o.log[i], nil))
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (o *outpost) commit(command []byte, tag any) {
	o.t.Helper()
	o.log = append(o.log, command)
	must(o.t, o.Apply(uint64(len(o.log)), command, tag))
	o.sim.Run(time.Millisecond)
}

func (o *outpost) submit(batches ...*ledger.Batch) (answers []ledger.Answer) {
	o.t.Helper()
	var all, proposed ledger.Proposals
	for _, b := range batches {
		p, err := ledger.Prepare(b, o.home, 3)
		must(o.t, err)
		o.JudgeNames(p)
		p.Done = func() { must(o.t, p.Err) }
		if all = append(all, p); p.Size() > 0 {
			proposed = append(proposed, p)
		}
	}
	o.commit(proposed.Command(o.format, o.clock), proposed)
	for _, p := range all {
		answers = append(answers, p.Receipt.Answers...)
	}
	return answers
}

// request gives r a new key if it has none, and submits it alone.
func (o *outpost) request(r ledger.Request) ledger.Answer {
	o.t.Helper()
	if r.Key == "" {
		r.Key = o.newKey()
	}
	return o.submit(&ledger.Batch{Requests: []ledger.Request{r}})[0]
}

func (o *outpost) newKey() string {
	o.keys++
	return fmt.Sprint("key-", o.keys)
}

func (o *outpost) pay(from, to entry.Account, amount entry.Amount) ledger.Answer {
	o.t.Helper()
	return o.request(ledger.Request{From: from, To: to, Amount: amount})
}

func (o *outpost) control(c ledger.Control) (answer error) {
	command, err := c.Command(o.format, o.clock)
	must(o.t, err)
	o.commit(command, func(err error) { answer = err })
	return answer
}

// step commits s, and then empty steps until all that it brought has had its effect.
func (o *outpost) step(s ledger.Step) {
	o.t.Helper()
	s.Limit, s.Lineage = 700, o.Summary().Lineage.ID()
	o.commit(s.Command(o.format, o.clock), nil)
	for quiet := 0; quiet < 2; quiet++ {
		o.commit((&ledger.Step{Limit: s.Limit, FileLead: s.FileLead}).Command(o.format, o.clock), nil)
		if undone, result := o.Behind(); undone || result {
			quiet = -1
		}
	}
}

// tick lets time pass.
func (o *outpost) tick(d time.Duration) {
	o.t.Helper()
	o.clock = o.clock.Add(d)
	o.step(ledger.Step{})
}

// watermark is what the outpost advertises.
func (o *outpost) watermark() ledger.Step {
	return ledger.Step{Watermarks: []ledger.StreamWatermark{{Stream: o.home, Watermark: o.Summary().Watermark, Clock: o.Summary().Reading}}}
}

// entries is the outpost's stream from first, as a link would carry it.
func (o *outpost) entries(first entry.Number) (s ledger.Step) {
	view := o.Summary().View
	for first <= view.Count(o.home) {
		piece, err := view.Piece(o.home, first, view.Count(o.home), false)
		must(o.t, err)
		s.Pieces, first = append(s.Pieces, piece), piece.Last()+1
	}
	return s
}

// hear takes in all that another outpost has published.
func (o *outpost) hear(others ...*outpost) {
	o.t.Helper()
	for _, from := range others {
		if from != o {
			s := from.entries(o.Summary().View.Count(from.home) + 1)
			s.Watermarks = from.watermark().Watermarks
			o.step(s)
		}
	}
}

// converge lets a second pass, and every outpost hear every other.
func converge(all []*outpost) {
	latest := slices.MaxFunc(all, func(a, b *outpost) int { return int(a.clock.Sub(b.clock)) }).clock
	for _, o := range all {
		o.tick(latest.Sub(o.clock) + time.Second)
	}
	for _, o := range all {
		o.hear(all...)
	}
}

func (o *outpost) balance(id entry.Account) ledger.Balance {
	o.t.Helper()
	b, err := o.Balance(id)
	must(o.t, err)
	return b
}

func (o *outpost) row(stream entry.Outpost, n entry.Number) ledger.Row {
	o.t.Helper()
	found, err := o.Payment(stream, n)
	must(o.t, err)
	return found.Row
}

func (o *outpost) history(period ledger.Period) (rows []ledger.Row) {
	o.t.Helper()
	reader, err := o.History(period)
	must(o.t, err)
	for {
		page, err := reader.Rows(333)
		must(o.t, err)
		if rows = append(rows, page.Rows...); page.Count == 0 {
			return rows
		}
	}
}

func want[T comparable](t testing.TB, what string, got, wanted T) {
	t.Helper()
	if got != wanted {
		t.Fatalf("%s: got %+v, want %+v", what, got, wanted)
	}
}
