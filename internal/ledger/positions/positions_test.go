package positions_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

var outposts = []string{"earth", "mars", "ceres"}

func name(o *Outpost, bank entry.Bank, name string) error {
	return o.Control(ledger.Control{NameBank: &ledger.BankName{Name: name, Accounts: bank.Accounts}})
}

// byHand goes through the history an entry at a time. place says whether a row lies before the period, in it or after it.
func byHand(rows []ledger.Row, place func(*ledger.Row) int) map[string]entry.Amount {
	figures := map[string]entry.Amount{}
	// follow gives the balances and the owners after the rows up to a place.
	follow := func(last int, each func(row *ledger.Row, owner func(entry.Account) string)) (map[entry.Account]entry.Amount, func(entry.Account) string) {
		owners, balances := map[entry.Account]string{}, map[entry.Account]entry.Amount{}
		owner := func(id entry.Account) string { return cmp.Or(owners[id], entry.NoBank(outposts[id.Home()])) }
		for i := range rows {
			row := &rows[i]
			if place(row) > last {
				continue
			}
			if a, err := entry.ParseAssignment(row.Memo); err == nil {
				for n := a.First; n <= a.Last; n++ {
					owners[Account(row.Outpost, n)] = a.Bank
				}
			}
			balances[row.From] -= row.Amount
			balances[row.To] += row.Amount
			each(row, owner)
		}
		return balances, owner
	}
	for last, end := range map[int]string{-1: " opening", 0: " closing"} {
		balances, owner := follow(last, func(*ledger.Row, func(entry.Account) string) {})
		for id, balance := range balances {
			if !id.None() {
				figures[owner(id)+end] += balance
				figures[owner(id)+" moved"] += entry.Amount(2*last+1) * balance
			}
		}
	}
	add := func(bank, what string, amount entry.Amount) {
		figures[bank+" "+what] += amount
		figures[bank+" moved"] -= amount
	}
	follow(1, func(row *ledger.Row, owner func(entry.Account) string) {
		switch {
		case place(row) != 0 || row.Amount == 0:
		case row.From.None():
			add(owner(row.To), "funding", row.Amount)
		case row.To.None():
			add(owner(row.From), "funding", -row.Amount)
		case owner(row.From) != owner(row.To):
			add(owner(row.From), "to "+owner(row.To), -row.Amount)
			add(owner(row.To), "from "+owner(row.From), row.Amount)
		}
	})
	maps.DeleteFunc(figures, func(_ string, amount entry.Amount) bool { return amount == 0 })
	return figures
}

func shown(o *Outpost, period ledger.Period) map[string]entry.Amount {
	s, err := o.BankSettlement(period)
	Must(o.T, err)
	figures := map[string]entry.Amount{}
	for _, b := range s.Banks {
		figures[b.Bank+" opening"], figures[b.Bank+" closing"], figures[b.Bank+" funding"], figures[b.Bank+" moved"] = b.Opening, b.Closing, b.Funding, b.Moved
		Want(o.T, b.Bank+"'s closing position", b.Closing, b.Opening+b.Funding+b.Covered+b.Moved+entry.Amount(b.Received.Lo-b.Paid.Lo))
	}
	for _, f := range s.Flows {
		figures[f.From+" to "+f.To], figures[f.From+" from "+f.To] = -entry.Amount(f.Gross.Lo), entry.Amount(f.Back.Lo)
	}
	maps.DeleteFunc(figures, func(_ string, amount entry.Amount) bool { return amount == 0 })
	return figures
}

func side(before, after bool) int {
	if before {
		return -1
	} else if after {
		return 1
	}
	return 0
}

func checkPeriods(o *Outpost, chance *rand.Rand) {
	rows := o.Rows(ledger.Period{})
	for range 12 {
		ends := []int{chance.IntN(len(rows)), chance.IntN(len(rows))}
		slices.Sort(ends)
		first, last := &rows[ends[0]], &rows[ends[1]]
		period := ledger.Period{Since: ledger.Bound{Position: first.Position}, Until: ledger.Bound{Position: last.Position}}
		place := func(r *ledger.Row) int { return side(r.Position < first.Position, r.Position > last.Position) }
		if chance.IntN(2) == 0 && first.AcceptedAt < last.AcceptedAt {
			period = ledger.Period{Since: ledger.Bound{Accepted: first.AcceptedAt}, Until: ledger.Bound{Accepted: last.AcceptedAt}}
			place = func(r *ledger.Row) int { return side(r.AcceptedAt < first.AcceptedAt, r.AcceptedAt >= last.AcceptedAt) }
		}
		if got, want := shown(o, period), byHand(rows, place); !maps.Equal(got, want) {
			o.T.Fatalf("outpost %d, %+v:\n got %v\nwant %v", o.Self, period, got, want)
		}
	}
}

