package payrun

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
)

// maxOtherPayers is how many of the latest payers of a matching payment are checked for having paid a
// row's reference. It needs a bound because a shop's usual price has thousands of payers.
const maxOtherPayers = 8

// findDuplicates refuses the New rows that repeat a recent payment: one with the same
// payee, amount and memo. Rows that it could not check become Unsettled.
func (r *Run) findDuplicates(ctx context.Context, s *search, rows []*Row) (stuck error) {
	var suspects []*Row
	var missed [entry.MaxOutposts]error
	for home := range missed {
		missed[home] = s.missed(entry.Outpost(home))
	}
	for _, row := range having(New, rows) {
		if err := missed[row.From.Home()]; err != nil {
			row.Status, stuck = Unsettled, err
		} else if len(s.found) > 0 && (s.found[row.likeness()] != nil || s.alike(row) != nil) {
			row.Status, row.attempt = Unsettled, 0
			suspects = append(suspects, row)
		}
	}
	if len(suspects) == 0 {
		return stuck
	}
	// What the search found may be a row's own payment, which was still on its way when the row was looked up.
	stuck = cmp.Or(stuck, r.recall(ctx, suspects, uncounted))
	c := newComparison(s, rows)
	for _, row := range having(New, suspects) {
		c.compare(row)
	}
	sample := slices.Collect(maps.Keys(s.sample))
	c.refuseRepeatedSheet(len(sample))
	c.refuseMajorities(c.oneMemo, sample)
	c.refuseMajorities(c.unaskable, rows)
	return cmp.Or(stuck, c.askOtherPayers(ctx))
}

func (r *Row) repeats(id, message string) {
	r.settle(Refused, "", api.ReasonPossibleDuplicate, message)
	r.DuplicateOf = id
}

// comparison decides which rows repeat the payments that a search found.
//
// A matching payment from the row's own payer always counts, even if a spreadsheet has rewritten its
// memo. A dropped or reworded memo counts only if it shows in most rows at once. A matching payment
// from another payer is often unrelated, as many people pay a shop the same sum. It counts if there is
// a memo and only one such payer, or if that payer paid this very reference of this run.
type comparison struct {
	*search
	ownRows  map[string]*Row // by the ids of their payments
	payersOf map[likeness]*likePayers
	// These rows match a payment from another payer, whose keys the token can or can't look up.
	askable, unaskable []doubt
	// oneMemo has the rows that differ from a payment of their own payer only in that one of the two has no memo.
	oneMemo []doubt
	// otherMemo has those rows, and the ones whose memo may be such a payment's in other words.
	otherMemo []doubt
}

type doubt struct {
	row     *Row
	payment *recentPayment
	memo    string // the payment's, in words
}

// likePayers has each payer's latest payment of one likeness.
type likePayers struct {
	outside []*recentPayment // not made by a row of this sheet, latest first
	// byPayer has those too, and else one that a row of this sheet made.
	byPayer map[entry.Account]*recentPayment
}

func newComparison(s *search, rows []*Row) *comparison {
	c := &comparison{search: s, ownRows: map[string]*Row{}, payersOf: map[likeness]*likePayers{}}
	for _, row := range having(Replayed, rows) {
		c.ownRows[row.ID] = row
	}
	return c
}

func (c *comparison) payers(like likeness) *likePayers {
	if p := c.payersOf[like]; p != nil {
		return p
	}
	payments := c.found[like]
	slices.SortStableFunc(payments, func(a, b recentPayment) int { return cmp.Compare(b.accepted, a.accepted) })
	p := &likePayers{byPayer: map[entry.Account]*recentPayment{}}
	for i := range payments {
		payment := &payments[i]
		known := p.byPayer[payment.from]
		switch {
		case c.ownRows[payment.id] == nil && (known == nil || c.ownRows[known.id] != nil):
			p.byPayer[payment.from], p.outside = payment, append(p.outside, payment)
		case known == nil:
			p.byPayer[payment.from] = payment
		}
	}
	if len(payments) > 1 { // most are needed once, and a million maps would be a burden
		c.payersOf[like] = p
	}
	return p
}

