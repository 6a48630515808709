package ledger_test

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
)

// busyNetwork runs random payments, deliveries and power losses, and calls
// each after every round. It returns once all is final.
func busyNetwork(t *testing.T, rng *rand.Rand, each func(all []*outpost)) []*outpost {
	all := newOutposts(t)
	anyAccount := func(home entry.Outpost) entry.Account { return account(home, 1+rng.Uint32N(accountsEach)) }
	for range 120 {
		o := all[rng.IntN(3)]
		batch := &ledger.Batch{}
		for range 1 + rng.IntN(1<<rng.IntN(11)) {
			batch.Requests = append(batch.Requests, ledger.Request{
				From: anyAccount(o.home), To: anyAccount(entry.Outpost(rng.IntN(3))), Amount: 1 + entry.Amount(rng.IntN(4)), Key: o.newKey(),
			})
		}
		o.submit(batch)
		o.tick(time.Duration(rng.IntN(3)) * time.Millisecond) // close enough for stamps to tie
		switch from := all[rng.IntN(3)]; {
		case rng.IntN(10) == 0:
			before := o.Summary().Final
			o.crash()
			want(t, "hash after a crash", o.Summary().Final.Hash(), before.Hash())
			for _, answer := range o.submit(batch) {
				want(t, "key kept", answer.Replayed, true)
			}
		case from != o && rng.IntN(3) == 0:
			o.step(from.entries(from.Summary().Watermark.Count - entry.Number(rng.IntN(3)))) // ahead of a gap
		default:
			o.hear(from)
		}
		each(all)
	}
	converge(all)
	each(all)
	return all
}

func TestReadsAgreeWithAPlainReplay(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			all := busyNetwork(t, rng, func([]*outpost) {})
			o := all[rng.IntN(3)]
			rows := o.history(ledger.Period{})
			inOrder := func(a, b ledger.Row) int {
				return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Outpost, b.Outpost))
			}
			want(t, "sorted", slices.IsSortedFunc(rows, inOrder), true)
			held := 0
			for _, other := range all {
				want(t, "same history", slices.Equal(other.history(ledger.Period{}), rows), true)
				held += int(other.Summary().Watermark.Count)
			}
			want(t, "length", len(rows), held)
			for range 15 {
				first := 1 + rng.IntN(len(rows))
				checkPeriod(t, o, rows, first, first+rng.IntN(len(rows)+1-first), rows[rng.IntN(len(rows))].To)
			}
			_, _, err := o.HashAt(entry.Position(len(rows) + 1))
			want(t, "past the end", errors.Is(err, ledger.ErrNotFinal), true)
		})
	}
}

func checkPeriod(t *testing.T, o *outpost, rows []ledger.Row, first, last int, id entry.Account) {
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
	must(t, err)
	want(t, "hash", hash, sha256.Sum256(packed))
	past, err := o.BalanceAt(id, ledger.Bound{Position: entry.Position(last)})
	must(t, err)
	want(t, "past balance", past.Final, balance)
	want(t, "position", o.row(rows[last-1].Outpost, rows[last-1].Number), rows[last-1])

	since, until := rows[first-1].Stamp, rows[last-1].Stamp
	byStamp := slices.DeleteFunc(slices.Clone(rows), func(r ledger.Row) bool { return r.Stamp < since || r.Stamp >= until })
	for period, inside := range map[ledger.Period][]ledger.Row{
		{Since: ledger.Bound{Position: entry.Position(first)}, Until: ledger.Bound{Position: entry.Position(last)}}: rows[first-1 : last],
		{Since: ledger.Bound{Stamp: since}, Until: ledger.Bound{Stamp: until}}:                                      byStamp,
	} {
		want(t, "history of a period", slices.Equal(o.history(period), inside), true)
		var gross entry.Total
		var mine []ledger.Row
		for _, row := range slices.Backward(inside) {
			if row.Kind == entry.Payment && row.Outpost == mars && row.To.Home() == earth {
				gross.Add(row.Amount)
			}
			if row.Position = 0; row.From == id || row.To == id {
				mine = append(mine, row)
			}
		}
		settlement, err := o.Settlement(period)
		must(t, err)
		want(t, "gross", settlement.Gross[mars][earth], gross)
		want(t, "complete", settlement.Complete, true)
		var statement []ledger.Row
		for page := (ledger.Page{Next: []byte{}}); page.Next != nil; statement = append(statement, page.Rows...) {
			page, err = o.Statement(id, period, page.Next, 97)
			must(t, err)
		}
		want(t, "statement", slices.Equal(statement, mine), true)
	}
}

