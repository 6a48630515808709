package restoring_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/restoring"
)

func TestACopysEntriesAreFoundThoughRemadeWithDatesInDoubt(t *testing.T) {
	const shared = 10
	was, is, doubt := Account(Mars, 7), Account(Mars, 70), entry.Extras{}.WithDoubt(true)
	stream := []entry.Entry{
		{Kind: entry.Open, To: is, Memo: "Ada", Stamp: 91, AcceptedAt: 90, Extras: doubt},
		{Kind: entry.Cover, To: is, Amount: 1, Stamp: 92, AcceptedAt: 90, Extras: doubt},
		{Kind: entry.Deposit, To: is, Amount: 5, Stamp: 93, AcceptedAt: 90, Extras: doubt},
		{Kind: entry.Deposit, To: is, Amount: 7, Stamp: 94, AcceptedAt: 90, Extras: doubt},
	}
	remade := restoring.NewRemade(Mars, nil, shared)
	for i, e := range []entry.Entry{{Kind: entry.Open, To: was, Memo: "Ada"}, {Kind: entry.Deposit, To: was, Amount: 5}, {Kind: entry.Deposit, To: was, Amount: 6}} {
		has, err := remade.Has(e, func(id entry.ID) (entry.Entry, error) { return stream[id.Number-shared-1], nil })
		if err != nil || has != (i < 2) {
			t.Errorf("the copy's entry %d is found: %v, %v", i, has, err)
		}
	}
}