func (c *comparison) compare(row *Row) {
	var other, oneSided *doubt
	for _, like := range c.alike(row) {
		switch d := (doubt{row, c.payers(like).byPayer[row.From], fmt.Sprintf("the memo %q", like.memo)}); {
		case c.ownRows[d.payment.id] != nil:
		case rewritten(like.memo, row.memo):
			c.refuse(row, d.payment, d.memo)
			return
		case like.memo == "" || row.memo == "":
			oneSided = &d
			fallthrough
		default:
			other = &d
		}
	}
	if oneSided != nil {
		c.oneMemo = append(c.oneMemo, *oneSided)
	}
	if other != nil {
		c.otherMemo = append(c.otherMemo, *other)
	}
	like := row.likeness()
	p := c.payers(like)
	switch own := p.byPayer[row.From]; {
	case own != nil && (c.ownRows[own.id] == nil || c.addedSince(row, c.ownRows[own.id])):
		c.refuse(row, own, sameMemo)
	case len(p.outside) == 1 && like.memo != "":
		c.refuse(row, p.outside[0], sameMemo)
	default:
		for _, payment := range p.outside[:min(len(p.outside), maxOtherPayers)] {
			if c.MayPay(payment.from) == nil && c.failed[payment.from.Home()] == nil {
				c.askable = append(c.askable, doubt{row, payment, sameMemo})
			} else if len(p.outside) == 1 {
				c.unaskable = append(c.unaskable, doubt{row, payment, sameMemo})
			}
		}
	}
}

// addedSince reports whether a row is known to have joined the sheet after its twin was paid.
// Twins that were there from the start are two payments, also if a run stopped between them.
func (c *comparison) addedSince(row, twin *Row) bool {
	return row.attempt == 0 && c.Payers.get(row.chain).None() && !c.Payers.get(twin.chain).None()
}

// refuseRepeatedSheet refuses rows with reworded memos if they repeat two payments or more, and
// are most of the sample. A single row may well be a second bill for the same sum.
func (c *comparison) refuseRepeatedSheet(sampled int) {
	repeated := map[string]bool{}
	for _, d := range c.otherMemo {
		repeated[d.payment.id] = true
	}
	if len(repeated) < 2 || 2*len(c.otherMemo) <= sampled {
		return
	}
	for _, d := range c.otherMemo {
		if d.row.Status == New {
			c.refuse(d.row, d.payment, d.memo)
		}
	}
}

// refuseMajorities decides by counting where a single match could be chance. A payer's doubtful rows
// are duplicates if they are most of its unpaid rows, and all repeat one payer's payments.
func (c *comparison) refuseMajorities(doubts []doubt, rows []*Row) {
	if len(doubts) == 0 {
		return
	}
	unpaid, repeated := map[entry.Account]int{}, map[[2]entry.Account]int{}
	for _, row := range having(New, rows) {
		unpaid[row.From]++
	}
	for _, d := range doubts {
		repeated[[2]entry.Account{d.row.From, d.payment.from}]++
	}
	for _, d := range doubts {
		if 2*repeated[[2]entry.Account{d.row.From, d.payment.from}] > unpaid[d.row.From] {
			c.refuse(d.row, d.payment, d.memo)
		}
	}
}

// askOtherPayers looks each doubtful row's reference up under the payer that it may have had.
func (c *comparison) askOtherPayers(ctx context.Context) error {
	probes := make([]*Row, len(c.askable))
	for i, d := range c.askable {
		probes[i] = d.row.from(d.payment.from)
	}
	err := c.byOutpost(probes, func(batch []*Row) error { return c.follow(ctx, batch, true) })
	for i, d := range c.askable {
		switch probe := probes[i]; {
		case d.row.Status == Refused:
		case probe.ID != "":
			d.row.repeats(probe.ID, fmt.Sprintf("%s paid this reference of this run as %s", c.Network.FormatAccount(probe.From), probe.ID))
		case probe.Status == Unsettled:
			d.row.Status = Unsettled
		}
	}
	return err
}

const sameMemo = "the same memo"

func (c *comparison) refuse(row *Row, p *recentPayment, memo string) {
	row.repeats(p.id, fmt.Sprintf("%s paid %s to %s with %s at %s, as %s",
		c.Network.FormatAccount(p.from), words.Amount(row.Amount), c.Network.FormatAccount(row.To), memo, words.Time(p.accepted.UTC()), p.id))
}