func TestFeedSkipsAndRepeatsNothing(t *testing.T) {
	shop := account(mars, 1)
	var cursor []byte
	var final []ledger.Row
	pending := map[[2]uint64]bool{}
	all := busyNetwork(t, rand.New(rand.NewPCG(7, 0)), func(all []*outpost) {
		o := all[mars]
		if cursor == nil {
			var err error
			cursor, err = o.FeedCursor(ledger.Bound{Position: 1})
			must(t, err)
		}
		for more := true; more; {
			page, err := o.Feed(shop, cursor, 50)
			must(t, err)
			for _, row := range page.Rows {
				if id := [2]uint64{uint64(row.Outpost), uint64(row.Number)}; row.State != ledger.StateFinal {
					want(t, "pending twice", pending[id], false)
					pending[id] = true
				} else {
					final = append(final, row)
				}
			}
			cursor, more = page.Next, len(page.Rows) > 0
		}
		b := o.balance(shop)
		var sum entry.Amount
		for _, row := range final {
			if row.To == shop {
				sum += row.Amount
			}
			if row.From == shop {
				sum -= row.Amount
			}
		}
		want(t, "final balance", b.Final, sum)
	})
	var mine []ledger.Row
	for _, row := range all[mars].history(ledger.Period{}) {
		if row.Position = 0; row.From == shop || row.To == shop {
			mine = append(mine, row)
		}
	}
	want(t, "final events", slices.Equal(final, mine), true)
	want(t, "most were seen pending first", len(pending) > len(mine)/2, true)
	b := all[mars].balance(shop)
	want(t, "nothing left pending", [2]entry.Total{b.PendingIn, b.PendingOut}, [2]entry.Total{})
	want(t, "available", b.Available, b.Final)
}

func TestStatementStaysInOrderWhenAGapFillsBetweenPages(t *testing.T) {
	all := newOutposts(t)
	e, m, shop := all[earth], all[mars], account(earth, 1)
	e.pay(account(earth, 2), shop, 1)
	m.tick(time.Second)
	m.pay(account(mars, 1), shop, 1)
	overtaker := m.pay(account(mars, 1), account(mars, 2), 1).Number
	m.tick(time.Second)
	e.step(m.entries(overtaker))
	first, err := e.Statement(shop, ledger.Period{}, nil, 1)
	must(t, err)

	e.hear(m)
	second, err := e.Statement(shop, ledger.Period{}, first.Next, 10)
	must(t, err)
	want(t, "the entry after the first page", second.Rows[0].Kind, entry.Open)
	again, err := e.Statement(shop, ledger.Period{}, nil, 10)
	must(t, err)
	want(t, "entries in a new statement", len(again.Rows), 3)
}

// A statement until some time and a feed since then must tile, though entries
// from before that time are still on their way when the feed starts.
func TestFeedSinceATimeLeavesOutEarlierEntriesThatArriveLate(t *testing.T) {
	all := newOutposts(t)
	e, m, shop := all[earth], all[mars], account(earth, 1)
	m.pay(account(mars, 1), shop, 1)
	m.tick(time.Second)
	since := ledger.Bound{Stamp: entry.Stamp(m.clock)}
	m.pay(account(mars, 1), shop, 2)
	m.tick(time.Second)
	cursor, err := e.FeedCursor(since)
	must(t, err)

	var events []string
	for _, happen := range []func(){func() {}, func() { e.hear(m) }, func() { converge(all) }} {
		happen()
		for more := true; more; {
			page, err := e.Feed(shop, cursor, 1)
			must(t, err)
			for _, row := range page.Rows {
				events = append(events, fmt.Sprint(row.Amount, " ", row.State))
			}
			cursor, more = page.Next, len(page.Rows) > 0
		}
	}
	want(t, "events", fmt.Sprint(events), "[2 incoming 2 final]")
}
