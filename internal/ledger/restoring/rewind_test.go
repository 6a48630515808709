package restoring_test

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

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/block"
)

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
func mustMatchFresh(o *Outpost, streams [][]entry.Entry, position entry.Position, chance *rand.Rand) {
	o.T.Helper()
	fresh := NewOutpost(o.T, o.Self)
	Must(o.T, fresh.Hooks().Load(streams, position))
	same := func(what string, read func(*Outpost) (any, error)) {
		o.T.Helper()
		got, gotErr := read(o)
		wanted, wantedErr := read(fresh)
		if !reflect.DeepEqual(got, wanted) || !errors.Is(gotErr, wantedErr) {
			o.T.Fatalf("%s at outpost %d: got %.300v, %v; a fresh ledger has %.300v, %v", what, o.Self, got, gotErr, wanted, wantedErr)
		}
	}
	past := 1 + entry.Position(chance.Uint64N(uint64(position)))
	same("the final position", func(o *Outpost) (any, error) { return o.FinalPosition(), nil })
	same("the streams", func(o *Outpost) (any, error) { return o.Held(), nil })
	same("the deposits", func(o *Outpost) (any, error) { return o.Hooks().Deposited(), nil })
	same("the settlement", func(o *Outpost) (any, error) { return o.Settlement(ledger.Period{Since: ledger.Bound{Position: past}}) })
	for _, at := range []entry.Position{past, position} {
		same("the hash", func(o *Outpost) (any, error) { hash, _, err := o.HashAt(at); return hash, err })
	}
	for home := range entry.Outpost(3) {
		for n := range uint32(AccountsEach + 8) {
			id := Account(home, n+1)
			same("a balance", func(o *Outpost) (any, error) { return o.Balance(id) })
			same("a past balance", func(o *Outpost) (any, error) { return o.BalanceAt(id, ledger.Bound{Position: past}) })
			same("a statement", func(o *Outpost) (any, error) {
				page, err := o.Statement(id, ledger.Period{}, nil, 200)
				return page.Rows, err
			})
		}
	}
}

func TestARewoundLedgerIsOneThatNeverHadTheRest(t *testing.T) {
	longtest.Slow(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			chance := rand.New(rand.NewPCG(seed, 1))
			all := []*Rewindable{NewRewindable(t, Earth), NewRewindable(t, Mars), NewRewindable(t, Ceres)}
			plain := []*Outpost{all[Earth].Outpost, all[Mars].Outpost, all[Ceres].Outpost}
			for range 4 {
				for range 2 {
					Converge(plain)
					for _, o := range all {
						o.Trade(chance, 1+chance.IntN(1<<chance.IntN(14)))
						o.Tick(0)
					}
				}
				keep := Uncut()
				for s, o := range all {
					if o.Hear(plain[chance.IntN(3)]); chance.IntN(3) > 0 {
						count := o.Summary().View.Count(o.Self)
						keep[s] = count - entry.Number(chance.Uint64N(uint64(count)+1))>>chance.IntN(4)
					}
				}
				for _, o := range all {
					streams := o.Held()
					for s := range streams {
						streams[s] = streams[s][:min(max(keep[s], AccountsEach), entry.Number(len(streams[s])))]
					}
					position := commonPrefix(o.Rows(ledger.Period{}), streams)
					o.Rewind(keep)
					mustMatchFresh(o.Outpost, streams, position, chance)
					if chance.IntN(2) == 0 {
						o.LosePower(chance)
						mustMatchFresh(o.Outpost, streams, position, chance)
					}
				}
			}
			Converge(plain)
			for _, o := range all {
				o.UntilSnapshot()
				o.Sim.Run(time.Second)
				for _, dir := range []string{"streams", "history"} {
					names, err := o.FS.List("/ledger/" + dir)
					Must(t, err)
					for _, name := range names {
						if !slices.ContainsFunc(o.LastSnapshot.Files, func(f disk.File) bool { return f.Name == dir+"/"+name }) {
							t.Errorf("%s/%s is left over", dir, name)
						}
					}
				}
				o.LosePower(chance)
				Want(t, "the fork", o.Summary().Fork, "")
				streams := all[Earth].Held()
				mustMatchFresh(o.Outpost, streams, entry.Position(len(slices.Concat(streams...))), chance)
			}
		})
	}
}

