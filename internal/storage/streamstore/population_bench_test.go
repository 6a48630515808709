package streamstore_test

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
	"meridian.example/meridian/internal/storage/streamstore/index"
)

// BenchmarkBytesAmong20MillionAccounts says where the bytes of b.N payments at earth-1 go. Choose b.N with -benchtime, such as 35000000x.
func BenchmarkBytesAmong20MillionAccounts(b *testing.B) {
	if b.N < block.Size {
		return
	}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	store, err := streamstore.Open(vfs.Default, b.TempDir(), streamstore.Options{Streams: 1}, nil)
	must(err)
	defer store.Close()
	store.SetWritable(block.NewestFormat)
	source := workload.NewPopulation(workload.Config{Seed: 1, Accounts: 20e6}).Source(workload.Reference, 0, 1<<40, workload.PeakRate)
	var naming table.Table[int32] // counts the blocks that name each account
	var coded, withoutAccounts int
	blocks := b.N / block.Size
	for k := range blocks {
		entries := source.Append(nil, block.Size)
		store.Append(0, entries)
		for more := true; more; must(err) {
			more, err = store.Maintain()
		}
		piece, err := store.View().Piece(0, entry.Number(k*block.Size+1), store.View().Count(0), false)
		must(err)
		for _, a := range index.SetOf(entries) {
			*naming.At(a)++
		}
		anonymous := append([]entry.Entry(nil), entries...)
		for i := range anonymous {
			anonymous[i].From, anonymous[i].To = 1, 1
		}
		coded, withoutAccounts = coded+len(piece.Data), withoutAccounts+len(block.NewestFormat.Encode(nil, anonymous, nil))
	}
	// No exact index can take less, even if it is told for free in how many blocks each account is.
	var indexFloor float64
	logFactorial := func(n int) float64 { v, _ := math.Lgamma(float64(n + 1)); return v }
	for _, n := range naming.All() {
		indexFloor += (logFactorial(blocks) - logFactorial(int(*n)) - logFactorial(blocks-int(*n))) / math.Ln2 / 8
	}
	payments := float64(blocks * block.Size)
	b.ReportMetric(float64(coded)/payments, "coded-B")
	b.ReportMetric(float64(withoutAccounts)/payments, "without-accounts-B")
	b.ReportMetric(float64(store.View().Bytes()-int64(coded))/payments, "index-and-models-B")
	b.ReportMetric(indexFloor/payments, "index-floor-B")
}
