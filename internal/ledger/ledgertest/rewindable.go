package ledgertest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

// Rewindable is an outpost whose log has rewinds between its commands.
type Rewindable struct {
	*Outpost
	rewinds map[int][][]entry.Number // by the index that they follow
}

// NewRewindable starts such an outpost at its genesis.
func NewRewindable(t testing.TB, home entry.Outpost) *Rewindable {
	return &Rewindable{NewOutpost(t, home), map[int][][]entry.Number{}}
}

// Uncut keeps every stream whole.
func Uncut() []entry.Number { return slices.Repeat([]entry.Number{closing.Uncut}, 3) }

// Rewind keeps so many entries of each stream.
func (o *Rewindable) Rewind(keep []entry.Number) {
	o.T.Helper()
	o.rewinds[len(o.Log)] = append(o.rewinds[len(o.Log)], keep)
	Must(o.T, o.Hooks().Rewind(uint64(len(o.Log)), keep))
}

// Cut rewinds one stream.
func (o *Rewindable) Cut(s entry.Outpost, count entry.Number) {
	keep := Uncut()
	keep[s] = count
	o.Rewind(keep)
}

// LosePower keeps some of what was not synced, and replays the log with its rewinds.
func (o *Rewindable) LosePower(chance *rand.Rand) {
	o.process.Kill()
	o.FS = o.FS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: chance})
	o.Start()
	from := 0
	if o.LastSnapshot != nil {
		from = int(o.LastSnapshot.Index)
	}
	for i := from; i <= len(o.Log); i++ {
		if i > from {
			Must(o.T, o.Apply(uint64(i), o.Log[i-1], nil))
		}
		for _, keep := range o.rewinds[i] {
			Must(o.T, o.Hooks().Rewind(uint64(i), keep))
		}
	}
}

// Held gives all that the outpost holds unbroken, as of its last step or rewind.
func (o *Outpost) Held() (streams [][]entry.Entry) {
	view := o.Summary().View
	streams = make([][]entry.Entry, 3)
	for s := range entry.Outpost(3) {
		Must(o.T, view.Scan(s, entry.Range{First: 1, Last: view.Count(s)}, func(entries []entry.Entry) { streams[s] = append(streams[s], entries...) }))
	}
	return streams
}

// Trade makes entries of every kind. Each account's deposit covers what it then
// pays, so any prefixes of the streams make a sound history.
func (o *Outpost) Trade(chance *rand.Rand, rows int) {
	own := func() entry.Account { return Account(o.Self, 1+chance.Uint32N(AccountsEach)) }
	b := &ledger.Batch{}
	add := func(r ledger.Request) { r.Key = o.NewKey(); b.Requests = append(b.Requests, r) }
	for n := range uint32(AccountsEach) {
		add(ledger.Request{Kind: entry.Deposit, To: Account(o.Self, n+1), Amount: entry.Amount(10 * rows)})
	}
	add(ledger.Request{Kind: entry.Open, To: Account(o.Self, 0), Amount: 7, Memo: o.NewKey()})
	for range rows {
		switch n := chance.IntN(100); {
		case n < 1:
			add(ledger.Request{Kind: entry.Freeze, From: own()})
		case n < 4:
			add(ledger.Request{Kind: entry.Unfreeze, From: own()})
		case n < 6:
			add(ledger.Request{Kind: entry.Withdrawal, From: own(), Amount: 3})
		default:
			to := Account(entry.Outpost(chance.IntN(3)), 1+chance.Uint32N(AccountsEach+2))
			add(ledger.Request{From: own(), To: to, Amount: 1 + entry.Amount(chance.IntN(9))})
		}
	}
	o.Submit(b)
}
