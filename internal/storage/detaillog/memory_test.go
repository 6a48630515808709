package detaillog

import (
	"fmt"
	"strings"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
)

// A record that repeats the last takes a few bits, so one page can stand for megabytes.
func TestAReaderKeepsFewBytesOfPagesWhoseLongTextsRepeat(t *testing.T) {
	long := strings.Repeat("火", 130)
	for name, text := range map[string]func(uint64) string{
		"the same":     func(uint64) string { return long },
		"with a count": func(key uint64) string { return fmt.Sprintf("%s%08d", long, key) },
	} {
		t.Run(name, func(t *testing.T) {
			l := openLog(t, vfs.NewMem(), nil)
			for key := uint64(1); key <= 20*mostRecords; key++ {
				must(t, l.Add(ownSource, &Record{Key: key, Details: entry.Details{Remittance: text(key)}}))
			}
			l.Flush()
			r := l.Reader()
			defer r.Close()
			for key := uint64(1); key <= 20*mostRecords; key += 1000 {
				got, _, err := r.Find(ownSource, key)
				if must(t, err); got.Remittance != text(key) {
					t.Fatalf("record %d has %q", key, got.Remittance)
				}
			}
			texts, kept := map[*byte]bool{}, 0
			for _, page := range r.cache.pages {
				for _, record := range page.Records {
					if kept += int(unsafe.Sizeof(record)); !texts[unsafe.StringData(record.Remittance)] {
						texts[unsafe.StringData(record.Remittance)], kept = true, kept+len(record.Remittance)
					}
				}
			}
			if kept > 2*cachedBytes || text(1) == text(2) && len(texts) > len(r.cache.pages) {
				t.Errorf("it keeps %d bytes, and %d texts of %d pages", kept, len(texts), len(r.cache.pages))
			}
		})
	}
}
