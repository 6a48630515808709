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
	// before is Cy's calls before the spending, and between is those from the restore until Ann's outpost is lost again.
	before, between []cyCall
	// after is those from the spending until the loss, and end those after the last restore.
	after, end []cyCall
	// unopened leaves out the evidence of the closing.
	unopened bool
	// gift is a credit to Cy that is kept, and lies after the advice's time.
	gift entry.Amount
}

type cyCall func(*lossRun)

// cySees is a read of what an advice has cleared, less what Cy has spent.
func cySees(ahead, spent entry.Amount) cyCall {
	return func(r *lossRun) {
		v := r.view(2, 0)
		v.Account, v.Balance, v.Available, v.Ahead, v.Cleared = cy, 0, ahead-spent, ahead, 15
		r.Life(1).Showed(v)
	}
}

func cyIsRefused(amount entry.Amount) cyCall {
	return func(r *lossRun) {
		r.Sent(r.Life(1), "refused", Fields{From: cy, To: ann, Amount: amount}, r.tick())
		r.Answered(r.Life(1), "refused", Reply{Reason: reasonNoFunds, Final: 2, Cleared: 15, Called: r.clock, Returned: r.tick()})
	}
}

// advised puts the cover within the advice's time, and adds calls before the spending.
func advised(calls ...cyCall) func(*coverRun) {
	return func(c *coverRun) { c.cover.Stamp, c.cover.AcceptedAt, c.finalBefore, c.before = 12, 12, 12, calls }
}

// both spoils a run in two ways.
func both(first, second func(*coverRun)) func(*coverRun) {
	return func(c *coverRun) {
		first(c)
		second(c)
	}
}

// replayAtCys settles the run, and checks the history of Cy's outpost.
func (r *lossRun) replayAtCys(t *testing.T) {
	packed := pack(r.rows)
	if _, err := r.Settle(packed, r.Closings.Name); err != nil {
		t.Fatal(err)
	}
	if _, err := r.Histories(t.Context(), []History{historyOf(1, len(r.rows), packed)}); err != nil {
		t.Fatal(err)
	}
}

func (c coverRun) judge(t *testing.T) []Finding {
	checker := New(network.Scaled(3, 3))
	checker.Closings = closing.Closings{{ID: 7, Cuts: []closing.Cut{{Count: 1, Opens: reborn}}}}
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
	if c.gift != 0 {
		r.rows = append(r.rows, row{0, entry.Entry{Stamp: 25, AcceptedAt: 25, From: ann, To: cy, Amount: c.gift, Memo: "gift"}})
	}
	for _, call := range c.before {
		call(r)
	}
	spend("rent", c.spent, 2)
	for _, call := range c.after {
		call(r)
	}
	r.Life(2).Holds(0, c.held)
	r.Lose(0, r.tick(), nil)
	r.Lose(2, r.tick(), nil)
	r.Life(0).RestoredFrom(Backup{Salvaged: c.remade})
	if !c.unopened {
		r.Life(0).Opened(nil, 7)
	}
	r.Life(0).Serves(r.tick())
	r.Life(2).Serves(r.tick())
	if c.spentLate != 0 {
		spend("late", c.spentLate, 3)
	}
	wage := laterID(3)
	if c.gift != 0 {
		r.Sent(r.Life(0), "gift", Fields{From: ann, To: cy, Amount: c.gift, Memo: "gift"}, r.tick())
		r.Answered(r.Life(0), "gift", Reply{ID: wage, Final: 2, Called: r.clock, Returned: r.tick()})
		wage.Number++
	}
	r.ask("wage", Reply{ID: wage, Replayed: c.remade, Final: 2})
	r.rows = append(r.rows, row{0, entry.Entry{Stamp: 50, AcceptedAt: 50, From: ann, To: cy, Amount: 10, Memo: "wage"}})
	for _, call := range c.between {
		call(r)
	}
	if c.between != nil {
		r.Lose(0, r.tick(), []Copy{{r.Life(1), wage.Number}})
		r.Life(0).Opened(Branch{7}, 8)
		r.Life(0).Serves(r.tick())
	}
	for _, call := range c.end {
		call(r)
	}

	r.Watch(cy, 0)
	r.SoleClient(0, 2)
	r.SoleClient(1, 2)
	r.replayAtCys(t)
	r.Linearizable(SearchSteps)
	return r.Findings()
}

