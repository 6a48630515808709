package dating

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/storage/calendar"
)

// Reads stand for time here, since they don't depend on the machine. See journal/bugs/feed-rescans-dated-payments.md.
func TestKnownIssueAFeedReadsEveryOldDatedPaymentAtEachRelease(t *testing.T) {
	shop := entry.NewAccount(0, 1)
	readsToFindTheLastOf := func(payments int) (reads int) {
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				reads++
			}
			return nil
		}))
		c, err := calendar.Open(fs, "/dated", calendar.Options{InMemory: 16}, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		for i := range payments {
			c.Add(underPayee(calendar.Record{Place: calendar.Place{Stamp: entry.Stamp(i + 1)}, Time: entry.Time(i + 1), Amount: 1, Account: shop}))
		}
		filed, err := c.Begin()(nil)
		if err != nil {
			t.Fatal(err)
		}
		c.Install(filed)
		upTo := func(n int) entry.Reach { return entry.Reach{Time: entry.Time(n), Last: entry.AnyStamp} }
		reads = 0
		found := 0
		for _, err := range ReleasedTo(c.View, shop, upTo(payments-1), upTo(payments), 0) {
			if found++; err != nil {
				t.Fatal(err)
			}
		}
		if found != 1 || reads == 0 {
			t.Fatalf("it found %d payments in %d reads", found, reads)
		}
		return reads
	}
	few, many := readsToFindTheLastOf(1000), readsToFindTheLastOf(100_000)
	knowntest.ExpectFailure(t, many <= 10*few, "one release takes %d reads after 1,000 dated payments, and %d after 100,000", few, many)
}
