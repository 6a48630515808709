package sheet_test

import (
	"bytes"
	"fmt"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet"
)

// BenchmarkAccounts reads a sheet of b.N accounts.
func BenchmarkAccounts(b *testing.B) {
	text := []byte("account,name,balance\n")
	for n := 1; n <= b.N; n++ {
		text = fmt.Appendf(text, "earth-1:%d,Holder %d,%d.%02d\n", n, n, 1000+n%5000, n%100)
	}
	b.ResetTimer()
	if rows, _, err := sheet.Accounts(bytes.NewReader(text), network.Reference(), sheet.Options{}); err != nil || len(rows) != b.N {
		b.Fatal(len(rows), err)
	}
}