func TestTheHistoryMovesBackBeforeAnEntryThatComesLate(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 2))
	e, m, c := NewRewindable(t, Earth), NewOutpost(t, Mars), NewOutpost(t, Ceres)
	for range 5 {
		for _, o := range []*Outpost{e.Outpost, m, c} {
			o.Trade(chance, 100)
			o.Tick(time.Second)
		}
	}
	// Earth believes a watermark which leaves out most of Mars's entries.
	view := m.Summary().View
	start, err := view.Piece(Mars, AccountsEach+1, 150, true)
	Must(t, err)
	e.Step(ledger.Step{Pieces: []block.Piece{start}, Watermarks: []ledger.StreamWatermark{{Stream: Mars, Watermark: entry.Watermark{Count: 150, Time: m.Summary().Watermark.Time}}}})
	e.Hear(c)
	before := e.Rows(ledger.Period{})
	reader, err := e.History(ledger.Period{})
	Must(t, err)

	rest := m.Entries(151)
	rest.Limit = 700
	e.Commit(rest.Command(e.Writes, e.Clock), nil)
	e.Rewind(Uncut())
	streams := e.Held()
	position := commonPrefix(before, streams)
	Want(t, "the history was wrong", int(position) < len(before), true)
	mustMatchFresh(e.Outpost, streams, position, chance)
	_, err = reader.Rows(1)
	Want(t, "an open reader is stopped", err, ledger.ErrClosed)

	e.LosePower(chance)
	Converge([]*Outpost{e.Outpost, m, c})
	Want(t, "the hash", e.Summary().Final.Hash(), c.Summary().Final.Hash())
}

func TestReadersCarryOnWhenPendingEntriesAreDropped(t *testing.T) {
	e, m, c := NewRewindable(t, Earth), NewRewindable(t, Mars), NewOutpost(t, Ceres)
	for range 3 {
		m.Pay(Account(Mars, 1), Account(Earth, 1), 5)
	}
	m.Tick(0)
	e.Step(m.Entries(AccountsEach + 3)) // behind a gap
	e.Cut(Mars, AccountsEach+2)
	Want(t, "pending, once the gap is cut", e.BalanceOf(Account(Earth, 1)).PendingIn, entry.Total{})

	e.Step(m.Entries(AccountsEach + 1))
	reader, err := e.History(ledger.Period{Since: ledger.Bound{Position: 3*AccountsEach + 1}})
	Must(t, err)
	e.Cut(Mars, AccountsEach+1)
	m.Cut(Mars, AccountsEach+1)
	m.Pay(Account(Mars, 1), Account(Earth, 1), 8)
	Converge([]*Outpost{e.Outpost, m.Outpost, c})
	page, err := reader.Rows(10)
	Must(t, err)
	Want(t, "rows", len(page.Rows), 2)
	Want(t, "amounts", [2]entry.Amount{page.Rows[0].Amount, page.Rows[1].Amount}, [2]entry.Amount{5, 8})
}

func TestAnAccountNumberThatAPeerPaidIsNotGivenOutAgain(t *testing.T) {
	e, m := NewOutpost(t, Earth), NewOutpost(t, Mars)
	opened := m.Request(ledger.Request{Kind: entry.Open, To: Account(Mars, 0)}).Account
	m.Tick(time.Second)
	e.Tick(2 * time.Second)
	e.Hear(m)
	Want(t, "the payment", e.Pay(Account(Earth, 1), opened, 1).Outcome, ledger.Accepted)
	e.Tick(0)

	restored := NewRewindable(t, Mars)
	restored.Hear(e)
	restored.Rewind(Uncut())
	Want(t, "the next account", restored.Request(ledger.Request{Kind: entry.Open, To: Account(Mars, 0)}).Account, opened+1)
}

