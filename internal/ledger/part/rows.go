package part

import (
	"iter"
	"reflect"
	"sync"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/base/wire"
)

// Row is what a part keeps for one account. The zero Row means the same as none.
type Row[R any] interface {
	comparable
	Append(dst []byte) []byte
	// Read gives the row that Append wrote.
	Read(*wire.Reader) R
}

// Rows is a Large part's table of the few accounts that it has to know about. Every replica has them in the same order.
type Rows[R Row[R]] struct {
	table   table.Table[R]
	sum     uint64
	scratch []byte
}

// Accounts lists those that have ever had a row.
func (t *Rows[R]) Accounts() []entry.Account { return t.table.Accounts() }

// Get gives an account's row, or the zero one.
func (t *Rows[R]) Get(id entry.Account) (row R) {
	if found := t.table.Find(id); found != nil {
		row = *found
	}
	return row
}

// Set replaces an account's row.
func (t *Rows[R]) Set(id entry.Account, row R) {
	old := t.table.At(id)
	t.sum += t.hash(id, row) - t.hash(id, *old)
	*old = row
}

func (t *Rows[R]) hash(id entry.Account, row R) uint64 {
	t.scratch = row.Append(t.scratch[:0])
	return xxh3.HashSeed(t.scratch, uint64(id))
}

// Bytes is the memory that the rows take.
func (t *Rows[R]) Bytes() int64 {
	const indexBytes = 14 // an account in a list and a row in the index, with the slack of their slices
	return int64(t.table.Len()) * int64(reflect.TypeFor[R]().Size()+indexBytes)
}

// Hash stands for all the rows.
func (t *Rows[R]) Hash() uint64 { return t.sum }

// Frozen lists the rows as they are now, on the terms of table.List.Freeze.
func (t *Rows[R]) Frozen(lock sync.Locker) iter.Seq2[entry.Account, *R] { return t.table.Freeze(lock) }

// Freeze captures the rows. The result appends their encoding, and takes the lock, which must exclude changes.
func (t *Rows[R]) Freeze(lock sync.Locker) func(dst []byte) []byte {
	count, sum, rows := t.table.Len(), t.sum, t.Frozen(lock)
	return func(dst []byte) []byte {
		dst = wire.Uint(wire.Uint(dst, sum), count)
		var last entry.Account
		for id, row := range rows {
			dst, last = (*row).Append(wire.Int(dst, int64(id)-int64(last))), id
		}
		return dst
	}
}

// Load reads that encoding into an empty table. It fails the reader if the rows are not as they were hashed.
func (t *Rows[R]) Load(in *wire.Reader) {
	var id entry.Account
	var row R
	sum := in.Uint()
	for range in.Count() {
		id += entry.Account(in.Int())
		t.Set(id, row.Read(in))
	}
	if t.sum != sum {
		in.Fail()
	}
}
