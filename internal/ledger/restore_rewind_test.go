package ledger_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/storage/block"
)

// rewindable is an outpost whose log has rewinds between its commands.
type rewindable struct {
	*outpost
	rewinds map[int][][]entry.Number // by the index that they follow
}

func newRewindable(t testing.TB, home entry.Outpost) *rewindable {
	return &rewindable{newOutpost(t, home), map[int][][]entry.Number{}}
}

func uncut() []entry.Number { return slices.Repeat([]entry.Number{closing.Uncut}, 3) }

func (o *rewindable) rewind(keep []entry.Number) {
	o.t.Helper()
	o.rewinds[len(o.log)] = append(o.rewinds[len(o.log)], keep)
	must(o.t, o.Rewind(uint64(len(o.log)), keep))
}

// cut rewinds one stream.
func (o *rewindable) cut(s entry.Outpost, count entry.Number) {
	keep := uncut()
	keep[s] = count
	o.rewind(keep)
}

// losePower keeps some of what was not synced, and replays the log with its rewinds.
func (o *rewindable) losePower(chance *rand.Rand) {
	o.process.Kill()
	o.fs = o.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: chance})
	o.open()
	from := 0
	if o.snapshot != nil {
		from = int(o.snapshot.Index)
	}
	for i := from; i <= len(o.log); i++ {
		if i > from {
			must(o.t, o.Apply(uint64(i), o.log[i-1], nil))
		}
		for _, keep := range o.rewinds[i] {
			must(o.t, o.Rewind(uint64(i), keep))
		}
	}
}

// held gives all that the outpost holds unbroken, as of its last step or rewind.
func (o *outpost) held() (streams [][]entry.Entry) {
	view := o.Summary().View
	streams = make([][]entry.Entry, 3)
	for s := range entry.Outpost(3) {
		must(o.t, view.Scan(s, entry.Range{First: 1, Last: view.Count(s)}, func(entries []entry.Entry) { streams[s] = append(streams[s], entries...) }))
	}
	return streams
}

// commonPrefix is how many rows of a history begin the sorted streams too.
func commonPrefix(history []ledger.Row, streams [][]entry.Entry) (n entry.Position) {
	var sorted []ledger.Row
	for s, entries := range streams {
		for i, e := range entries {
			sorted = append(sorted, ledger.Row{Entry: e, Outpost: entry.Outpost(s), Number: entry.Number(i + 1)})
		}
	}
	slices.SortStableFunc(sorted, func(a, b ledger.Row) int { return cmp.Compare(a.Stamp, b.Stamp) })
	for int(n) < min(len(history), len(sorted)) && history[n].Outpost == sorted[n].Outpost && history[n].Number == sorted[n].Number {
		n++
	}
	return n
}

// mustMatchFresh compares every read with that of a new ledger which was given only the streams.
func (o *outpost) mustMatchFresh(streams [][]entry.Entry, position entry.Position, chance *rand.Rand) {
	o.t.Helper()
	fresh := newOutpost(o.t, o.home)
	must(o.t, fresh.Load(streams, position))
	same := func(what string, read func(*outpost) (any, error)) {
		o.t.Helper()
		got, gotErr := read(o)
		wanted, wantedErr := read(fresh)
		if !reflect.DeepEqual(got, wanted) || !errors.Is(gotErr, wantedErr) {
			o.t.Fatalf("%s at outpost %d: got %.300v, %v; a fresh ledger has %.300v, %v", what, o.home, got, gotErr, wanted, wantedErr)
		}
	}
	past := 1 + entry.Position(chance.Uint64N(uint64(position)))
	same("the final position", func(o *outpost) (any, error) { return o.FinalPosition(), nil })
	same("the streams", func(o *outpost) (any, error) { return o.held(), nil })
	same("the deposits", func(o *outpost) (any, error) { return o.Deposited(), nil })
	same("the settlement", func(o *outpost) (any, error) { return o.Settlement(ledger.Period{Since: ledger.Bound{Position: past}}) })
	for _, at := range []entry.Position{past, position} {
		same("the hash", func(o *outpost) (any, error) { hash, _, err := o.HashAt(at); return hash, err })
	}
	for home := range entry.Outpost(3) {
		for n := range uint32(accountsEach + 8) {
			id := account(home, n+1)
			same("a balance", func(o *outpost) (any, error) { return o.Balance(id) })
			same("a past balance", func(o *outpost) (any, error) { return o.BalanceAt(id, ledger.Bound{Position: past}) })
			same("a statement", func(o *outpost) (any, error) {
				page, err := o.Statement(id, ledger.Period{}, nil, 200)
				return page.Rows, err
			})
		}
	}
}