// TestKeysOfDroppedEntriesAreUnused retries a few keys through many rewinds, against a list of who has which number.
func TestKeysOfDroppedEntriesAreUnused(t *testing.T) {
	chance := rand.New(rand.NewPCG(3, 4))
	o, payer := NewRewindable(t, Earth), Account(Earth, 1)
	refused := ledger.Request{From: payer, To: Account(Earth, 2), Amount: 2 * OpeningBalance, Key: "refused"}
	o.Request(refused)
	o.Request(ledger.Request{Kind: entry.Deposit, To: payer, Amount: 10 * OpeningBalance})
	owners, reader := make([]string, AccountsEach+1), o.KeyReader()
	for range 3000 {
		key := fmt.Sprint(chance.IntN(40))
		number := entry.Number(slices.Index(owners, key) + 1)
		found, err := reader.Find(payer, key)
		Want(t, "not found", errors.Is(err, ledger.ErrNotFound), number == 0)
		if Want(t, "the number found", found.Row.Number, number); number > 0 {
			Want(t, "the entry found", found.Row.Memo, key)
		}
		wanted := ledger.Answer{Outcome: ledger.Accepted, Replayed: number > 0, Number: number}
		if number == 0 {
			owners = append(owners, key)
			wanted.Number = entry.Number(len(owners))
		}
		Want(t, "the answer", o.Request(ledger.Request{From: payer, To: payer, Amount: 1, Key: key, Memo: key}), wanted)
		switch n := chance.IntN(200); {
		case n < 20:
			owners = owners[:max(len(owners)-chance.IntN(12), AccountsEach+1)]
			o.Cut(Earth, entry.Number(len(owners)))
		case n < 40:
			o.Tick(0)
		case n == 40:
			o.LosePower(chance)
			reader = o.KeyReader()
		}
	}
	Want(t, "the refusal", o.Request(refused), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
}

func TestTheDroppedRowsOfAnAtomicBatchArePaidAgainTogether(t *testing.T) {
	for _, rowKeys := range []bool{false, true} {
		o, payer := NewRewindable(t, Earth), Account(Earth, 1)
		b := &ledger.Batch{Atomic: true, Key: "batch"}
		for i := range 4 {
			b.Requests = append(b.Requests, ledger.Request{From: payer, To: Account(Mars, 1), Amount: 100})
			if rowKeys {
				b.Requests[i].Key = fmt.Sprint(i)
			}
		}
		expect := func(rows string) {
			t.Helper()
			var got string
			for _, a := range o.Submit(b) {
				switch {
				case a.Outcome != ledger.Accepted:
					got += a.Reason.String() + " "
				case a.Replayed:
					got += fmt.Sprintf("(%d) ", a.Number)
				default:
					got += fmt.Sprintf("%d ", a.Number)
				}
			}
			Want(t, fmt.Sprint("the rows, with row keys ", rowKeys), got, rows+" ")
		}
		expect("5 6 7 8")
		o.Cut(Earth, 6)
		o.Pay(Account(Earth, 2), Account(Earth, 3), 1)
		expect("(5) (6) 8 9")
		expect("(5) (6) (8) (9)")
		o.Cut(Earth, 8)
		expect("(5) (6) (8) 9")
		o.Cut(Earth, 4)
		expect("5 6 7 8")
		Want(t, "available", o.BalanceOf(payer).Available, OpeningBalance-400)

		o.Cut(Earth, 5)
		o.Pay(payer, Account(Earth, 2), OpeningBalance-350)
		expect("(5) batch_refused batch_refused insufficient_funds")
		o.Pay(Account(Earth, 2), payer, 500)
		expect("(5) batch_refused batch_refused insufficient_funds")
	}
}

// Mars is rewound again and again at Earth, beside reads, sealing and snapshots.
func TestRewindsOnRealThreadsDisturbNoReader(t *testing.T) {
	chance := rand.New(rand.NewPCG(5, 6))
	e, m := NewThreaded(t, Earth), NewThreaded(t, Mars)
	var reading sync.WaitGroup
	var stopped atomic.Bool
	defer reading.Wait()
	defer stopped.Store(true)
	reading.Go(func() {
		for !stopped.Load() {
			page, err := e.Statement(Account(Mars, 2), ledger.Period{}, nil, 5000)
			if err != nil || !slices.IsSortedFunc(page.Rows, func(a, b ledger.Row) int { return cmp.Compare(b.Number, a.Number) }) {
				t.Errorf("a statement is out of order, or failed: %v", err)
				return
			}
		}
	})
	for range 6 {
		m.Work(chance, 10_000)
		m.Work(chance, 10_000)
		m.Tick(time.Second)
		step := m.Entries(e.Count(Mars) + 1)
		step.Limit = 1 << 18
		e.Commit(step.Command(e.Writes, e.Clock), nil)
		keep := Uncut()
		keep[Mars] = m.Count(Mars) - entry.Number(chance.IntN(15_000))
		for _, o := range []*Threaded{e, m} {
			Must(t, o.Hooks().Rewind(uint64(len(o.Log)), keep))
		}
		Want(t, "the fork", e.Summary().Fork, "")
		Want(t, "the same stream", slices.Equal(e.Held()[Mars], m.Held()[Mars]), true)
		Want(t, "pending", e.BalanceOf(Account(Mars, 2)).PendingOut, m.BalanceOf(Account(Mars, 2)).PendingOut)
	}
}
