package keying_test

import (
	"io"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// Replicas of earlier releases may be sent a snapshot's tables.
func TestKeysSayWhereTheyBelongOnlyFromFormat4(t *testing.T) {
	for _, format := range []ledger.Format{ledger.Format3, ledger.Format4} {
		o := NewOutpost(t, Earth)
		o.Writes = format
		o.Tick(0)
		o.Pay(Account(Earth, 1), Account(Earth, 2), 1)
		o.UntilSnapshot()
		plain := false
		for _, file := range o.LastSnapshot.Files {
			if !strings.HasSuffix(file.Name, ".keys") {
				continue
			}
			f, err := o.FS.Open("/ledger/" + file.Name)
			Must(t, err)
			data, err := io.ReadAll(f)
			Must(t, err)
			Must(t, f.Close())
			for size := range data {
				plain = plain || disk.Sum(data[:size]) == disk.SealedSum
			}
		}
		Want(t, "whether the first page has a plain checksum", plain, format < ledger.Format4)
	}
}
