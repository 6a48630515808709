package banking_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

func TestBanksShareNoKeys(t *testing.T) {
	o := NewOutpost(t, Earth)
	senders := []entry.Bank{o.Charter("1,100-101"), o.Charter("2,200-201"), {}}
	for _, again := range []bool{false, true} {
		for i, bank := range senders {
			row := ledger.Request{From: Account(Earth, uint32(i+1)), To: Account(Earth, 4), Amount: 1}
			ofRun := row
			ofRun.Key = "01900000-0000-8000-8000-000000000000"
			answers := o.Submit(
				&ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Earth, 0), Key: "k"}}},
				&ledger.Batch{Bank: bank, AnyPayer: true, Atomic: true, Key: "k", Requests: []ledger.Request{row}},
				&ledger.Batch{Bank: bank, RunKeys: true, Requests: []ledger.Request{ofRun}},
			)
			Want(t, "the account", answers[0].Account.Number(), []uint32{100, 200, 202}[i])
			for _, a := range answers {
				Want(t, "the outcome", a.Outcome, ledger.Accepted)
				Want(t, "replayed", a.Replayed, again)
			}
		}
		o.UntilSnapshot()
		o.Crash()
	}
	otherPayer := []ledger.Request{{From: Account(Earth, 100), To: Account(Earth, 4), Amount: 1}}
	Want(t, "a bank's batch from another payer", o.Submit(&ledger.Batch{Bank: senders[0], AnyPayer: true, Atomic: true, Key: "k", Requests: otherPayer})[0].Reason, ledger.KeyReused)
	otherPayer[0].Key = "01900000-0000-8000-8000-000000000001"
	Want(t, "a bank's reference from another payer", o.Submit(&ledger.Batch{Bank: senders[0], RunKeys: true, Requests: otherPayer})[0].Reason, ledger.PayerChanged)
	opening := []ledger.Request{{Kind: entry.Open, To: Account(Earth, 0), Key: "last"}, {Kind: entry.Open, To: Account(Earth, 0), Key: "another"}}
	Want(t, "an opening with no number left", o.Submit(&ledger.Batch{Bank: senders[1], Requests: opening})[1].Reason, ledger.NoAccountNumbers)
}

func TestOpeningBalancesCountTowardsTheLimit(t *testing.T) {
	o := NewOutpost(t, Earth)
	bank := o.Charter("100-199")
	Must(t, o.Control(ledger.Control{Part: banking.Part.Command(banking.Command{Limit: &banking.Limit{Bank: bank, Amount: 100}})}))
	b := &ledger.Batch{Bank: bank}
	for _, amount := range []entry.Amount{60, 60, 40, 0} {
		b.Requests = append(b.Requests, ledger.Request{Kind: entry.Open, To: Account(Earth, 0), Amount: amount, Key: o.NewKey()})
	}
	for i, a := range o.Submit(b) {
		Want(t, "refused for the limit", a.Reason == ledger.DepositLimit, i == 1)
	}
}

func TestNetDepositsFollowTheStreamThroughRewindsAndPowerCuts(t *testing.T) {
	o, chance := NewRewindable(t, Earth), rand.New(rand.NewPCG(1, 2))
	for round := range 30 {
		o.Trade(chance, 40)
		o.Tick(time.Second)
		if accounts := map[int]string{2: "1-2", 5: "3,20-24", 11: "1-2,5-12"}[round]; accounts != "" {
			o.Charter(accounts)
		}
		if count := o.Count(Earth); chance.IntN(3) == 0 {
			o.Cut(Earth, count-entry.Number(chance.Uint64N(min(uint64(count), 90))))
		}
		if chance.IntN(3) == 0 {
			o.LosePower(chance)
		}
		for _, bank := range o.Banks().Banks {
			var net entry.Amount
			for _, e := range o.Held()[Earth][AccountsEach:] {
				if e.From.None() && bank.Accounts.Has(e.To.Number()) {
					net += e.Amount
				} else if e.To.None() && bank.Accounts.Has(e.From.Number()) {
					net -= e.Amount
				}
			}
			Want(t, "the net deposits of "+bank.Accounts.String(), bank.Net, net)
		}
	}
	Want(t, "banks", len(o.Banks().Banks), 2)
}

