package check

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
)

var (
	ann = entry.NewAccount(0, 1)
	bob = entry.NewAccount(0, 2)
	cy  = entry.NewAccount(1, 1)
)

type row struct {
	stream entry.Outpost
	entry.Entry
}

func pack(rows []row) []byte {
	var packed []byte
	for _, r := range rows {
		packed = r.AppendCanonical(packed, r.stream)
	}
	return packed
}

func historyOf(at entry.Outpost, length int, packed []byte) History {
	return History{Outpost: at, Length: entry.Position(length), Open: func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(packed)), nil
	}}
}

// run is a small correct run, which each test spoils in one way. Bob spends a
// credit from Cy, who lives at the other outpost, once it is final.
type run struct {
	*Checker
	rows     []row
	attempts []Attempt
	reads    []BalanceRead // of bob
}

func goodRun() *run {
	attempt := func(key string, f Fields, a Answer, called int64) Attempt {
		return Attempt{Key: key, Fields: f, Answer: a, Called: called, Returned: called + 5}
	}
	rent := Fields{From: ann, To: bob, Amount: 30, Memo: "rent"}
	return &run{
		Checker: New(network.Scaled(2, 3)),
		rows: []row{
			{0, entry.Entry{Stamp: 1, Kind: entry.Open, To: ann, Amount: 100}},
			{1, entry.Entry{Stamp: 1, Kind: entry.Open, To: cy, Amount: 100}},
			{0, entry.Entry{Stamp: 2, Kind: entry.Open, To: bob}},
			{0, entry.Entry{Stamp: 10, From: ann, To: bob, Amount: 30, Memo: "rent"}},
			{1, entry.Entry{Stamp: 10, From: cy, To: bob, Amount: 50}},
			{0, entry.Entry{Stamp: 20, From: bob, To: ann, Amount: 70}},
		},
		attempts: []Attempt{
			attempt("a", rent, Answer{Number: 3, Final: 3}, 10),
			attempt("a", rent, Answer{Number: 3, Final: 4, Replayed: true}, 20),
			attempt("b", Fields{From: cy, To: bob, Amount: 50}, Answer{Number: 2, Final: 3}, 10),
			attempt("c", Fields{From: bob, To: ann, Amount: 70}, Answer{Reason: reasonNoFunds, Final: 4}, 30),
			attempt("d", Fields{From: bob, To: ann, Amount: 70}, Answer{Number: 4, Final: 5}, 40),
			attempt("a", Fields{From: ann, To: bob, Amount: 31}, Answer{Reason: reasonKeyReused, Final: 5}, 50),
		},
		reads: []BalanceRead{{Available: 30, Final: 4, Called: 16, Returned: 18}, {Available: 10, Final: 6, Called: 50, Returned: 51}},
	}
}

func (r *run) judge(t *testing.T) []Summary {
	t.Helper()
	r.SoleClient(0, 3)
	r.SoleClient(1, 2)
	r.Watch(bob, 0)
	attempts, err := r.NewAttempts(t.TempDir(), 3*attemptsPerPart)
	if err != nil {
		t.Fatal(err)
	}
	for i := range r.attempts {
		err = errors.Join(err, attempts.Add(&r.attempts[i]))
	}
	for _, read := range r.reads {
		r.ReadBalance(bob, read)
	}
	if err := errors.Join(err, attempts.Settle(), attempts.Close()); err != nil {
		t.Fatal(err)
	}
	packed := pack(r.rows)
	summaries, err := r.Histories(t.Context(), []History{historyOf(0, len(r.rows), packed), historyOf(1, len(r.rows), packed)})
	if err != nil {
		t.Fatal(err)
	}
	r.Linearizable(SearchSteps)
	return summaries
}

func wantFinding(t *testing.T, c *Checker, rule Rule, text string) {
	t.Helper()
	if !slices.ContainsFunc(c.Findings(), func(f Finding) bool { return f.Rule == rule && strings.Contains(f.Detail, text) }) {
		t.Errorf("want a finding %q with %q, got %v", rule, text, c.Findings())
	}
}

