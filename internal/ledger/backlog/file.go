package backlog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// pageAccounts makes a page of about 4 KiB.
const pageAccounts = 1024

// file is one span's sums: pages of accounts in order, and then an index with each page's last account and size.
// It is never synced, since only the process that wrote it reads it.
type file struct {
	name  string
	index record.Span
	// unnamed is errLeftOut if the span may have accounts that the file lacks.
	unnamed error
}

var errLeftOut = errors.New("the account was not summed")

func writeFile(fs vfs.FS, dir, name string, sums *table.Table[entry.Amount]) (_ file, err error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return file{}, err
	}
	defer func() {
		if err != nil {
			_ = fs.Remove(fs.PathJoin(dir, name))
		}
	}()
	f, err := record.Create(fs, dir, name)
	if err != nil {
		return file{}, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	batch := f.Batch(record.Start, nil)
	var index, page []byte
	for accounts := range slices.Chunk(slices.Sorted(slices.Values(sums.Accounts())), pageAccounts) {
		var last entry.Account
		page = page[:0]
		for _, id := range accounts {
			page, last = wire.Int(wire.Uint(page, id-last), *sums.Find(id)), id
		}
		index = wire.Uint(wire.Uint(index, last), uint64(batch.Add(page).Size))
		if err := batch.Write(); err != nil {
			return file{}, err
		}
	}
	written := file{name: name, index: batch.Add(index)}
	if sums.Len() == mostAccounts {
		written.unnamed = errLeftOut
	}
	return written, batch.Write()
}

// lookUp gives 0 for an account that the span doesn't name.
func (f file) lookUp(fs vfs.FS, dir string, id entry.Account) (entry.Amount, error) {
	open, err := record.Open(fs, dir, f.name, f.index.End())
	if err != nil {
		return 0, err
	}
	defer open.Close()
	var buf []byte
	data, err := open.Read(f.index, &buf)
	if err != nil {
		return 0, err
	}
	page, found := record.Span{Offset: record.Start}, false
	for in := (wire.Reader{Rest: data}); len(in.Rest) > 0 && !found; {
		found = entry.Account(in.Uint()) >= id
		page = record.Span{Offset: page.End(), Size: int64(in.Uint())}
	}
	if !found {
		return 0, f.unnamed
	}
	data, err = open.Read(page, &buf)
	for in, account := (wire.Reader{Rest: data}), entry.Account(0); len(in.Rest) > 0; {
		account += entry.Account(in.Uint())
		if sum := entry.Amount(in.Int()); account == id {
			return sum, nil
		}
	}
	return 0, cmp.Or(err, f.unnamed)
}
