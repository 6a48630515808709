package banking_test

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/banking"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// manyBanks has banks of four ranges each, with a gap after every range.
func manyBanks(count uint32) *banking.State {
	s := new(banking.State)
	for id := range count {
		var ranges []entry.AccountRange
		for i := range uint32(4) {
			first := 1 + 10*(i*count+id)
			ranges = append(ranges, entry.AccountRange{First: first, Last: first + 4})
		}
		s.Banks = append(s.Banks, banking.Bank{Bank: entry.Bank{ID: id, Accounts: entry.RangesOf(ranges...)}})
	}
	return s
}

func TestTheIndexFindsEachAccountsBank(t *testing.T) {
	s := manyBanks(7)
	for number := range uint32(300) {
		var want *banking.Bank
		for i := range s.Banks {
			if s.Banks[i].Accounts.Has(number) {
				want = &s.Banks[i]
			}
		}
		Want(t, fmt.Sprint("the bank of ", number), s.Of(number), want)
	}
}

func BenchmarkOf(b *testing.B) {
	s := manyBanks(2000)
	for number := uint32(0); b.Loop(); number = (number + 7919) % 80_000 {
		s.Of(number)
	}
}