func wantAmount(amount entry.Amount) func(entry.Entry) string {
	return func(e entry.Entry) string {
		if e.Amount != amount {
			return "another amount"
		}
		return ""
	}
}

func TestAPaymentMayExceedWhatOneOutpostDeposits(t *testing.T) {
	rows := []row{
		{0, entry.Entry{Stamp: 1, Kind: entry.Open, To: ann, Amount: entry.MaxAmount}},
		{1, entry.Entry{Stamp: 2, Kind: entry.Open, To: cy, Amount: 1}},
		{1, entry.Entry{Stamp: 3, From: cy, To: ann, Amount: 1}},
		{0, entry.Entry{Stamp: 4, From: ann, To: cy, Amount: entry.MaxAmount + 1}},
	}
	c := New(network.Reference())
	if _, err := c.Histories(t.Context(), []History{historyOf(0, len(rows), pack(rows))}); err != nil || len(c.Findings()) > 0 {
		t.Errorf("got %v, %v", c.Findings(), err)
	}
}

func TestCorrectRunPasses(t *testing.T) {
	r := goodRun()
	r.SawHash("a replica", 4, sha256.Sum256(pack(r.rows[:4])))
	r.SawBalance(0, 5, bob, 80)
	r.Holds(1, 2, wantAmount(50))
	r.Holds(1, 3, func(entry.Entry) string { return "" })
	r.Reflected(0, r.Floor(0), 6)
	r.Retried("a", r.attempts[0].Answer, r.attempts[1].Answer)
	r.Read(0, Receipt{3, r.attempts[0].Fields}, &r.attempts[0].Fields)
	want := Summary{Length: 6, Hash: sha256.Sum256(pack(r.rows)), Payments: 3, Accounts: 3, Money: 200, Receipts: 1}
	want.Counts[0], want.Counts[1] = 4, 2
	if got := r.judge(t); !reflect.DeepEqual(got, []Summary{want, want}) || len(r.Findings()) > 0 {
		t.Errorf("got %+v and %v, want %+v", got, r.Findings(), want)
	}
}

// advised has Bob spend Cy's credit on an advice, before it is final.
func (r *run) advised() {
	r.attempts[4].Final, r.attempts[4].Cleared = 4, 10
	r.reads[1] = BalanceRead{Available: 10, Final: 4, Ahead: 50, Cleared: 10, Called: 50, Returned: 51}
}

func TestACreditMayBeSpentOnAnAdvice(t *testing.T) {
	r := goodRun()
	r.advised()
	r.SawAhead(bob, r.reads[1])
	r.Dark(0, 5)
	r.Dark(1, 10)
	r.Cleared(0, 10)
	r.Lit(1)
	r.Cleared(0, 11)
	if r.judge(t); len(r.Findings()) > 0 {
		t.Error(r.Findings())
	}
}

// Bob has spent 40 of an advised 50, and is then paid 25 from home, which he reads at 71.
func TestAClosingLeavesOnlyTheAdvisedMoneyThatWasSpent(t *testing.T) {
	for _, c := range []struct {
		restore period
		left    entry.Amount
		legal   bool
	}{
		{period{52, 59}, 40, true}, {period{52, 59}, 39, false}, {period{52, 59}, 41, false}, {period{52, 59}, 15, false},
		{period{66, 69}, 15, true}, {period{66, 69}, 40, false},
		{period{52, 69}, 40, true}, {period{52, 69}, 15, true}, {period{52, 69}, 30, false},
		{period{1, 49}, 40, false}, {period{80, 90}, 15, false},
	} {
		r := goodRun()
		r.advised()
		r.restores = []period{c.restore}
		r.rows = append(r.rows, row{0, entry.Entry{Stamp: 30, From: ann, To: bob, Amount: 25}})
		r.attempts = append(r.attempts, Attempt{Key: "e", Fields: Fields{From: ann, To: bob, Amount: 25}, Answer: Answer{Number: 5, Final: 4, Cleared: 10}, Called: 60, Returned: 65})
		r.reads = append(r.reads, BalanceRead{Available: c.left - 15, Final: 4, Ahead: c.left, Called: 71, Returned: 72})
		if r.judge(t); c.legal != (len(r.Findings()) == 0) {
			t.Errorf("%+v: %v", c, r.Findings())
		}
	}
}