func TestABankLiftsOnlyItsOwnFreezes(t *testing.T) {
	id := Account(Mars, 1)
	// A step is a freeze or an unfreeze, in capitals if it is an operator's, or a restore that drops the last of them.
	for steps, lifts := range map[string]bool{"f": true, "F": false, "fF": false, "Ff": false, "fuF": false, "FUf": true, "fF-": true, "FUf--": false, "fuFU---": true} {
		o := NewFoundedOutposts(t)[Mars]
		bank := o.Charter("1")
		asBank := func(r ledger.Request) ledger.Answer {
			r.From, r.Key = id, o.NewKey()
			return o.Submit(&ledger.Batch{Bank: bank, Requests: []ledger.Request{r}})[0]
		}
		for _, step := range steps {
			switch r := (ledger.Request{Kind: map[rune]entry.Kind{'f': entry.Freeze, 'u': entry.Unfreeze}[step|' '], From: id}); step {
			case '-':
				o.Tick(time.Second)
				keep := Uncut()
				keep[Mars] = o.Count(Mars) - 1
				Must(t, o.Hooks().Rewind(uint64(len(o.Log)), keep))
			case 'F', 'U':
				Want(t, steps, o.Request(r).Outcome, ledger.Accepted)
			default:
				Want(t, steps, asBank(r).Outcome, ledger.Accepted)
			}
		}
		o.UntilSnapshot()
		o.Crash()
		for _, r := range []ledger.Request{{Kind: entry.Unfreeze}, {Kind: entry.Close, To: Account(Mars, 2)}} {
			a := asBank(r)
			Want(t, steps+": accepted, and refused for the freeze", [2]bool{a.Outcome == ledger.Accepted, a.Reason == request.FrozenByOperator}, [2]bool{lifts, !lifts})
		}
	}
}

func TestTheKeyThatEndsAHoldIsShownOnlyToTheBankThatSentIt(t *testing.T) {
	o := NewFoundedOutposts(t)[Mars]
	payers, payees := o.Charter("1"), o.Charter("2")
	for _, end := range []ledger.Request{
		{Kind: request.Capture, Amount: 1, Key: "a"}, {Kind: request.Capture, Amount: 1, Key: "B", ByPayee: true},
		{Kind: entry.Void, Key: "c"}, {Kind: entry.Void, Key: "D", ByPayee: true},
	} {
		end.From, end.To = Account(Mars, 1), Account(Mars, 2)
		hold := ledger.Request{Kind: entry.Hold, From: end.From, To: end.To, Amount: 5, Release: ledger.ReleaseAfter(Day), Key: "h" + end.Key}
		end.Of = new(o.Submit(&ledger.Batch{Requests: []ledger.Request{hold}})[0].ID(Mars))
		Want(t, end.Key, o.Submit(&ledger.Batch{Requests: []ledger.Request{end}})[0].Outcome, ledger.Accepted)
	}
	both := entry.RangesOf(entry.AccountRange{First: 1, Last: 2})
	for accounts, want := range map[entry.AccountRanges]string{payers.Accounts: ",ha,a,hB,,hc,c,hD,,", payees.Accounts: ",,,,B,,,,D,", both: ",ha,a,hB,B,hc,c,hD,D,"} {
		cursor, err := o.FeedCursor(ledger.Bound{Position: 1})
		Must(t, err)
		page, err := o.FeedOfAll(accounts, cursor, 100)
		Must(t, err)
		keys := ","
		for _, row := range page.Rows[accounts.Count():] { // after the openings
			keys += row.Key + ","
		}
		Want(t, "the keys of "+accounts.String(), keys, want)
	}
}

