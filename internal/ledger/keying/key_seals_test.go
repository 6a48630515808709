package keying_test

import (
	"io"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/disk"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestKeysSayWhereTheyBelong(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Tick(0)
	o.Pay(Account(Earth, 1), Account(Earth, 2), 1)
	o.UntilSnapshot()
	plain, tables := false, 0
	for _, file := range o.LastSnapshot.Files {
		if !strings.HasSuffix(file.Name, ".keys") {
			continue
		}
		tables++
		f, err := o.FS.Open("/ledger/" + file.Name)
		Must(t, err)
		data, err := io.ReadAll(f)
		Must(t, err)
		Must(t, f.Close())
		for size := range data {
			plain = plain || disk.Sum(data[:size]) == disk.SealedSum
		}
	}
	Want(t, "the tables", tables, 1)
	Want(t, "whether the first page has a plain checksum", plain, false)
}
