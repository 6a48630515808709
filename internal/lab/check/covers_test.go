package check

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/closing"
)

// coverRun is a correct run, which each test spoils in one way. Ann pays Cy, who spends that on an
// advice. Ann's outpost is lost together with the third, which held the payment, and covers it.
type coverRun struct {
	held             entry.Number
	remade           bool
	cover            entry.Entry
	spent, spentLate entry.Amount
	finalBefore      entry.Time
}

func (c coverRun) judge(t *testing.T) []Finding {
	checker := New(network.Scaled(3, 3))
	checker.Lineage = closing.Lineage{{Cuts: []closing.Cut{{Count: 1, Opens: reborn}}}}
	r := &lossRun{Checker: checker, Restores: checker.NewRestores(), rows: []row{
		{0, entry.Entry{Stamp: 1, Kind: entry.Open, To: ann, Amount: 100}}, {1, entry.Entry{Stamp: 1, Kind: entry.Open, To: cy}},
	}}
	spend := func(key string, amount entry.Amount, n entry.Number) {
		f := Fields{From: cy, To: ann, Amount: amount, Memo: key}
		r.Sent(r.Life(1), key, f, r.tick())
		r.Answered(r.Life(1), key, Reply{ID: entry.ID{Stream: 1, Number: n}, Final: 2, Cleared: 15, Called: r.clock, Returned: r.tick()})
		r.rows = append(r.rows, row{1, entry.Entry{Stamp: 40 + entry.Stamp(n), AcceptedAt: 30, From: cy, To: ann, Amount: amount, Memo: key}})
	}
	v := r.view(2, 0)
	v.Account, v.Available, v.Balance, v.FinalBefore = cy, 0, 0, c.finalBefore
	r.Life(1).Showed(v)
	r.ask("wage", Reply{ID: firstID(2), Final: 2})
	r.rows = append(r.rows, row{0, c.cover})
	spend("rent", c.spent, 2)
	r.Life(2).Holds(0, c.held)
	r.Lose(0, r.tick(), nil)
	r.Lose(2, r.tick(), nil)
	r.Life(0).RestoredFrom(Backup{Salvaged: c.remade})
	r.Life(0).Serves(r.tick())
	r.Life(2).Serves(r.tick())
	if c.spentLate != 0 {
		spend("late", c.spentLate, 3)
	}
	r.ask("wage", Reply{ID: laterID(3), Replayed: c.remade, Final: 2})
	r.rows = append(r.rows, row{0, entry.Entry{Stamp: 50, AcceptedAt: 50, From: ann, To: cy, Amount: 10, Memo: "wage"}})

	r.SoleClient(0, 2)
	r.SoleClient(1, 2)
	packed := pack(r.rows)
	if _, err := r.Settle(packed, checker.Lineage.Name); err != nil {
		t.Fatal(err)
	}
	if _, err := r.Histories(t.Context(), []History{historyOf(1, len(r.rows), packed)}); err != nil {
		t.Fatal(err)
	}
	return r.Findings()
}

func TestACoverMayStandInForALostCreditAndNoMore(t *testing.T) {
	for name, test := range map[string]struct {
		spoil  func(*coverRun)
		rule   Rule
		detail string
	}{
		"a correct run":                      {spoil: func(*coverRun) {}},
		"it brings more than was lost":       {func(c *coverRun) { c.cover.Amount++ }, RuleConservation, "1 more than it has lost"},
		"the credit is made again too":       {func(c *coverRun) { c.remade = true }, RuleConservation, "10 more than it has lost"},
		"no second outpost held the credit":  {func(c *coverRun) { c.held = 1 }, RuleConservation, "10 more than it has lost"},
		"it is dated after its spending":     {func(c *coverRun) { c.cover.Stamp, c.cover.AcceptedAt = 35, 31 }, RuleDates, "spends a cover"},
		"it is dated in a final period":      {func(c *coverRun) { c.finalBefore = 21 }, RuleDates, "as final"},
		"the credit is spent after its loss": {func(c *coverRun) { c.spent, c.spentLate = 6, 4 }, RuleSpendable, "spends 10"},
	} {
		t.Run(name, func(t *testing.T) {
			c := coverRun{held: 2, spent: 10, finalBefore: 20, cover: entry.Entry{Kind: entry.Cover, Stamp: 20, AcceptedAt: 20, To: cy, Amount: 10}}
			test.spoil(&c)
			findings := c.judge(t)
			found := slices.ContainsFunc(findings, func(f Finding) bool { return f.Rule == test.rule && strings.Contains(f.Detail, test.detail) })
			if test.rule == "" && len(findings) > 0 || test.rule != "" && !found {
				t.Errorf("got %v", findings)
			}
		})
	}
}