// restore takes an outpost through a restore from the data that it has.
func restore(t *testing.T, o *Outpost, life entry.Incarnation) {
	o.Tick(time.Second)
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life, KeepTokens: true}}))
	s := o.Summary()
	decided := closing.Closing{ID: uint64(life), Needs: make([]closing.Prefix, len(s.Usable)), Cuts: []closing.Cut{{Stream: o.Self, Count: o.Count(o.Self), Opens: life}}}
	Must(t, o.Control(ledger.Control{Move: &closing.Move{LastClosing: s.Closings.ID(), Learn: &decided}}))
	o.Tick(time.Second)
}

func command(t *testing.T, o *Outpost, c banking.Command) {
	Must(t, o.Control(ledger.Control{Part: banking.Part.Command(c)}))
}

func TestAfterARestoreABankGetsOnlyNumbersThatAreKnownToBeUnused(t *testing.T) {
	o := NewOutpost(t, Mars)
	bank := o.Charter("100-199")
	opens := func(what string, bank entry.Bank, named, want uint32) {
		t.Helper()
		a := o.Submit(&ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Mars, named), Key: o.NewKey()}}})[0]
		Want(t, what, a.Account.Number(), want)
		Want(t, what+" is refused", a.Reason == ledger.NoAccountNumbers, want == 0)
	}
	unused := func(first, last uint32) {
		command(t, o, banking.Command{Unused: &banking.Unused{Bank: bank, Numbers: entry.RangesOf(entry.AccountRange{First: first, Last: last})}})
	}
	opens("the first account", bank, 0, 100)
	restore(t, o, 7)
	opens("one after the restore", bank, 0, 0)
	opens("one of a bank that the copy lacked", o.Charter("200-299"), 0, 0)
	opens("one that the bank names", bank, 101, 101)
	unused(199, 199)
	o.UntilSnapshot()
	o.Crash()
	opens("the unused number", bank, 0, 199)
	opens("one beyond it", bank, 0, 0)
	unused(150, 199)
	opens("one of more unused numbers", bank, 0, 150)
	restore(t, o, 8)
	opens("one after a second restore", bank, 0, 0)
}

func TestAfterARestoreABankDepositsNothingUntilItIsGivenALimit(t *testing.T) {
	o := NewOutpost(t, Mars)
	o.Writes = ledger.Format5
	unlimited := o.Charter("2")
	o.Writes = ledger.NewestFormat
	limited := o.Charter("1")
	Want(t, "the older bank's limit", new(o.Banks()).Of(2).Limit, nil)
	command(t, o, banking.Command{Limit: &banking.Limit{Bank: limited, Amount: 500}})
	o.Request(ledger.Request{Kind: entry.Withdrawal, From: Account(Mars, 1), Amount: 10})
	restore(t, o, 7)
	for bank, room := range map[entry.Bank]entry.Amount{limited: 110, unlimited: 100} {
		refused := func(amount entry.Amount) bool {
			r := ledger.Request{Kind: entry.Deposit, To: Account(Mars, bank.Accounts.At(0)), Amount: amount, Key: o.NewKey()}
			return o.Submit(&ledger.Batch{Bank: bank, Requests: []ledger.Request{r}})[0].Reason == ledger.DepositLimit
		}
		Want(t, "refused under the copy's limit", refused(1), true)
		command(t, o, banking.Command{Limit: &banking.Limit{Bank: bank, Amount: 100}})
		Want(t, "refused beyond the new limit", refused(room+1), true)
		Want(t, "refused within it", refused(room), false)
	}
}