func TestACoverMayStandInForALostCreditAndNoMore(t *testing.T) {
	const noOrder = "no order explains"
	between := func(calls ...cyCall) func(*coverRun) { return func(c *coverRun) { c.between = calls } }
	after := func(spent entry.Amount, calls ...cyCall) func(*coverRun) {
		return both(advised(), func(c *coverRun) { c.spent, c.cover.Amount, c.after = spent, spent, calls })
	}
	unopened := func(spent entry.Amount, call cyCall) func(*coverRun) {
		return both(advised(), func(c *coverRun) { c.spent, c.unopened, c.end = spent, true, []cyCall{call} })
	}
	overspends := func(c *coverRun) { c.gift, c.spent = 5, 15 }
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

		"an advice counts the credit":              {spoil: func(c *coverRun) { c.before = []cyCall{cySees(10, 0), cyIsRefused(11)} }},
		"an advice counts it in the cover's place": {spoil: advised(cySees(0, 0), cySees(10, 0), cyIsRefused(11), cySees(10, 0))},
		"a later credit is left unspent":           {spoil: both(advised(), func(c *coverRun) { c.gift = 5 })},
		"an advice lacks both":                     {spoil: advised(cySees(0, 0), cyIsRefused(5))},
		"a later advice counts the cover":          {spoil: both(advised(), between(cySees(10, 10)))},
		"a read shows more than was lost":          {func(c *coverRun) { c.before = []cyCall{cySees(11, 0)} }, RuleLinearizable, noOrder},
		"a payment spends more than was lost":      {overspends, RuleLinearizable, noOrder},
		"a credit that was read is refused":        {func(c *coverRun) { c.before = []cyCall{cySees(10, 0), cyIsRefused(5)} }, RuleLinearizable, noOrder},
		"a covered credit is read and refused":     {advised(cySees(10, 0), cyIsRefused(5)), RuleLinearizable, noOrder},
		"a credit goes before it is lost":          {advised(cySees(10, 0), cySees(0, 0)), RuleLinearizable, noOrder},
		"a read counts credit and cover":           {advised(cySees(20, 0)), RuleLinearizable, noOrder},
		"a payment spends credit and cover":        {both(advised(), overspends), RuleLinearizable, noOrder},
		"the rest of a credit is read":             {spoil: after(6, cySees(10, 6), cyIsRefused(5))},
		"a spent credit is not read":               {after(10, cySees(0, 10)), RuleLinearizable, noOrder},
		"only what was spent is read":              {after(6, cySees(6, 6)), RuleLinearizable, noOrder},
		"the rest of a credit is refused":          {after(6, cyIsRefused(4)), RuleLinearizable, noOrder},
		"so it is, and all of it is covered":       {both(after(6, cyIsRefused(4)), func(c *coverRun) { c.cover.Amount = 10 }), RuleLinearizable, noOrder},
		"no life knew the closing of a cover":      {unopened(10, cySees(0, 10)), RuleLinearizable, noOrder},
		"nor of one that is read in part":          {unopened(6, cySees(6, 6)), RuleLinearizable, noOrder},
		"a later advice lacks the cover":           {both(advised(), between(cySees(0, 10))), RuleLinearizable, noOrder},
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

// Cy has a wage of 10 on an advice, and two later gifts of 5 from the third outpost. The wage is lost, and covered.
func TestALostCreditOnAnAdviceAddsToCreditsThatHaveArrived(t *testing.T) {
	for name, test := range map[string]struct {
		spent   entry.Amount
		cleared entry.Stamp
		arrived []entry.Number
		want    string
	}{
		"the wage and the gift that has arrived":  {15, 15, []entry.Number{1, 0, 2}, ""},
		"a gift that has not arrived":             {16, 15, []entry.Number{1, 0, 2}, "spends 1 that"},
		"neither gift has arrived":                {15, 15, []entry.Number{1, 0, 1}, "spends 5 that"},
		"no advice has come":                      {15, 0, []entry.Number{1, 0, 2}, "spends 10 that"},
		"the cover has arrived":                   {15, 15, []entry.Number{2, 0, 2}, ""},
		"the wage and the cover that has arrived": {16, 15, []entry.Number{2, 0, 2}, "spends 1 that"},
	} {
		t.Run(name, func(t *testing.T) {
			checker, dee := New(network.Scaled(3, 3)), entry.NewAccount(2, 1)
			checker.AnswersTellArrivals = true
			checker.Closings = closing.Closings{{ID: 7, Cuts: []closing.Cut{{Count: 1, Opens: reborn}}}}
			r := &lossRun{Checker: checker, Restores: checker.NewRestores(), rows: []row{
				{0, entry.Entry{Stamp: 1, Kind: entry.Open, To: ann, Amount: 100}},
				{1, entry.Entry{Stamp: 1, Kind: entry.Open, To: cy}},
				{2, entry.Entry{Stamp: 1, Kind: entry.Open, To: dee, Amount: 100}},
				{1, entry.Entry{Stamp: 2, Kind: entry.Choice, Memo: entry.OnArrival}},
				{0, entry.Entry{Stamp: 20, Kind: entry.Cover, To: cy, Amount: 10}},
				{2, entry.Entry{Stamp: 25, From: dee, To: cy, Amount: 5}},
				{2, entry.Entry{Stamp: 26, From: dee, To: cy, Amount: 5}},
				{1, entry.Entry{Stamp: 40, From: cy, To: ann, Amount: test.spent}},
			}}
			r.ask("wage", Reply{ID: firstID(2), Final: 3})
			r.Life(2).Holds(0, 2)
			r.Lose(0, r.tick(), nil)
			r.Lose(2, r.tick(), nil)
			r.Sent(r.Life(1), "rent", Fields{From: cy, To: ann, Amount: test.spent}, r.tick())
			r.Answered(r.Life(1), "rent", Reply{
				ID: entry.ID{Stream: 1, Number: 3}, Final: 3, Cleared: test.cleared, Arrived: ArrivedOf(test.arrived), Called: r.clock, Returned: r.tick(),
			})
			r.Life(0).Opened(nil, 7)
			r.Life(0).Serves(r.tick())
			r.Life(2).Serves(r.tick())
			r.SoleClient(0, 2)
			r.SoleClient(1, 3)
			r.replayAtCys(t)
			if test.want != "" {
				wantFinding(t, checker, RuleSpendable, test.want)
			} else if found := r.Findings(); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}

// Cy's outpost is lost with Ann's, and covers the wage itself. Cy then reads a balance.
func TestACoverInItsPayeesOwnStreamCountsFromTheRestore(t *testing.T) {
	for available, right := range map[entry.Amount]bool{10: true, 0: false, 20: false} {
		checker := New(network.Scaled(3, 3))
		checker.Closings = closing.Closings{{ID: 7, Cuts: []closing.Cut{{Count: 1, Opens: reborn}, {Stream: 1, Count: 1, Opens: reborn}}}}
		r := &lossRun{Checker: checker, Restores: checker.NewRestores(), rows: []row{
			{0, entry.Entry{Stamp: 1, Kind: entry.Open, To: ann, Amount: 100}}, {1, entry.Entry{Stamp: 1, Kind: entry.Open, To: cy}},
			{1, entry.Entry{Kind: entry.Cover, Stamp: 20, AcceptedAt: 20, To: cy, Amount: 10}},
		}}
		r.ask("wage", Reply{ID: firstID(2), Final: 2})
		r.Life(1).Holds(0, 2)
		r.Lose(0, r.tick(), nil)
		r.Lose(1, r.tick(), nil)
		for home := range entry.Outpost(2) {
			r.Life(home).Opened(nil, 7)
			r.Life(home).Serves(r.tick())
		}
		v := r.view(2, 0)
		v.Account, v.Balance, v.Available = cy, 0, available
		r.Life(1).Showed(v)
		r.Watch(cy, 0)
		r.SoleClient(1, 2)
		if _, err := r.Settle(pack(r.rows), checker.Closings.Name); err != nil {
			t.Fatal(err)
		}
		r.Linearizable(SearchSteps)
		if findings := r.Findings(); right != (len(findings) == 0) || !right && findings[0].Rule != RuleLinearizable {
			t.Errorf("a read of %d gives %v", available, findings)
		}
	}
}

// A cover can't be refused, so the limit on deposits doesn't bind it.
func TestACoverMayExceedWhatOneOutpostDeposits(t *testing.T) {
	c := New(network.Scaled(3, 3))
	c.Closings = closing.Closings{{ID: 7, Cuts: []closing.Cut{{Count: 1, Opens: reborn, Covers: 1}}}}
	rows := []row{
		{0, entry.Entry{Stamp: 1, Kind: entry.Open, To: ann}}, {1, entry.Entry{Stamp: 1, Kind: entry.Open, To: cy}},
		{0, entry.Entry{Stamp: 20, AcceptedAt: 20, Kind: entry.Cover, To: cy, Amount: entry.MaxAmount + 1}},
	}
	if _, err := c.Histories(t.Context(), []History{historyOf(0, len(rows), pack(rows))}); err != nil || len(c.Findings()) > 0 {
		t.Errorf("got %v, %v", c.Findings(), err)
	}
}
