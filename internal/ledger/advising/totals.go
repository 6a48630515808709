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
	// rows are ranked with the last paid first. middle and high have the higher bits of the totals, where those aren't zero.
	rows   *table.Paged[storedRow]
	middle *table.Paged[uint32]
	high   *table.Paged[uint64]
	len    int
}

func newTotals(home entry.Outpost) *totals {
	return &totals{home: home, rows: new(table.Paged[storedRow]), middle: new(table.Paged[uint32]), high: new(table.Paged[uint64])}
}

// freeze gives the totals as they are now, until they are passed to thaw.
func (t *totals) freeze() totals {
	return totals{t.home, t.rows.Freeze(), t.middle.Freeze(), t.high.Freeze(), t.len}
}

func (t *totals) thaw(frozen *totals) {
	t.rows.Thaw(frozen.rows)
	t.middle.Thaw(frozen.middle)
	t.high.Thaw(frozen.high)
}

// storedRow takes 12 bytes, which leaves an account's memory room for its place in the advice.
type storedRow struct{ low, paidLow, paidHigh uint32 }

func (r storedRow) paid() entry.Stamp { return entry.Stamp(uint64(r.paidHigh)<<32 | uint64(r.paidLow)) }

type row struct {
	total entry.Total
	// paid is at or after the stamp of the last credit in the total. It may be 0 if that credit is from before the draft's Since.
	paid entry.Stamp
}

func (t *totals) unpack(n uint32, r storedRow) row {
	high, _ := t.high.Get(n)
	middle, _ := t.middle.Get(n)
	return row{entry.Total{Hi: high, Lo: uint64(middle)<<32 | uint64(r.low)}, r.paid()}
}

func (t *totals) get(id entry.Account) (row, bool) {
	r, found := t.rows.Get(id.Number())
	return t.unpack(id.Number(), r), found
}

func (t *totals) set(id entry.Account, r row) {
	if _, found := t.rows.Get(id.Number()); !found {
		t.len++
	}
	t.rows.Set(id.Number(), storedRow{uint32(r.total.Lo), uint32(r.paid), uint32(r.paid >> 32)}, -int64(r.paid), table.Now)
	setUnlessZero(t.middle, id, uint32(r.total.Lo>>32))
	setUnlessZero(t.high, id, r.total.Hi)
}

func setUnlessZero[T uint32 | uint64](bits *table.Paged[T], id entry.Account, to T) {
	if to != 0 {
		bits.Set(id.Number(), to, 0, table.Now)
	} else {
		bits.Delete(id.Number(), table.Now)
	}
}

// paidFrom goes, in order, through the rows that were paid at or after a stamp. The caller may set those that it has been given.
func (t *totals) paidFrom(stamp entry.Stamp) iter.Seq2[entry.Account, row] {
	return func(yield func(entry.Account, row) bool) {
		for n, r := range t.rows.UpTo(-int64(stamp)) {
			if r.paid() >= stamp && !yield(entry.NewAccount(t.home, n), t.unpack(n, r)) {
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
