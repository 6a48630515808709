package money

import (
	"testing"
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/fieldtest"
)

func TestAnAccountsHashAndCheckCoverEveryField(t *testing.T) {
	for _, linear := range []bool{false, true} {
		a, as := Account{Opened: 1}, Accounts{linear: linear}
		hash := func(id entry.Account) uint64 {
			accounts, credits := as.hashRow(id, &a, words{})
			return accounts + credits
		}
		was, check := hash(1), a.parity(1, words{})
		// A name's index differs between replicas, and the streams' chains cover the name.
		fieldtest.ChangeEach(t, &a, []string{".name", ".flags", ".check"}, func(field string) {
			if hash(1) == was || a.parity(1, words{}) == check {
				t.Errorf("an account's hash or check leaves out %s", field)
			}
		})
		if hash(2) == was || unsafe.Sizeof(a) != 56 {
			t.Error("an account's hash must cover its id, and an account must take 56 bytes")
		}
	}
}