// Bob has seen 10 of his advised money, and is refused it at 60.
func TestAdvisedMoneyIsRefusedOnlyAfterARestoreHasBegun(t *testing.T) {
	for restore, legal := range map[period]bool{{1, 49}: false, {52, 55}: true, {62, never}: true, {66, never}: false} {
		r := goodRun()
		r.advised()
		r.restores = []period{restore}
		r.attempts = append(r.attempts, Attempt{Key: "e", Fields: Fields{From: bob, To: ann, Amount: 10}, Answer: Answer{Reason: reasonNoFunds, Final: 4}, Called: 60, Returned: 65})
		if r.judge(t); legal != (len(r.Findings()) == 0) {
			t.Errorf("%+v: %v", restore, r.Findings())
		}
	}
}

func TestEachRuleCanFail(t *testing.T) {
	for _, test := range []struct {
		name  string
		rule  Rule
		text  string
		spoil func(*run)
	}{
		{"unknown kind", RuleFormat, "kind(28)", func(r *run) { r.rows[3].Kind = 28 }},
		{"negative amount", RuleFormat, "-1", func(r *run) { r.rows[3].Amount = -1 }},
		{"falling stamp", RuleOrder, "earth-1-4", func(r *run) { r.rows[5].Stamp = 9 }},
		{"tie broken wrongly", RuleOrder, "earth-1-3", func(r *run) { r.rows[3], r.rows[4] = r.rows[4], r.rows[3] }},
		{"debit from abroad", RuleAuthority, "earth-1:1", func(r *run) { r.rows[4].From = ann }},
		{"unknown payee", RuleAuthority, "earth-2:2", func(r *run) { r.rows[3].To = cy + 1 }},
		{"opened twice", RuleAuthority, "opens", func(r *run) { r.rows[2].To = ann }},
		{"a bank takes over a freeze", RuleFreeze, "to its bank", func(r *run) {
			r.rows[3].Entry = entry.Entry{Stamp: 10, Kind: entry.Freeze, From: bob}
			again := r.rows[3]
			again.Stamp, again.Extras = 11, entry.Extra{OfBank: true}.Pack()
			r.rows = slices.Insert(r.rows, 4, again)
		}},
		{"frozen payer", RuleAuthority, "frozen", func(r *run) { r.rows[3].Entry = entry.Entry{Stamp: 10, Kind: entry.Freeze, From: bob} }},
		{"overdraft", RuleOverdraft, "earth-1:2 with -1", func(r *run) { r.rows[5].Amount = 81 }},
		{"wrong balance", RuleConservation, "showed 81", func(r *run) { r.SawBalance(0, 5, bob, 81) }},
		{"rewritten past", RulePrefix, "a replica", func(r *run) {
			r.SawHash("a replica", 4, sha256.Sum256(pack(r.rows[:4])))
			r.rows[3].AcceptedAt++
		}},
		{"lost payment", RuleExactlyOnce, "earth-1-4 was acknowledged, but", func(r *run) { r.rows = r.rows[:5] }},
		{"paid twice", RuleExactlyOnce, "earth-2-3 was never", func(r *run) {
			r.rows = append(r.rows, row{1, entry.Entry{Stamp: 30, From: cy, To: bob, Amount: 50}})
		}},
		{"changed memo", RuleExactlyOnce, "earth-1-3 is not", func(r *run) { r.rows[3].Memo = "tent" }},
		{"swapped ids", RuleExactlyOnce, "earth-1-1 to earth-1-256", func(r *run) {
			r.attempts[0].Number, r.attempts[1].Number, r.attempts[4].Number = 4, 4, 3
		}},
		{"old id", RuleExactlyOnce, "can't be new", func(r *run) { r.attempts[2].Number = 1 }},
		{"wrong receipt", RuleExactlyOnce, "its receipt", func(r *run) { r.Holds(1, 2, wantAmount(5)) }},
		{"retry gets another id", RuleRetry, "number 5", func(r *run) { r.attempts[1].Number = 5 }},
		{"retry is not replayed", RuleRetry, "false", func(r *run) { r.attempts[1].Replayed = false }},
		{"retry meets a doubt", RuleRetry, "only a new request", func(r *run) {
			r.attempts[1].Answer, r.attempts[1].Called = Answer{Reason: reasonClockInDoubt}, r.attempts[0].Returned+1
			r.attempts[1].Returned = r.attempts[1].Called + 1
		}},
		{"reused key is taken", RuleRetry, "both", func(r *run) { r.attempts[5].Answer = r.attempts[1].Answer }},
		{"true retry is refused", RuleRetry, "said to be reused", func(r *run) { r.attempts[5].Fields = r.attempts[0].Fields }},
		{"reference paid twice", RuleRetry, "and then again", func(r *run) {
			r.attempts[0].Reference, r.attempts[4].Reference, r.attempts[4].To, r.rows[5].To = "r", "r", bob, bob
		}},
		{"unpaid reference is turned away", RuleRetry, "said to be paid", func(r *run) { r.attempts[3].Reference, r.attempts[3].Reason = "r", reasonPayerChanged }},
		{"wrong first answer", RuleRetry, "said to be accepted as number 4", func(r *run) { r.attempts[5].First.Number = 4 }},
		{"refusal changes", RuleRetry, "key c", func(r *run) { r.Retried("c", r.attempts[3].Answer, r.attempts[1].Answer) }},
		{"position shrinks", RuleGrowth, "4 after it had shown 5", func(r *run) {
			r.Reflected(0, r.Floor(0), 5)
			r.Reflected(0, r.Floor(0), 4)
		}},
		{"short history", RuleGrowth, "position 7", func(r *run) { r.Reflected(1, 0, 7) }},
		{"read misses a payment", RuleRead, "did not find", func(r *run) { r.Read(0, Receipt{Number: 3}, nil) }},
		{"read shows other fields", RuleRead, "later read as", func(r *run) { r.Read(0, Receipt{3, Fields{Amount: 2}}, &Fields{Amount: 1}) }},
		{"credit spent early", RuleSpendable, "earth-1-4 spends 40", func(r *run) { r.attempts[4].Final = 4 }},
		{"credit spent above the advised time", RuleSpendable, "earth-1-4 spends 40", func(r *run) { r.advised(); r.attempts[4].Cleared = 9 }},
		{"advice passes a dark outpost", RuleSpendable, "earth-2 is dark", func(r *run) { r.Dark(1, 9); r.Cleared(0, 10) }},
		{"wrong sum in an advice", RuleConservation, "49 had cleared", func(r *run) { r.SawAhead(bob, BalanceRead{Final: 4, Cleared: 10, Ahead: 49}) }},
		{"advice gives too much", RuleLinearizable, "earth-1:2", func(r *run) { r.advised(); r.reads[1].Available++; r.reads[1].Ahead++ }},
		{"advised credit counted again", RuleLinearizable, "earth-1:2", func(r *run) { r.advised(); r.reads[1].Final, r.reads[1].Available = 6, 60 }},
		{"money ahead with no advice", RuleLinearizable, "earth-1:2", func(r *run) { r.advised(); r.reads[1].Cleared = 0 }},
		{"advised money vanishes", RuleLinearizable, "earth-1:2", func(r *run) {
			r.advised()
			r.reads[0] = BalanceRead{Available: 80, Final: 4, Ahead: 50, Cleared: 10, Called: 16, Returned: 18}
		}},
		{"stale read", RuleLinearizable, "earth-1:2", func(r *run) { r.reads[0].Available = 0 }},
		{"refused despite funds", RuleLinearizable, "earth-1:2", func(r *run) { r.attempts[3].Amount = 30 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := goodRun()
			test.spoil(r)
			r.judge(t)
			wantFinding(t, r.Checker, test.rule, test.text)
		})
	}
}

