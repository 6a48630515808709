package money

import (
	"testing"
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/fieldtest"
)

func TestAnAccountsHashCoversEveryField(t *testing.T) {
	a := Account{Opened: 1}
	hash := func(id entry.Account) uint64 {
		h := new(highWords).hashes(id, &a)
		return h.accounts + h.credits
	}
	was := hash(1)
	// A name's index differs between replicas, and the streams' chains cover the name.
	fieldtest.ChangeEach(t, &a, []string{".name", ".flags", ".check"}, func(field string) {
		if hash(1) == was {
			t.Errorf("an account's hash leaves out %s", field)
		}
	})
	if hash(2) == was || unsafe.Sizeof(a) != 56 {
		t.Error("an account's hash must cover its id, and an account must take 56 bytes")
	}
}