// trade makes entries of every kind. Each account's deposit covers what it then
// pays, so any prefixes of the streams make a sound history.
func (o *outpost) trade(chance *rand.Rand, rows int) {
	own := func() entry.Account { return account(o.home, 1+chance.Uint32N(accountsEach)) }
	b := &ledger.Batch{}
	add := func(r ledger.Request) { r.Key = o.newKey(); b.Requests = append(b.Requests, r) }
	for n := range uint32(accountsEach) {
		add(ledger.Request{Kind: entry.Deposit, To: account(o.home, n+1), Amount: entry.Amount(10 * rows)})
	}
	add(ledger.Request{Kind: entry.Open, To: account(o.home, 0), Amount: 7, Memo: o.newKey()})
	for range rows {
		switch n := chance.IntN(100); {
		case n < 1:
			add(ledger.Request{Kind: entry.Freeze, From: own()})
		case n < 4:
			add(ledger.Request{Kind: entry.Unfreeze, From: own()})
		case n < 6:
			add(ledger.Request{Kind: entry.Withdrawal, From: own(), Amount: 3})
		default:
			to := account(entry.Outpost(chance.IntN(3)), 1+chance.Uint32N(accountsEach+2))
			add(ledger.Request{From: own(), To: to, Amount: 1 + entry.Amount(chance.IntN(9))})
		}
	}
	o.submit(b)
}

func TestARewoundLedgerIsOneThatNeverHadTheRest(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			chance := rand.New(rand.NewPCG(seed, 1))
			all := []*rewindable{newRewindable(t, earth), newRewindable(t, mars), newRewindable(t, ceres)}
			plain := []*outpost{all[earth].outpost, all[mars].outpost, all[ceres].outpost}
			for range 4 {
				for range 2 {
					converge(plain)
					for _, o := range all {
						o.trade(chance, 1+chance.IntN(1<<chance.IntN(14)))
						o.tick(0)
					}
				}
				keep := uncut()
				for s, o := range all {
					if o.hear(plain[chance.IntN(3)]); chance.IntN(3) > 0 {
						count := o.Summary().View.Count(o.home)
						keep[s] = count - entry.Number(chance.Uint64N(uint64(count)+1))>>chance.IntN(4)
					}
				}
				for _, o := range all {
					streams := o.held()
					for s := range streams {
						streams[s] = streams[s][:min(max(keep[s], accountsEach), entry.Number(len(streams[s])))]
					}
					position := commonPrefix(o.history(ledger.Period{}), streams)
					o.rewind(keep)
					o.mustMatchFresh(streams, position, chance)
					if chance.IntN(2) == 0 {
						o.losePower(chance)
						o.mustMatchFresh(streams, position, chance)
					}
				}
			}
			converge(plain)
			for _, o := range all {
				o.untilSnapshot()
				o.sim.Run(time.Second)
				for _, dir := range []string{"streams", "history"} {
					names, err := o.fs.List("/ledger/" + dir)
					must(t, err)
					for _, name := range names {
						if !slices.ContainsFunc(o.snapshot.Files, func(f disk.File) bool { return f.Name == dir+"/"+name }) {
							t.Errorf("%s/%s is left over", dir, name)
						}
					}
				}
				o.losePower(chance)
				want(t, "the fork", o.Summary().Fork, "")
				streams := all[earth].held()
				o.mustMatchFresh(streams, entry.Position(len(slices.Concat(streams...))), chance)
			}
		})
	}
}

