package query_test

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// busyNetwork runs random payments, deliveries and power losses, and calls
// each after every round. It returns once all is final.
func busyNetwork(t *testing.T, rng *rand.Rand, each func(all []*Outpost)) []*Outpost {
	all := NewOutposts(t)
	anyAccount := func(home entry.Outpost) entry.Account { return Account(home, 1+rng.Uint32N(AccountsEach)) }
	for range 120 {
		o := all[rng.IntN(3)]
		batch := &ledger.Batch{}
		for range 1 + rng.IntN(1<<rng.IntN(11)) {
			batch.Requests = append(batch.Requests, ledger.Request{
				From: anyAccount(o.Self), To: anyAccount(entry.Outpost(rng.IntN(3))), Amount: 1 + entry.Amount(rng.IntN(4)), Key: o.NewKey(),
			})
		}
		o.Submit(batch)
		o.Tick(time.Duration(rng.IntN(3)) * time.Millisecond) // close enough for stamps to tie
		switch from := all[rng.IntN(3)]; {
		case rng.IntN(10) == 0:
			before := o.Summary().Final
			o.Crash()
			Want(t, "hash after a crash", o.Summary().Final.Hash(), before.Hash())
			for _, answer := range o.Submit(batch) {
				Want(t, "key kept", answer.Replayed, true)
			}
		case from != o && rng.IntN(3) == 0:
			o.Step(from.Entries(from.Summary().Watermark.Count - entry.Number(rng.IntN(3)))) // ahead of a gap
		default:
			o.Hear(from)
		}
		each(all)
	}
	Converge(all)
	each(all)
	return all
}

func TestReadsAgreeWithAPlainReplay(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			all := busyNetwork(t, rng, func([]*Outpost) {})
			o := all[rng.IntN(3)]
			rows := o.Rows(ledger.Period{})
			inOrder := func(a, b ledger.Row) int {
				return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Outpost, b.Outpost))
			}
			Want(t, "sorted", slices.IsSortedFunc(rows, inOrder), true)
			held := 0
			for _, other := range all {
				Want(t, "same history", slices.Equal(other.Rows(ledger.Period{}), rows), true)
				held += int(other.Summary().Watermark.Count)
			}
			Want(t, "length", len(rows), held)
			for range 15 {
				first := 1 + rng.IntN(len(rows))
				checkPeriod(t, o, rows, first, first+rng.IntN(len(rows)+1-first), rows[rng.IntN(len(rows))].To)
			}
			_, _, err := o.HashAt(entry.Position(len(rows) + 1))
			Want(t, "past the end", errors.Is(err, ledger.ErrNotFinal), true)
		})
	}
}

func checkPeriod(t *testing.T, o *Outpost, rows []ledger.Row, first, last int, id entry.Account) {
	var packed []byte
	var balance entry.Amount
	for _, row := range rows[:last] {
		packed = row.AppendCanonical(packed, row.Outpost)
		if row.From == id {
			balance -= row.Amount
		}
		if row.To == id {
			balance += row.Amount
		}
	}
	hash, _, err := o.HashAt(entry.Position(last))
	Must(t, err)
	Want(t, "hash", hash, sha256.Sum256(packed))
	past, err := o.BalanceAt(id, ledger.Bound{Position: entry.Position(last)})
	Must(t, err)
	Want(t, "past balance", past.Final, balance)
	Want(t, "position", o.Row(rows[last-1].Outpost, rows[last-1].Number), rows[last-1])

	since, until := rows[first-1].Stamp, rows[last-1].Stamp
	byStamp := slices.DeleteFunc(slices.Clone(rows), func(r ledger.Row) bool { return r.Stamp < since || r.Stamp >= until })
	for period, inside := range map[ledger.Period][]ledger.Row{
		{Since: ledger.Bound{Position: entry.Position(first)}, Until: ledger.Bound{Position: entry.Position(last)}}: rows[first-1 : last],
		{Since: ledger.Bound{Stamp: since}, Until: ledger.Bound{Stamp: until}}:                                      byStamp,
	} {
		Want(t, "history of a period", slices.Equal(o.Rows(period), inside), true)
		var gross entry.Total
		var mine []ledger.Row
		for _, row := range slices.Backward(inside) {
			if row.Kind == entry.Payment && row.Outpost == Mars && row.To.Home() == Earth {
				gross.Add(row.Amount)
			}
			if row.Position = 0; row.From == id || row.To == id {
				mine = append(mine, row)
			}
		}
		settlement, err := o.Settlement(period)
		Must(t, err)
		Want(t, "gross", settlement.Gross[Mars][Earth], gross)
		Want(t, "complete", settlement.Complete, true)
		var statement []ledger.Row
		for page := (ledger.Page{Next: []byte{}}); page.Next != nil; statement = append(statement, page.Rows...) {
			page, err = o.Statement(id, period, page.Next, 97)
			Must(t, err)
		}
		Want(t, "statement", slices.Equal(statement, mine), true)
	}
}

