package finding

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var benchPayments = flag.Int64("payments", 10_000_000, "how many payments BenchmarkCandidates indexes")

// BenchmarkCandidates leaves out the reading of the candidates, whose pages it counts.
func BenchmarkCandidates(b *testing.B) {
	const perPage = 150
	dir, log := b.TempDir(), &madeUpLog{seed: 1, pages: *benchPayments / perPage, perPage: perPage}
	x, start := New(vfs.Default, dir, 0), time.Now()
	defer x.Close()
	build(b, x, log)
	building, pages := time.Since(start), 0
	for b.Loop() {
		pages += len(candidates(b, x, log, log.details(rand.Int64N(log.pages), 1).UETR.String()))
	}
	var bytes int64
	for k := range x.whole + 1 {
		if info, err := os.Stat(filepath.Join(dir, segmentName(k))); err == nil {
			bytes += info.Size()
		}
	}
	b.ReportMetric(float64(pages)/float64(b.N), "pages/op")
	b.ReportMetric(float64(bytes)/float64(*benchPayments), "bytes/payment")
	b.ReportMetric(float64(building.Nanoseconds())/float64(*benchPayments), "build-ns/payment")
}