func TestAnyPeriodAddsUpWhileAccountsChangeHands(t *testing.T) {
	for seed := range uint64(3) {
		all, chance := NewFoundedOutposts(t), rand.New(rand.NewPCG(seed, 29))
		Must(t, all[Mars].Control(ledger.Control{Lead: new(5 * time.Second)})) // so that dates cut across the order
		for round := range 14 {
			for _, o := range all {
				o.Trade(chance, 1+chance.IntN(60))
				if first := 1 + chance.IntN(6); chance.IntN(3) == 0 {
					if bank := o.Charter(fmt.Sprint(first, "-", first+chance.IntN(4), ",", 8+chance.IntN(9))); chance.IntN(3) > 0 {
						Must(t, name(o, bank, []string{"red", "blue"}[chance.IntN(2)]))
					}
				}
				o.Trade(chance, 5)
				o.Tick(2 * time.Second)
			}
			Converge(all)
			if o := all[round%3]; round%4 == 3 {
				o.UntilSnapshot()
				o.Crash()
			}
			checkPeriods(all[round%3], chance)
		}
	}
}

func TestNoSumOutlastsTheAssignmentThatARestoreLoses(t *testing.T) {
	all, chance := NewFoundedOutposts(t), rand.New(rand.NewPCG(3, 4))
	earth, mars := all[Earth], all[Mars]
	kept := mars.Count(Mars)
	Must(t, name(mars, mars.Charter("1-3"), "red"))
	for _, o := range all {
		o.Tick(time.Second)
	}
	earth.Trade(chance, 200)
	Converge(all)
	Converge(all)
	Want(t, "whether the bank was paid", shown(earth, ledger.Period{})["red from earth/other"] > 0, true)
	earth.CutMars(kept, 7)
	for _, o := range all {
		o.Tick(time.Second)
	}
	earth.Hear(all[Ceres])
	Must(t, earth.Hooks().Load(earth.Held(), entry.Position(earth.Count(Earth)+kept+earth.Count(Ceres))))
	got, want := shown(earth, ledger.Period{}), byHand(earth.Rows(ledger.Period{}), func(*ledger.Row) int { return 0 })
	if !maps.Equal(got, want) || got["mars/other from earth/other"] == 0 {
		t.Fatalf("got %v\nwant %v", got, want)
	}
}

func holdings(o *Outpost) string {
	h := o.Holdings()
	maps.DeleteFunc(h, func(_ string, accounts entry.AccountRanges) bool { return accounts.Empty() })
	return fmt.Sprint(h)
}

func TestTheStreamFollowsEveryChangeOfTheBanks(t *testing.T) {
	o := NewFoundedOutposts(t)[Mars]
	Must(t, name(o, o.Charter("10-19"), "red"))
	o.Charter("30-39")
	Want(t, "two banks", holdings(o), "map[mars/bank-2:30-39 red:10-19]")
	o.Charter("5-19,50-50")
	Want(t, "one that has grown", holdings(o), "map[mars/bank-2:30-39 red:5-19,50-50]")
	last := o.Charter("15-34")
	Want(t, "one in place of both", holdings(o), "map[mars/bank-3:15-34 mars/other:35-39 red:5-14,50-50]")
	for _, bad := range []string{"", "Red", "mars/other", "red has 1-2", "=1+1"} {
		Want(t, "whether the name is refused: "+bad, name(o, last, bad) != nil, true)
	}
	Must(t, name(o, last, "blue"))
	count := o.Count(Mars)
	Must(t, name(o, last, "blue"))
	o.Tick(time.Second)
	Want(t, "the entries after a repeat", o.Count(Mars), count)
}

func TestOldBanksAreRecordedOnceEveryOutpostIsUpgraded(t *testing.T) {
	o := NewOutpost(t, Mars)
	o.Writes = ledger.Format6
	bank := o.Charter("1-2")
	o.Writes = ledger.Format7
	o.Charter("4")
	o.Step(ledger.Step{CommonFormat: ledger.Format6})
	Want(t, "whether a name is refused", name(o, bank, "red") != nil, true)
	Want(t, "the entries while an outpost is behind", o.Count(Mars), AccountsEach)
	for range 2 {
		o.Step(ledger.Step{CommonFormat: ledger.Format7})
		Want(t, "the banks", holdings(o), "map[mars/bank-1:1-2 mars/bank-2:4-4]")
		Want(t, "the entries", o.Count(Mars), AccountsEach+2)
		o.UntilSnapshot()
		o.Crash()
	}
}