func TestAnOpeningThatLostItsKeyStopsOnlyItsOwnBank(t *testing.T) {
	lost, o := NewOutpost(t, Mars), NewOutpost(t, Mars)
	open := func(at *Outpost, bank entry.Bank) ledger.Answer {
		return at.Submit(&ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Mars, 0), Memo: "Bakery", Key: "k"}}})[0]
	}
	open(lost, lost.Charter("100-199"))
	lost.Tick(time.Second)
	same, other := o.Charter("100-199"), o.Charter("200-299")
	Must(t, o.Hooks().ComeBack(lost.Entries(AccountsEach+1)))
	o.Tick(time.Second)
	Want(t, "its retry", open(o, same).Reason, ledger.PossibleDuplicate)
	Want(t, "another bank's opening", open(o, other).Outcome, ledger.Accepted)
}

func TestAPossibleDuplicateListsNoOtherBanksOpenings(t *testing.T) {
	opening := func(bank entry.Bank, key int) *ledger.Batch {
		return &ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Mars, 0), Memo: "Bakery", Key: fmt.Sprint(key)}}}
	}
	for others, want := range map[int]struct{ listed, count int }{1: {1, 1}, ledger.MaxListedMatches - 1: {1, 1}, ledger.MaxListedMatches: {1, 1}, 100: {1, 1}} {
		lost, o := NewOutpost(t, Mars), NewOutpost(t, Mars)
		own, other := lost.Submit(opening(lost.Charter("100-199"), 0))[0], lost.Charter("200-299")
		for key := range others {
			lost.Submit(opening(other, key))
		}
		lost.Tick(time.Second)
		same := o.Charter("100-199")
		Must(t, o.Hooks().ComeBack(lost.Entries(AccountsEach+1)))
		o.Tick(time.Second)
		retry := o.Receipt(opening(same, 0))
		Want(t, "its retry", retry.Answers[0].Reason, ledger.PossibleDuplicate)
		if m := retry.Matches[0]; m.Count != want.count || len(m.Newest) != want.listed || want.listed > 0 && m.Newest[0].ID.Number != own.Number {
			t.Errorf("its opening was entry %d, and after %d of another bank's it is shown %+v", own.Number, others, m)
		}
	}
}

func TestAnOpeningMatchesJustThoseInItsBanksRanges(t *testing.T) {
	opening := func(bank entry.Bank, number uint32, key string) *ledger.Batch {
		return &ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Mars, number), Amount: 1, Memo: "Bakery", Key: key}}}
	}
	lost, o, chance := NewOutpost(t, Mars), NewOutpost(t, Mars), rand.New(rand.NewPCG(5, 6))
	draw := func() uint32 { return 20 + chance.Uint32N((entry.MaxAccountNumber-20)>>chance.IntN(20)) }
	opened := map[uint32]bool{entry.MaxAccountNumber: true}
	for len(opened) < 100 {
		opened[draw()] = true
	}
	for number := range opened {
		lost.Submit(opening(entry.Bank{}, number, lost.NewKey()))
	}
	lost.Tick(time.Second)
	refused := o.Charter("10-19")
	command(t, o, banking.Command{Limit: &banking.Limit{Bank: refused}})
	o.Submit(opening(refused, 0, "refused"))
	Must(t, o.Hooks().ComeBack(lost.Entries(AccountsEach+1)))
	o.Tick(time.Second)
	for _, key := range []string{"refused", "new"} {
		Want(t, "the answer of a bank that has none of them", o.Submit(opening(refused, 0, key))[0].Reason, ledger.DepositLimit)
	}
	for i := range 50 {
		a, b, want := draw(), draw(), 0
		if i == 0 {
			a, b = 1, entry.MaxAccountNumber
		}
		bank := o.Charter(fmt.Sprint(min(a, b), "-", max(a, b)))
		for number := range opened {
			if bank.Accounts.Has(number) {
				want++
			}
		}
		matches := o.Receipt(opening(bank, 0, o.NewKey())).Matches
		matches = append(matches, request.Matches{})
		Want(t, "the matches in "+bank.Accounts.String(), matches[0].Count, want)
	}
}
