package books

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestARunningBalanceIsLeftOutWhileItLacksASpentCredit(t *testing.T) {
	var r Running
	spender, shop := entry.NewAccount(0, 1), entry.NewAccount(0, 2)
	r.Open(spender, 0)
	r.Open(shop, 0)
	if from, to := r.Post(&entry.Entry{From: spender, To: shop, Amount: 4}); from != nil || *to != 4 {
		t.Errorf("after the debit the balances are %v and %d", from, *to)
	}
	if _, to := r.Post(&entry.Entry{To: spender, Amount: 5}); *to != 1 {
		t.Errorf("after the credit the balance is %d", *to)
	}
}

func TestStatementsAreRegroupedWhateverFitsInMemory(t *testing.T) {
	chance, page := rand.New(rand.NewPCG(1, 1)), new(api.Books)
	parties := []string{"earth-1:1", "earth-1:3", "earth-1:4", "earth-1:2", "mars:1", ""}
	for i := range 500 {
		page.Entries = append(page.Entries, &api.Entry{Number: uint64(i + 1), From: parties[chance.IntN(6)], To: parties[chance.IntN(6)], AmountMinor: chance.Int64N(9)})
	}
	var want []string
	for _, account := range []string{"earth-1:1", "earth-1:3", "earth-1:4", "earth-1:9"} {
		a := &api.Books_Account{Account: account, OpeningMinor: 100, ClosingMinor: 100}
		want = append(want, fmt.Sprint(account, 0, false, 100))
		for _, e := range page.Entries {
			if e.To == account {
				a.ClosingMinor += e.AmountMinor
			}
			if e.From == account {
				a.ClosingMinor -= e.AmountMinor
			}
			if e.To == account || e.From == account {
				want = append(want, fmt.Sprint(account, e.Number, false, a.ClosingMinor))
			}
		}
		page.Accounts, want = append(page.Accounts, a), append(want, fmt.Sprint(account, 0, true, a.ClosingMinor))
	}
	read := func(runBytes int, backwards bool) (got []string, _ error) {
		s := Statements{Network: network.Scaled(5, 1), sorter: sorter{runBytes: runBytes, Backwards: backwards}}
		defer s.Close()
		pages := []*api.Books{page}
		if backwards {
			pages = []*api.Books{{Entries: slices.Clone(page.Entries)}, {Accounts: page.Accounts}}
			slices.Reverse(pages[0].Entries)
		}
		for _, page := range pages {
			if err := s.Add(page, 0); err != nil {
				return nil, err
			}
		}
		for line, err := range s.Lines() {
			if err != nil {
				return nil, err
			}
			got = append(got, fmt.Sprint(line.Account.Account, line.Entry.GetNumber(), line.Closing, line.Balance))
		}
		return got, nil
	}
	for _, runBytes := range []int{1, 700, 0} {
		for _, backwards := range []bool{false, true} {
			if got, err := read(runBytes, backwards); err != nil || !slices.Equal(got, want) {
				t.Errorf("with runs of %d bytes, backwards %v: %v\n%v, want\n%v", runBytes, backwards, err, got, want)
			}
		}
	}
	page.Accounts[1].ClosingMinor++
	if _, err := read(0, false); err == nil {
		t.Error("books that don't add up were taken")
	}
}