func TestTheHistoryMovesBackBeforeAnEntryThatComesLate(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 2))
	e, m, c := newRewindable(t, earth), newOutpost(t, mars), newOutpost(t, ceres)
	for range 5 {
		for _, o := range []*outpost{e.outpost, m, c} {
			o.trade(chance, 100)
			o.tick(time.Second)
		}
	}
	// Earth believes a watermark which leaves out most of Mars's entries.
	view := m.Summary().View
	start, err := view.Piece(mars, accountsEach+1, 150, true)
	must(t, err)
	e.step(ledger.Step{Pieces: []block.Piece{start}, Watermarks: []ledger.StreamWatermark{{Stream: mars, Watermark: entry.Watermark{Count: 150, Time: m.Summary().Watermark.Time}}}})
	e.hear(c)
	before := e.history(ledger.Period{})
	reader, err := e.History(ledger.Period{})
	must(t, err)

	rest := m.entries(151)
	rest.Limit = 700
	e.commit(rest.Command(e.format, e.clock), nil)
	e.rewind(uncut())
	streams := e.held()
	position := commonPrefix(before, streams)
	want(t, "the history was wrong", int(position) < len(before), true)
	e.mustMatchFresh(streams, position, chance)
	_, err = reader.Rows(1)
	want(t, "an open reader is stopped", err, ledger.ErrClosed)

	e.losePower(chance)
	converge([]*outpost{e.outpost, m, c})
	want(t, "the hash", e.Summary().Final.Hash(), c.Summary().Final.Hash())
}

func TestReadersCarryOnWhenPendingEntriesAreDropped(t *testing.T) {
	e, m, c := newRewindable(t, earth), newRewindable(t, mars), newOutpost(t, ceres)
	for range 3 {
		m.pay(account(mars, 1), account(earth, 1), 5)
	}
	m.tick(0)
	e.step(m.entries(accountsEach + 3)) // behind a gap
	e.cut(mars, accountsEach+2)
	want(t, "pending, once the gap is cut", e.balance(account(earth, 1)).PendingIn, entry.Total{})

	e.step(m.entries(accountsEach + 1))
	reader, err := e.History(ledger.Period{Since: ledger.Bound{Position: 3*accountsEach + 1}})
	must(t, err)
	e.cut(mars, accountsEach+1)
	m.cut(mars, accountsEach+1)
	m.pay(account(mars, 1), account(earth, 1), 8)
	converge([]*outpost{e.outpost, m.outpost, c})
	page, err := reader.Rows(10)
	must(t, err)
	want(t, "rows", len(page.Rows), 2)
	want(t, "amounts", [2]entry.Amount{page.Rows[0].Amount, page.Rows[1].Amount}, [2]entry.Amount{5, 8})
}

func TestAnAccountNumberThatAPeerPaidIsNotGivenOutAgain(t *testing.T) {
	e, m := newOutpost(t, earth), newOutpost(t, mars)
	opened := m.request(ledger.Request{Kind: entry.Open, To: account(mars, 0)}).Account
	m.tick(time.Second)
	e.tick(2 * time.Second)
	e.hear(m)
	want(t, "the payment", e.pay(account(earth, 1), opened, 1).Outcome, ledger.Accepted)
	e.tick(0)

	restored := newRewindable(t, mars)
	restored.hear(e)
	restored.rewind(uncut())
	want(t, "the next account", restored.request(ledger.Request{Kind: entry.Open, To: account(mars, 0)}).Account, opened+1)
}

