package advising

import (
	"iter"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/radix"
	"meridian.example/meridian/internal/base/table"
)

// totals is the credits of one outpost's accounts, as far as a draft has summed. If the draft has a base, they have rows
// only for the accounts that were paid since it began. Any other account's total is its final credits.
type totals struct {
	home entry.Outpost
	// rows take 16 bytes, and are ranked with the last paid first. high has the few high words that aren't zero.
	rows *table.Paged[storedRow]
	high *table.Paged[uint64]
	len  int
}

func newTotals(home entry.Outpost) *totals {
	return &totals{home: home, rows: new(table.Paged[storedRow]), high: new(table.Paged[uint64])}
}

type storedRow struct {
	low  uint64
	paid entry.Stamp
}

type row struct {
	total entry.Total
	// paid is at or after the stamp of the last credit in the total. It may be 0 if that credit is from before the draft's Since.
	paid entry.Stamp
}

func (t *totals) unpack(n uint32, r storedRow) row {
	high, _ := t.high.Get(n)
	return row{entry.Total{Hi: high, Lo: r.low}, r.paid}
}

func (t *totals) get(id entry.Account) (row, bool) {
	r, found := t.rows.Get(id.Number())
	return t.unpack(id.Number(), r), found
}

func (t *totals) set(id entry.Account, r row) {
	if _, found := t.rows.Get(id.Number()); !found {
		t.len++
	}
	if t.rows.Set(id.Number(), storedRow{r.total.Lo, r.paid}, -int64(r.paid), table.Now); r.total.Hi != 0 {
		t.high.Set(id.Number(), r.total.Hi, 0, table.Now)
	} else {
		t.high.Delete(id.Number(), table.Now)
	}
}

// paidFrom goes, in order, through the rows that were paid at or after a stamp. The caller may set those that it has been given.
func (t *totals) paidFrom(stamp entry.Stamp) iter.Seq2[entry.Account, row] {
	return func(yield func(entry.Account, row) bool) {
		for n, r := range t.rows.UpTo(-int64(stamp)) {
			if r.paid >= stamp && !yield(entry.NewAccount(t.home, n), t.unpack(n, r)) {
				return
			}
		}
	}
}

func (t *totals) all() iter.Seq2[entry.Account, row] { return t.paidFrom(-math.MaxInt64) }

// atOnce is how many accounts are worked on together. They take 5 MiB.
const atOnce = 1 << 16

// payments changes totals in order of account, so that each page is fetched once for many rows. It must be flushed.
type payments struct {
	to *totals
	// final, unless it is nil, has the credits that a new row starts from.
	final   Accounts
	waiting []payment
}

type payment struct {
	payee  entry.Account
	by     entry.Stamp
	amount entry.Amount
}

// add gives an account a row, and records that it was paid an amount by a stamp.
func (ps *payments) add(p payment) {
	if ps.waiting = append(ps.waiting, p); len(ps.waiting) == atOnce {
		ps.flush()
	}
}

func (ps *payments) flush() {
	keys := make([]uint64, len(ps.waiting))
	for i, p := range ps.waiting {
		keys[i] = uint64(p.payee)<<32 | uint64(i)
	}
	keys = radix.Sorted(keys)
	payees := make([]entry.Account, len(keys))
	for i, key := range keys {
		payees[i] = entry.Account(key >> 32)
	}
	payees = slices.Compact(payees)
	var finals []entry.Total
	for i, id := range payees {
		old, found := ps.to.get(id)
		r := old
		if !found && ps.final != nil {
			if finals == nil {
				finals = ps.final.FinalCreditsOf(payees)
			}
			r.total = finals[i]
		}
		for ; len(keys) > 0 && entry.Account(keys[0]>>32) == id; keys = keys[1:] {
			p := &ps.waiting[uint32(keys[0])]
			r.paid = max(r.paid, p.by)
			r.total.Add(p.amount)
		}
		if !found || r != old {
			ps.to.set(id, r)
		}
	}
	ps.waiting = ps.waiting[:0]
}

// reader records who is paid at an outpost, and with amounts, how much. It must be given only other outposts' entries.
func (ps *payments) reader(home entry.Outpost, amounts bool) func(entry.Outpost, []entry.Entry) {
	return func(_ entry.Outpost, entries []entry.Entry) {
		for i := range entries {
			switch e := &entries[i]; {
			case !credits(e, home):
			case amounts:
				ps.add(payment{e.To, e.Stamp, e.Amount})
			default:
				ps.add(payment{payee: e.To, by: e.Stamp})
			}
		}
	}
}

// listAll takes every account of an outpost that has final credits to have been paid by a stamp.
func (t *totals) listAll(accounts Accounts, home entry.Outpost, by entry.Stamp) {
	paid := payments{to: t, final: accounts}
	for id := range accounts.FinalCredits(home) {
		paid.add(payment{payee: id, by: by})
	}
	paid.flush()
}

// skipToFinal moves the totals to the end of the final history, which has that stamp.
func (t *totals) skipToFinal(accounts Accounts, stamp entry.Stamp) {
	var ids []entry.Account
	var rows []row
	flush := func() {
		for i, final := range accounts.FinalCreditsOf(ids) {
			if final != rows[i].total {
				t.set(ids[i], row{final, max(rows[i].paid, stamp)})
			}
		}
		ids, rows = ids[:0], rows[:0]
	}
	for id, r := range t.all() {
		if ids, rows = append(ids, id), append(rows, r); len(ids) == atOnce {
			flush()
		}
	}
	flush()
}

// paidAfter lists the accounts that were paid after a stamp, in order, and counts them.
func (t *totals) paidAfter(base entry.Stamp, count *int) iter.Seq[advice.Credit] {
	return func(yield func(advice.Credit) bool) {
		for id, r := range t.paidFrom(base + 1) {
			if *count++; !yield(advice.Credit{Account: id, Total: r.total}) {
				return
			}
		}
	}
}
