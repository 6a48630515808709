package ledgertest

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/oldtest"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/storage/calendar"
	"meridian.example/meridian/internal/storage/keys"
)

// The outposts.
const (
	Earth entry.Outpost = iota
	Mars
	Ceres
)

// Each outpost's accounts at the genesis.
const (
	AccountsEach   = 4
	OpeningBalance = 1000
)

// GenesisTime is when the network was founded.
var GenesisTime = entry.TimeOf(time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC))

// Account names an account.
func Account(home entry.Outpost, number uint32) entry.Account { return entry.NewAccount(home, number) }

// Outpost is one ledger, and the log that a Raft group would have given it.
type Outpost struct {
	*ledger.Ledger
	T            testing.TB
	Sim          *loop.Sim
	FS           *vfs.MemFS
	Self         entry.Outpost
	Clock        entry.Time
	Writes       ledger.Format // of the commands
	Log          [][]byte
	LastSnapshot *ledger.Snapshot
	process      *loop.Process
	Keys         int
	Founded      ledger.Format
	Memory       *memory.Budget // from the next start
	Watches      *watch.Index   // likewise
	joined       []roster.Member
}

// NewOutposts starts Earth, Mars and Ceres.
func NewOutposts(t testing.TB) []*Outpost {
	return []*Outpost{NewOutpost(t, Earth), NewOutpost(t, Mars), NewOutpost(t, Ceres)}
}

// NewOutpost starts one outpost at its genesis.
func NewOutpost(t testing.TB, home entry.Outpost) *Outpost {
	o := &Outpost{T: t, Sim: loop.NewSim(uint64(home)), FS: vfs.NewCrashableMem(), Self: home, Clock: GenesisTime.Add(time.Second), Writes: ledger.NewestFormat}
	o.Start()
	return o
}

// NewFoundedOutposts is NewOutposts for a network that has had the newest format since its genesis.
func NewFoundedOutposts(t testing.TB) []*Outpost {
	all := NewOutposts(t)
	for _, o := range all {
		o.Founded = ledger.NewestFormat
		o.Crash()
	}
	return all
}

// Start opens the ledger at its last snapshot.
func (o *Outpost) Start() {
	var openings []network.Opening
	for home := range entry.Outpost(3) {
		for n := range uint32(AccountsEach) {
			openings = append(openings, network.Opening{Account: Account(home, n+1), Name: fmt.Sprintf("Café %d", n+1), Balance: OpeningBalance})
		}
	}
	o.process = o.Sim.NewProcess()
	l, err := ledger.Open(ledger.Config{
		FS: o.FS, Dir: "/ledger", Names: []string{"earth", "mars", "ceres"}, Home: o.Self, Genesis: GenesisTime, Openings: network.Listed(openings), Founded: o.Founded, Joined: o.joined, Watches: o.Watches,
		Loops: ledger.NewLoops(o.process), Runtime: o.process, Log: slog.New(slog.DiscardHandler),
		Options: ledger.Options{
			Memory: o.Memory, SnapshotWork: 3000, BacklogSpan: 20, Dated: dating.Options{PerStep: 7, Calendar: calendar.Options{InMemory: 16}},
			FilePages: 4, TokenBytes: 64, Keys: keys.Options{MemtableKeys: 256}, History: history.Options{PointEvery: 64, BalancesEvery: 128, SampleEvery: 32},
		},
		OnReady:    func() {},
		OnError:    func(err error) { o.T.Errorf("background work failed: %v", err) },
		OnSnapshot: func(s ledger.Snapshot, done func(error)) { o.LastSnapshot = asRead(o.T, s); done(nil) },
	}, o.LastSnapshot)
	Must(o.T, err)
	o.Ledger = l
}

// asRead gives a snapshot as it would be read back from the disk.
func asRead(t testing.TB, s ledger.Snapshot) *ledger.Snapshot {
	if s.Rest != nil {
		state, err := wire.Append(s.State, s.Rest)
		if s.State, s.Rest = state, nil; err != nil {
			t.Errorf("a snapshot could not be written: %v", err)
		}
	}
	return &s
}

