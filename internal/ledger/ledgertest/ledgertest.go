// Package ledgertest plants faults in a running ledger, for tests.
package ledgertest

import (
	"reflect"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/money"
)

// AddInMemory changes an account's available balance behind the ledger's back, as bad memory would.
func AddInMemory(l *ledger.Ledger, id entry.Account, amount entry.Amount) {
	fields := reflect.ValueOf(l).Elem()
	mu := (*sync.RWMutex)(fields.FieldByName("mu").Addr().UnsafePointer())
	mu.Lock()
	defer mu.Unlock()
	(*money.Accounts)(fields.FieldByName("accounts").UnsafePointer()).Known(id).Available += amount
}
