package vault

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkAge measures what one more snapshot costs a vault with as many files and extents as after one year and after ten.
// An extent has 64 bytes in place of 4 MiB, so only the bytes of manifests and lists count. Run it with -benchtime 1x.
func BenchmarkAge(b *testing.B) {
	for _, years := range []int{1, 10} {
		b.Run(fmt.Sprint("years=", years), func(b *testing.B) {
			const snapshots = 5
			a := newAgeingVault(b)
			a.extentBytes = 64
			for i := range 1200 * years {
				a.grow(fmt.Sprint("old-", i), 35*64)
			}
			send := func() {
				for stream := range 8 {
					a.grow(fmt.Sprint("stream-", stream), 2)
				}
				delete(a.files, fmt.Sprint("accounts-", a.number-1))
				a.grow(fmt.Sprint("accounts-", a.number), 20)
				a.must(a.send())
			}
			for range 3 {
				send()
			}
			a.store.put, a.store.got, a.store.listed = 0, 0, 0
			began := time.Now()
			for range snapshots {
				send()
			}
			b.ReportMetric(time.Since(began).Seconds()*1e3/snapshots, "ms")
			m, err := a.getManifest(a.kept[0])
			a.must(err)
			b.ReportMetric(float64(m.size)/1024, "manifest-KiB")
			b.ReportMetric(float64(a.store.put)/1024/snapshots, "put-KiB")
			b.ReportMetric(float64(a.store.got)/1024/snapshots, "got-KiB")
			b.ReportMetric(float64(a.store.listed)/snapshots, "listed")
		})
	}
}
