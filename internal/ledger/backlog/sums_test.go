package backlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/streamstore"
)

func TestASpanLeavesTheAccountsBeyondItsBoundToTheirEntries(t *testing.T) {
	const count = mostAccounts + 5000
	fs := vfs.NewMem()
	store, err := streamstore.Open(fs, "/streams", streamstore.Options{Streams: 1}, nil)
	if err != nil {
		t.Fatal(err)
	}
	sweep := make([]entry.Entry, count)
	for i := range sweep { // the payees come in no order
		sweep[i] = entry.Entry{Stamp: entry.Stamp(i + 1), From: 1, To: entry.Account(2 + i*7919%count), Amount: 1}
	}
	store.Append(0, sweep)
	sums, now := Open(fs, "/backlog", count), State{View: store.View(), Final: []entry.Number{0}}
	for sums.Work(now) {
		continue
	}
	for id, want := range map[entry.Account]entry.Amount{1: -count, sweep[0].To: 1, sweep[count-1].To: 0, count + 2: 0} {
		sum, rest := sums.Change(now.View, 0, id, entry.Range{First: 1, Last: count})
		if leftOut := rest[0].Last == count; sum != want || leftOut != (want == 0) {
			t.Errorf("account %d has the sum %d, without %v", id, sum, rest)
		}
	}
}