// After a restore the banks' part may have a bank that the stream has since split.
func TestACharterTakesOnlyWhatTheStreamSays(t *testing.T) {
	o := NewFoundedOutposts(t)[Mars]
	Must(t, name(o, o.Charter("100-199"), "ares"))
	stale, all := o.Banks(), o.Holdings()
	all["north"], all["south"], all["ares"] = ranges(t, "100-149"), ranges(t, "150-199"), entry.AccountRanges{}
	for _, given := range []string{"north", ""} {
		c := stale.Plan(given, all["north"], all, "mars")
		Want(t, "the name, and the accounts that change hands", fmt.Sprint(c.Name, " ", c.Leaving.Count()), "north 0")
	}
}

func ranges(t *testing.T, text string) entry.AccountRanges {
	accounts, err := entry.ParseAccountRanges(text)
	Must(t, err)
	return accounts
}

// Checking each such file hashed all the earlier assignments, so a read took time that grew with their square.
func TestAReadKeepsNoFileForEachAssignment(t *testing.T) {
	all := NewFoundedOutposts(t)
	for i := range 10 {
		all[Mars].Charter(fmt.Sprint(10*i + 1))
	}
	for _, o := range all {
		o.Tick(time.Second)
	}
	Converge(all)
	Converge(all)
	Want(t, "whether the first bank has a position", shown(all[Earth], ledger.Period{})["mars/bank-1 closing"] > 0, true)
	files, _ := all[Earth].FS.List("/ledger/positions")
	files = slices.DeleteFunc(files, func(name string) bool { return strings.HasPrefix(name, "span-") })
	Want(t, fmt.Sprint("the files ", files), len(files), 1)
}

// The restored banks' part lacks the handover, so the successor has the former bank's ID, and with it the keys of its openings.
func TestAfterARestoreASuccessorIsNotGivenTheFormerBanksOpening(t *testing.T) {
	lost, o := NewFoundedOutposts(t)[Mars], NewFoundedOutposts(t)[Mars]
	var bank entry.Bank
	open := func(at *Outpost) ledger.Answer {
		return at.Submit(&ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Mars, 0), Memo: "Bakery", Key: "k"}}})[0]
	}
	for _, at := range []*Outpost{lost, o} {
		bank = at.Charter("100-199")
		Must(t, name(at, bank, "old"))
		Want(t, "the opening", open(at).Account.Number(), 100)
		at.Tick(time.Second)
	}
	Want(t, "whether its retry is a replay", open(o).Replayed, true)
	Must(t, name(lost, bank, "new"))
	lost.Tick(time.Second)
	Must(t, o.Hooks().ComeBack(lost.Entries(o.Count(Mars)+1)))
	o.Tick(time.Second)
	Want(t, "the holdings", holdings(o), "map[new:100-199]")
	Want(t, "the successor's opening", open(o).Reason, ledger.KeyReused)
}

func TestKnownIssueARestoreFromBeforeAMergerLosesABanksKeysForOpenings(t *testing.T) {
	lost, o := NewFoundedOutposts(t)[Mars], NewFoundedOutposts(t)[Mars]
	open := func(at *Outpost, bank entry.Bank) ledger.Answer {
		return at.Submit(&ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Mars, 250), Amount: 50, Key: "k"}}})[0]
	}
	var older entry.Bank
	for _, at := range []*Outpost{lost, o} {
		older = at.Charter("100-199")
		ares := at.Charter("200-299")
		Must(t, name(at, ares, "ares"))
		Want(t, "the opening", open(at, ares).Outcome, ledger.Accepted)
		at.Tick(time.Second)
	}
	Must(t, name(lost, older, "ares"))
	lost.Tick(time.Second)
	Must(t, o.Hooks().ComeBack(lost.Entries(o.Count(Mars)+1)))
	o.Tick(time.Second)
	retry := open(o, o.Charter("100-299"))
	Want(t, "the holdings", holdings(o), "map[ares:100-299]")
	knowntest.ExpectFailure(t, retry.Replayed, "the retry is a new request, and gets %v", retry.Reason)
}