func TestUnfinishedSearchIsNotAPass(t *testing.T) {
	c := New(network.Scaled(2, 3))
	c.Watch(bob, 0)
	// Every rising subset of these concurrent reads must be tried before the last one is ruled out.
	for final := range entry.Position(200) {
		c.ReadBalance(bob, BalanceRead{Final: final, Returned: 1})
	}
	c.ReadBalance(bob, BalanceRead{Available: 1, Called: 2, Returned: 3})
	c.Linearizable(5000)
	wantFinding(t, c, RuleLinearizable, "within")
}

func TestBrokenExports(t *testing.T) {
	r := goodRun()
	packed := pack(r.rows)
	if _, err := r.Histories(t.Context(), []History{historyOf(0, 6, packed[:len(packed)-1])}); err != nil {
		t.Fatal(err)
	}
	wantFinding(t, r.Checker, RuleFormat, "end cleanly")

	_, err := r.Histories(t.Context(), []History{{Open: func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(iotest.ErrReader(io.ErrClosedPipe)), nil
	}}})
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("an unreadable history gave %v", err)
	}
}

// longRun acknowledges n payments of the reference workload, and returns their history.
func longRun(n int) (*Checker, []row) {
	population := workload.NewPopulation(workload.Config{Outposts: 1})
	c := New(network.Scaled(1, 3))
	c.SoleClient(0, workload.ReferenceAccounts+1)
	var rows []row
	for i, o := range population.Openings() {
		rows = append(rows, row{0, entry.Entry{Stamp: entry.Stamp(i), Kind: entry.Open, To: o.Account, Amount: o.Balance}})
	}
	for _, e := range population.Stream(0, n, entry.Time(time.Hour), workload.PeakRate) {
		rows = append(rows, row{0, e})
		c.Acknowledged(0, Reach{}, Receipt{entry.Number(len(rows)), Fields{From: e.From, To: e.To, Amount: e.Amount, Memo: e.Memo}})
	}
	return c, rows
}

