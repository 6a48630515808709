package ledger_test

import (
	"io"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger"
)

// Replicas of earlier releases may be sent a snapshot's tables.
func TestKeysSayWhereTheyBelongOnlyFromFormat4(t *testing.T) {
	for _, format := range []ledger.Format{ledger.Format3, ledger.Format4} {
		o := newOutpost(t, earth)
		o.format = format
		o.tick(0)
		o.pay(account(earth, 1), account(earth, 2), 1)
		o.untilSnapshot()
		plain := false
		for _, file := range o.snapshot.Files {
			if !strings.HasSuffix(file.Name, ".keys") {
				continue
			}
			f, err := o.fs.Open("/ledger/" + file.Name)
			must(t, err)
			data, err := io.ReadAll(f)
			must(t, err)
			must(t, f.Close())
			for size := range data {
				plain = plain || disk.Sum(data[:size]) == disk.SealedSum
			}
		}
		want(t, "whether the first page has a plain checksum", plain, format < ledger.Format4)
	}
}