// TestKeysOfDroppedEntriesAreUnused retries a few keys through many rewinds, against a list of who has which number.
func TestKeysOfDroppedEntriesAreUnused(t *testing.T) {
	chance := rand.New(rand.NewPCG(3, 4))
	o, payer := newRewindable(t, earth), account(earth, 1)
	refused := ledger.Request{From: payer, To: account(earth, 2), Amount: 2 * opening, Key: "refused"}
	o.request(refused)
	o.request(ledger.Request{Kind: entry.Deposit, To: payer, Amount: 10 * opening})
	owners, reader := make([]string, accountsEach+1), o.KeyReader()
	for range 3000 {
		key := fmt.Sprint(chance.IntN(40))
		number := entry.Number(slices.Index(owners, key) + 1)
		found, err := reader.Find(payer, key)
		want(t, "not found", errors.Is(err, ledger.ErrNotFound), number == 0)
		if want(t, "the number found", found.Row.Number, number); number > 0 {
			want(t, "the entry found", found.Row.Memo, key)
		}
		wanted := ledger.Answer{Outcome: ledger.Accepted, Replayed: number > 0, Number: number}
		if number == 0 {
			owners = append(owners, key)
			wanted.Number = entry.Number(len(owners))
		}
		want(t, "the answer", o.request(ledger.Request{From: payer, To: payer, Amount: 1, Key: key, Memo: key}), wanted)
		switch n := chance.IntN(200); {
		case n < 20:
			owners = owners[:max(len(owners)-chance.IntN(12), accountsEach+1)]
			o.cut(earth, entry.Number(len(owners)))
		case n < 40:
			o.tick(0)
		case n == 40:
			o.losePower(chance)
			reader = o.KeyReader()
		}
	}
	want(t, "the refusal", o.request(refused), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
}

func TestTheDroppedRowsOfAnAtomicBatchArePaidAgainTogether(t *testing.T) {
	for _, rowKeys := range []bool{false, true} {
		o, payer := newRewindable(t, earth), account(earth, 1)
		b := &ledger.Batch{Atomic: true, Key: "batch"}
		for i := range 4 {
			b.Requests = append(b.Requests, ledger.Request{From: payer, To: account(mars, 1), Amount: 100})
			if rowKeys {
				b.Requests[i].Key = fmt.Sprint(i)
			}
		}
		expect := func(rows string) {
			t.Helper()
			var got string
			for _, a := range o.submit(b) {
				switch {
				case a.Outcome != ledger.Accepted:
					got += a.Reason.String() + " "
				case a.Replayed:
					got += fmt.Sprintf("(%d) ", a.Number)
				default:
					got += fmt.Sprintf("%d ", a.Number)
				}
			}
			want(t, fmt.Sprint("the rows, with row keys ", rowKeys), got, rows+" ")
		}
		expect("5 6 7 8")
		o.cut(earth, 6)
		o.pay(account(earth, 2), account(earth, 3), 1)
		expect("(5) (6) 8 9")
		expect("(5) (6) (8) (9)")
		o.cut(earth, 8)
		expect("(5) (6) (8) 9")
		o.cut(earth, 4)
		expect("5 6 7 8")
		want(t, "available", o.balance(payer).Available, opening-400)

		o.cut(earth, 5)
		o.pay(payer, account(earth, 2), opening-350)
		expect("(5) batch_refused batch_refused insufficient_funds")
		o.pay(account(earth, 2), payer, 500)
		expect("(5) batch_refused batch_refused insufficient_funds")
	}
}

// Mars is rewound again and again at Earth, beside reads, sealing and snapshots.
func TestRewindsOnRealThreadsDisturbNoReader(t *testing.T) {
	chance := rand.New(rand.NewPCG(5, 6))
	e, m := newThreaded(t, earth), newThreaded(t, mars)
	var reading sync.WaitGroup
	var stopped atomic.Bool
	defer reading.Wait()
	defer stopped.Store(true)
	reading.Go(func() {
		for !stopped.Load() {
			page, err := e.Statement(account(mars, 2), ledger.Period{}, nil, 5000)
			if err != nil || !slices.IsSortedFunc(page.Rows, func(a, b ledger.Row) int { return cmp.Compare(b.Number, a.Number) }) {
				t.Errorf("a statement is out of order, or failed: %v", err)
				return
			}
		}
	})
	for range 6 {
		m.work(chance, 10_000)
		m.work(chance, 10_000)
		m.tick(time.Second)
		step := m.entries(e.Count(mars) + 1)
		step.Limit = 1 << 18
		e.commit(step.Command(e.format, e.clock), nil)
		keep := uncut()
		keep[mars] = m.Count(mars) - entry.Number(chance.IntN(15_000))
		for _, o := range []*threaded{e, m} {
			must(t, o.Rewind(uint64(len(o.log)), keep))
		}
		want(t, "the fork", e.Summary().Fork, "")
		want(t, "the same stream", slices.Equal(e.held()[mars], m.held()[mars]), true)
		want(t, "pending", e.balance(account(mars, 2)).PendingOut, m.balance(account(mars, 2)).PendingOut)
	}
}