func TestOneWrongPaymentAmongManyIsNamed(t *testing.T) {
	c, rows := longRun(100_000)
	rows[123_455].Amount++
	packed := pack(rows)
	summaries, err := c.Histories(t.Context(), []History{historyOf(0, len(rows), packed)})
	if err != nil || summaries[0].Hash != sha256.Sum256(packed) || len(c.Findings()) != 1 {
		t.Errorf("got %+v, %v, %v", summaries, err, c.Findings())
	}
	wantFinding(t, c, RuleExactlyOnce, "earth-1-123456 is not")
}

func FuzzPackedReader(f *testing.F) {
	f.Add(pack(goodRun().rows))
	f.Fuzz(func(t *testing.T, packed []byte) {
		reader := newPackedReader(iotest.HalfReader(bytes.NewReader(packed)))
		var e record
		err := reader.next(&e)
		for err == nil {
			err = reader.next(&e)
		}
		if errors.Is(err, io.EOF) && reader.hash() != sha256.Sum256(packed) {
			t.Error("the hash of a whole history is not its SHA-256")
		}
	})
}

func BenchmarkHistory(b *testing.B) {
	c, rows := longRun(4_000_000)
	history := []History{historyOf(0, len(rows), pack(rows))}
	for b.Loop() {
		if _, err := c.Histories(b.Context(), history); err != nil || len(c.Findings()) > 0 {
			b.Fatal(err, c.Findings())
		}
	}
	b.ReportMetric(float64(b.N*len(rows))/b.Elapsed().Seconds(), "entries/s")
}