func TestFeedSkipsAndRepeatsNothing(t *testing.T) {
	shop := Account(Mars, 1)
	var cursor []byte
	var final []ledger.Row
	pending := map[[2]uint64]bool{}
	all := busyNetwork(t, rand.New(rand.NewPCG(7, 0)), func(all []*Outpost) {
		o := all[Mars]
		if cursor == nil {
			var err error
			cursor, err = o.FeedCursor(ledger.Bound{Position: 1})
			Must(t, err)
		}
		for more := true; more; {
			page, err := o.Feed(shop, cursor, 50)
			Must(t, err)
			for _, row := range page.Rows {
				if id := [2]uint64{uint64(row.Outpost), uint64(row.Number)}; row.State != ledger.StateFinal {
					Want(t, "pending twice", pending[id], false)
					pending[id] = true
				} else {
					final = append(final, row)
				}
			}
			cursor, more = page.Next, len(page.Rows) > 0
		}
		b := o.BalanceOf(shop)
		var sum entry.Amount
		for _, row := range final {
			if row.To == shop {
				sum += row.Amount
			}
			if row.From == shop {
				sum -= row.Amount
			}
		}
		Want(t, "final balance", b.Final, sum)
	})
	var mine []ledger.Row
	for _, row := range all[Mars].Rows(ledger.Period{}) {
		if row.Position = 0; row.From == shop || row.To == shop {
			mine = append(mine, row)
		}
	}
	Want(t, "final events", slices.Equal(final, mine), true)
	Want(t, "most were seen pending first", len(pending) > len(mine)/2, true)
	b := all[Mars].BalanceOf(shop)
	Want(t, "nothing left pending", [2]entry.Total{b.PendingIn, b.PendingOut}, [2]entry.Total{})
	Want(t, "available", b.Available, b.Final)
}

func TestStatementStaysInOrderWhenAGapFillsBetweenPages(t *testing.T) {
	all := NewOutposts(t)
	e, m, shop := all[Earth], all[Mars], Account(Earth, 1)
	e.Pay(Account(Earth, 2), shop, 1)
	m.Tick(time.Second)
	m.Pay(Account(Mars, 1), shop, 1)
	overtaker := m.Pay(Account(Mars, 1), Account(Mars, 2), 1).Number
	m.Tick(time.Second)
	e.Step(m.Entries(overtaker))
	first, err := e.Statement(shop, ledger.Period{}, nil, 1)
	Must(t, err)

	e.Hear(m)
	second, err := e.Statement(shop, ledger.Period{}, first.Next, 10)
	Must(t, err)
	Want(t, "the entry after the first page", second.Rows[0].Kind, entry.Open)
	again, err := e.Statement(shop, ledger.Period{}, nil, 10)
	Must(t, err)
	Want(t, "entries in a new statement", len(again.Rows), 3)
}

// A statement until some time and a feed since then must tile, though entries
// from before that time are still on their way when the feed starts.
func TestFeedSinceATimeLeavesOutEarlierEntriesThatArriveLate(t *testing.T) {
	all := NewOutposts(t)
	e, m, shop := all[Earth], all[Mars], Account(Earth, 1)
	m.Pay(Account(Mars, 1), shop, 1)
	m.Tick(time.Second)
	since := ledger.Bound{Stamp: entry.Stamp(m.Clock)}
	m.Pay(Account(Mars, 1), shop, 2)
	m.Tick(time.Second)
	cursor, err := e.FeedCursor(since)
	Must(t, err)

	var events []string
	for _, happen := range []func(){func() {}, func() { e.Hear(m) }, func() { Converge(all) }} {
		happen()
		for more := true; more; {
			page, err := e.Feed(shop, cursor, 1)
			Must(t, err)
			for _, row := range page.Rows {
				events = append(events, fmt.Sprint(row.Amount, " ", row.State))
			}
			cursor, more = page.Next, len(page.Rows) > 0
		}
	}
	Want(t, "events", fmt.Sprint(events), "[2 incoming 2 final]")
}
