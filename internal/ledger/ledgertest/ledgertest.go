// Package ledgertest plants faults in a running ledger, for tests.
package ledgertest

import (
	"reflect"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// AddInMemory changes an account's available balance behind the ledger's back, as bad memory would.
func AddInMemory(l *ledger.Ledger, id entry.Account, amount entry.Amount) {
	fields := reflect.ValueOf(l).Elem()
	mu := (*sync.RWMutex)(fields.FieldByName("mu").Addr().UnsafePointer())
	mu.Lock()
	defer mu.Unlock()
	table := fields.FieldByName("accounts").FieldByName("Table")
	for i, ids := 0, table.FieldByName("accounts"); i < ids.Len(); i++ {
		if entry.Account(ids.Index(i).Uint()) == id {
			*(*entry.Amount)(table.FieldByName("values").Index(i).FieldByName("available").Addr().UnsafePointer()) += amount
		}
	}
}
