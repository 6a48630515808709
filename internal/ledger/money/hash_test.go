package money

import (
	"testing"
	"unsafe"

	"meridian.example/meridian/internal/ledger/fieldtest"
)

func TestAnAccountsHashCoversEveryField(t *testing.T) {
	a := Account{Opened: 1}
	was := a.hash(1)
	// A name's index differs between replicas, and the streams' chains cover the name.
	fieldtest.ChangeEach(t, &a, []string{".name", ".changing", ".check"}, func(field string) {
		if a.hash(1) == was {
			t.Errorf("an account's hash leaves out %s", field)
		}
	})
	if a.hash(2) == was || unsafe.Sizeof(a) != 64 {
		t.Error("an account's hash must cover its id, and an account must fill one cache line")
	}
}
