package check

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// arrivalRun is a correct run in which Bob spends 40 of Cy's 50 on arrival. His outpost then ends that, which takes back the rest.
func arrivalRun() *run {
	arrived := ArrivedOf([]entry.Number{0, 2})
	r := goodRun()
	r.AnswersTellArrivals = true
	r.rows = append(r.rows[:3:3],
		row{0, entry.Entry{Stamp: 5, Kind: entry.Choice, Memo: entry.OnArrival}},
		row{1, entry.Entry{Stamp: 10, From: cy, To: bob, Amount: 50}},
		row{0, entry.Entry{Stamp: 20, From: bob, To: ann, Amount: 40}},
		row{0, entry.Entry{Stamp: 30, Kind: entry.Choice, Memo: entry.OnceFinal}},
	)
	r.attempts = []Attempt{
		{Key: "a", Fields: Fields{From: cy, To: bob, Amount: 50}, Answer: Answer{Number: 2, Final: 3}, Called: 10, Returned: 15},
		{Key: "b", Fields: Fields{From: bob, To: ann, Amount: 40}, Answer: Answer{Number: 4, Final: 3, Arrived: arrived}, Called: 30, Returned: 35},
	}
	r.reads = []BalanceRead{
		{Available: 50, Final: 3, Ahead: 50, Arrived: arrived, Called: 20, Returned: 21},
		{Available: 0, Final: 3, Ahead: 40, Called: 50, Returned: 51},
	}
	r.ChoseFinal(0, 40, 45)
	return r
}

func TestCreditOnArrival(t *testing.T) {
	neverChosen := func(r *run) { r.rows[3].Memo = entry.OnceFinal }
	paidAfterTheEnd := func(r *run) {
		r.rows = append(r.rows, row{1, entry.Entry{Stamp: 40, From: cy, To: bob, Amount: 7}}, row{0, entry.Entry{Stamp: 50, From: bob, To: ann, Amount: 17}})
		r.attempts = append(r.attempts,
			Attempt{Key: "c", Fields: Fields{From: cy, To: bob, Amount: 7}, Answer: Answer{Number: 3, Final: 3}},
			Attempt{Key: "d", Fields: Fields{From: bob, To: ann, Amount: 17}, Answer: Answer{Number: 6, Final: 3, Arrived: ArrivedOf([]entry.Number{0, 3})}, Called: 60, Returned: 65})
	}
	untold := func(spoil func(*run)) func(*run) {
		return func(r *run) {
			r.AnswersTellArrivals, r.attempts[1].Arrived = false, ""
			spoil(r)
		}
	}
	for name, c := range map[string]struct {
		spoil func(*run)
		want  Rule
	}{
		"a correct run":                        {func(*run) {}, ""},
		"one whose answers tell no arrivals":   {untold(func(*run) {}), ""},
		"a balance that tells no arrivals":     {untold(func(r *run) { r.SawAhead(bob, BalanceRead{Final: 3, Ahead: 50}) }), ""},
		"one that shows more than was paid":    {untold(func(r *run) { r.SawAhead(bob, BalanceRead{Final: 3, Ahead: 51}) }), RuleConservation},
		"a status that shows the credit held":  {untold(func(r *run) { r.Held(0, ArrivedOf([]entry.Number{3, 1})); r.Held(0, ArrivedOf([]entry.Number{4, 2})) }), ""},
		"one that shows only the debit":        {untold(func(r *run) { r.Held(0, ArrivedOf([]entry.Number{4, 1})) }), RuleSpendable},
		"it was never chosen":                  {neverChosen, RuleSpendable},
		"never chosen, and no arrivals told":   {untold(neverChosen), RuleSpendable},
		"a credit from after its end is spent": {paidAfterTheEnd, RuleSpendable},
		"the same, and no arrivals told":       {untold(paidAfterTheEnd), RuleSpendable},
		"the credit had not arrived":           {func(r *run) { r.attempts[1].Arrived = ArrivedOf([]entry.Number{0, 1}) }, RuleSpendable},
		"the credit sorts after the debit":     {func(r *run) { r.rows[4].Stamp = 25; slices.Reverse(r.rows[4:6]) }, RuleOverdraft},
		"a credit counts twice":                {func(r *run) { r.reads[0].Available, r.reads[0].Ahead = 100, 100 }, RuleLinearizable},
		"an arrived credit is left out":        {func(r *run) { r.reads[0].Available, r.reads[0].Ahead = 0, 0 }, RuleLinearizable},
		"money is withdrawn for no reason":     {func(r *run) { r.outposts[0].choseFinal = nil }, RuleLinearizable},
		"the end takes back what was spent":    {func(r *run) { r.reads[1].Available, r.reads[1].Ahead = -40, 0 }, RuleLinearizable},
		"the end leaves what was not spent":    {func(r *run) { r.reads[1].Available, r.reads[1].Ahead = 10, 50 }, RuleLinearizable},
		"a choice names neither rule":          {func(r *run) { r.rows[6].Memo = "soon" }, RuleFormat},
	} {
		t.Run(name, func(t *testing.T) {
			r := arrivalRun()
			c.spoil(r)
			if r.judge(t); c.want != "" {
				wantFinding(t, r.Checker, c.want, "")
			} else if found := r.Findings(); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}

func TestACreditThatWasCalledSpendableStaysSo(t *testing.T) {
	read := func(spendable bool, called int64, by entry.Time) CreditRead {
		return CreditRead{ID: entry.ID{Stream: 1, Number: 2}, Payee: bob, Amount: 50, Stamp: 9, Spendable: spendable, By: by, Clock: entry.Time(called), Called: called, Returned: called + 1}
	}
	unknown := func(called int64) CreditRead {
		r := read(false, called, 0)
		r.Unknown = true
		return r
	}
	advised := func(through entry.Stamp) CreditRead {
		r := unknown(15)
		r.Advised = &through
		return r
	}
	for name, c := range map[string]struct {
		reads []CreditRead
		want  string
	}{
		"incoming, and then spendable":           {[]CreditRead{read(false, 15, 0), read(true, 18, 17)}, ""},
		"the end of the choice takes it back":    {[]CreditRead{read(true, 18, 17), read(false, 50, 0)}, ""},
		"two reads that overlap":                 {[]CreditRead{read(true, 17, 17), read(false, 17, 0)}, ""},
		"it cleared before its entry came":       {[]CreditRead{unknown(15), read(true, 18, 14)}, ""},
		"a balance had it before its entry came": {[]CreditRead{advised(9), read(true, 18, 14)}, ""},
		"a balance lacked it after its time":     {[]CreditRead{advised(8), read(true, 18, 14)}, "but was incoming at"},
		"it is forgotten":                        {[]CreditRead{read(true, 18, 17), unknown(25)}, "and then incoming"},
		"it is incoming again":                   {[]CreditRead{read(true, 18, 17), read(false, 25, 0)}, "and then incoming"},
		"its time is before the truth":           {[]CreditRead{read(false, 15, 0), read(true, 18, 14)}, "but was incoming at"},
		"a balance has less than was promised":   {[]CreditRead{read(true, 47, 17)}, "a later balance has 40"},
	} {
		t.Run(name, func(t *testing.T) {
			r := arrivalRun()
			for _, read := range c.reads {
				r.SawCredit(read)
			}
			r.judge(t)
			if r.Credits(); c.want != "" {
				wantFinding(t, r.Checker, RuleStays, c.want)
			} else if found := r.Findings(); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}
