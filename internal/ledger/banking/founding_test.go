package banking_test

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/formats"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/part"
)

func TestANewBankInheritsNoKeys(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = formats.V5
	for i, accounts := range []string{"1-4,100-199", "1-3,100-199", "1-2,100-199"} {
		bank := o.Charter(accounts)
		row := ledger.Request{From: Account(Earth, uint32(4-i)), To: Account(Earth, 1), Amount: 1}
		ofRun := row
		ofRun.Key = "01900000-0000-8000-8000-000000000000"
		for _, a := range o.Submit(
			&ledger.Batch{Bank: bank, Requests: []ledger.Request{{Kind: entry.Open, To: Account(Earth, 0), Key: "k"}}},
			&ledger.Batch{Bank: bank, AnyPayer: true, Atomic: true, Key: "k", Requests: []ledger.Request{row}},
			&ledger.Batch{Bank: bank, RunKeys: true, Requests: []ledger.Request{ofRun}},
		) {
			Want(t, "accepted as new for "+accounts, a.Outcome == ledger.Accepted && !a.Replayed, true)
		}
		o.Writes = formats.V6
		o.UntilSnapshot()
		o.Crash()
	}
}

func numbers(first, last uint32) entry.AccountRanges {
	return entry.RangesOf(entry.AccountRange{First: first, Last: last})
}

func TestABankWhoseLimitNeverArrivedCreatesNoMoney(t *testing.T) {
	s, env := new(banking.State), part.Env{Format: formats.V6}
	Must(t, s.Apply(env, &banking.Command{Begin: numbers(1, 9)}))
	Must(t, s.Apply(env, &banking.Command{Finish: &banking.Finish{}}))
	Want(t, "whether it may deposit", s.Allows(1, 1), false)
}

// A tail's keys come back, so a bank that did not would leave them to the next bank with its ID.
func TestABankComesBackFromATail(t *testing.T) {
	s, env := new(banking.State), part.Env{Format: formats.V6, Index: 8}
	Must(t, s.Apply(env, &banking.Command{Begin: numbers(1, 9)}))
	finish := &banking.Command{Finish: &banking.Finish{Index: 7}}
	Want(t, "whether another draft's end is refused", s.Apply(env, finish) != nil, true)
	env.InTail = true
	Must(t, s.Apply(env, finish))
}

func TestTheBanksKeptJSONIsAlwaysCurrent(t *testing.T) {
	s, env, chance := new(banking.State), part.Env{Format: formats.V6}, rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		n := 1 + chance.Uint32N(40)
		var bank entry.Bank
		if b := s.Of(n); b != nil {
			bank = b.Bank
		}
		commands := []banking.Command{
			{Begin: numbers(n, n+chance.Uint32N(12))}, {Finish: &banking.Finish{Earlier: 3}},
			{Limit: &banking.Limit{Bank: bank, Amount: entry.Amount(n)}}, {Unused: &banking.Unused{Bank: bank, Numbers: numbers(n, n)}},
		}
		switch i := chance.IntN(7); i {
		case 4:
			s.Book(&entry.Entry{Kind: entry.Deposit, To: Account(Earth, n), Amount: 5})
		case 5:
			s.Dropped(banking.Sums{bank.ID: 1})
		case 6:
			s.Restore(env)
		default:
			_ = s.Apply(env, &commands[i]) // many are refused
		}
		want, err := json.Marshal(s)
		Must(t, err)
		text, hash := s.JSON()
		Want(t, "the text", string(text), string(want))
		Want(t, "its hash", hash, xxh3.Hash(want))
	}
}

func TestAStepEncodesOnlyTheBanksThatHaveChanged(t *testing.T) {
	set := part.NewSet([]part.Kind{banking.Part})
	s := banking.Part.In(set)
	for n := range uint32(300) {
		Must(t, s.Apply(part.Env{}, &banking.Command{Begin: numbers(n+1, n+1)}))
		Must(t, s.Apply(part.Env{}, &banking.Command{Finish: &banking.Finish{}}))
	}
	allocations := testing.AllocsPerRun(10, func() {
		s.Book(&entry.Entry{Kind: entry.Deposit, To: Account(Earth, 7), Amount: 1})
		set.AppendHashes(nil)
	})
	if allocations > 50 {
		t.Errorf("hashing 300 banks after one deposit takes %.0f allocations", allocations)
	}
}

func TestFormat5sBanksKeepTheirLimits(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = formats.V5
	unlimited := o.Charter("1")
	command(t, o, banking.Command{Limit: &banking.Limit{Bank: o.Charter("2-3"), Amount: 500}})
	command(t, o, banking.Command{Begin: numbers(3, 4)})
	command(t, o, banking.Command{Finish: &banking.Finish{Index: o.Banks().Draft.Index}})
	redrawn := new(o.Banks()).Of(3).Bank
	for _, o.Writes = range []formats.Format{formats.V5, formats.V6} {
		for bank, want := range map[entry.Bank]ledger.Reason{unlimited: 0, redrawn: ledger.DepositLimit} {
			r := ledger.Request{Kind: entry.Deposit, To: Account(Earth, bank.Accounts.At(0)), Amount: 1, Key: o.NewKey()}
			Want(t, "the deposit of the bank with "+bank.Accounts.String(), o.Submit(&ledger.Batch{Bank: bank, Requests: []ledger.Request{r}})[0].Reason, want)
		}
	}
}