// Crash cuts the power, and replays the log from the last snapshot.
func (o *Outpost) Crash() {
	digest := o.Digest()
	o.process.Kill()
	o.FS = o.FS.CrashClone(vfs.CrashCloneCfg{})
	o.Start()
	defer func() { Want(o.T, "the digest after a restart", o.Digest(), digest) }()
	from := 0
	if o.LastSnapshot != nil {
		from = int(o.LastSnapshot.Index)
	}
	for i := from; i < len(o.Log); i++ {
		Must(o.T, o.Apply(uint64(i+1), o.Log[i], nil))
	}
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Commit logs a command, in the format that the outpost writes, and applies it.
func (o *Outpost) Commit(command []byte, tag any) {
	o.T.Helper()
	command = oldtest.Command(o.Writes, command)
	o.Log = append(o.Log, command)
	Must(o.T, o.Apply(uint64(len(o.Log)), command, tag))
	o.Sim.Run(time.Millisecond)
}

// Submit commits batches as one command, and gives the answers of all their rows.
func (o *Outpost) Submit(batches ...*ledger.Batch) (answers []ledger.Answer) {
	o.T.Helper()
	var all, proposed ledger.Proposals
	for _, b := range batches {
		p, err := ledger.Prepare(oldtest.Batch(o.Writes, b), o.Self)
		Must(o.T, err)
		o.JudgeNames(p)
		p.Done = func() { Must(o.T, p.Err) }
		if all = append(all, p); p.Size() > 0 {
			proposed = append(proposed, p)
		}
	}
	o.Commit(proposed.Command(o.Writes, o.Clock), proposed)
	for _, p := range all {
		answers = append(answers, p.Receipt.Answers...)
	}
	return answers
}

// Request gives r a new key if it has none, and submits it alone.
func (o *Outpost) Request(r ledger.Request) ledger.Answer {
	o.T.Helper()
	if r.Key == "" {
		r.Key = o.NewKey()
	}
	return o.Submit(&ledger.Batch{Requests: []ledger.Request{r}})[0]
}

// NewKey gives a key that this outpost has not had.
func (o *Outpost) NewKey() string {
	o.Keys++
	return fmt.Sprint("key-", o.Keys)
}

// Pay submits one payment under a new key.
func (o *Outpost) Pay(from, to entry.Account, amount entry.Amount) ledger.Answer {
	o.T.Helper()
	return o.Request(ledger.Request{From: from, To: to, Amount: amount})
}

// Control commits an operator's command.
func (o *Outpost) Control(c ledger.Control) (answer error) {
	command, err := c.Command(o.Writes, o.Clock)
	Must(o.T, err)
	o.Commit(command, func(err error) { answer = err })
	return answer
}

// Step commits s, and then empty steps until all that it brought has had its effect.
func (o *Outpost) Step(s ledger.Step) {
	o.T.Helper()
	s.Limit, s.LastClosing = 700, o.Summary().Closings.ID()
	o.Commit(s.Command(o.Writes, o.Clock), nil)
	for quiet := 0; quiet < 2; quiet++ {
		o.Commit((&ledger.Step{Limit: s.Limit, FileLead: s.FileLead}).Command(o.Writes, o.Clock), nil)
		if undone, result := o.Behind(); undone || result {
			quiet = -1
		}
	}
}

// Tick lets time pass.
func (o *Outpost) Tick(d time.Duration) {
	o.T.Helper()
	o.Clock = o.Clock.Add(d)
	o.Step(ledger.Step{})
}

// Watermark is what the outpost advertises.
func (o *Outpost) Watermark() ledger.Step {
	s := o.Summary()
	m := ledger.StreamWatermark{Stream: o.Self, Watermark: s.Watermark}
	if !s.Remaking {
		m.Clock = s.Reading
	}
	return ledger.Step{Watermarks: []ledger.StreamWatermark{m}}
}

// Entries is the outpost's stream from first, as a link would carry it.
func (o *Outpost) Entries(first entry.Number) (s ledger.Step) {
	view := o.Summary().View
	for first <= view.Count(o.Self) {
		piece, err := view.Piece(o.Self, first, view.Count(o.Self), false)
		Must(o.T, err)
		s.Pieces, first = append(s.Pieces, piece), piece.Last()+1
	}
	return s
}

// Hear takes in all that another outpost has published.
func (o *Outpost) Hear(others ...*Outpost) {
	o.T.Helper()
	for _, from := range others {
		if from != o {
			s := from.Entries(o.Summary().View.Count(from.Self) + 1)
			s.Watermarks = from.Watermark().Watermarks
			o.Step(s)
		}
	}
}

// Converge lets a second pass, and every outpost hear every other.
func Converge(all []*Outpost) {
	latest := slices.MaxFunc(all, func(a, b *Outpost) int { return int(a.Clock.Sub(b.Clock)) }).Clock
	for _, o := range all {
		o.Tick(latest.Sub(o.Clock) + time.Second)
	}
	for _, o := range all {
		o.Hear(all...)
	}
}

// BalanceOf reads an account that must be open.
func (o *Outpost) BalanceOf(id entry.Account) ledger.Balance {
	o.T.Helper()
	b, err := o.Balance(id)
	Must(o.T, err)
	return b
}

// Row reads an entry that must be held.
func (o *Outpost) Row(stream entry.Outpost, n entry.Number) ledger.Row {
	o.T.Helper()
	found, err := o.Payment(stream, n)
	Must(o.T, err)
	return found.Row
}

// Rows reads a period of the final history.
func (o *Outpost) Rows(period ledger.Period) (rows []ledger.Row) {
	o.T.Helper()
	reader, err := o.History(period)
	Must(o.T, err)
	for {
		page, err := reader.Rows(333)
		Must(o.T, err)
		if rows = append(rows, page.Rows...); page.Count == 0 {
			return rows
		}
	}
}

// Want ends the test unless two values are equal.
func Want[T comparable](t testing.TB, what string, got, wanted T) {
	t.Helper()
	if got != wanted {
		t.Fatalf("%s: got %+v, want %+v", what, got, wanted)
	}
}
