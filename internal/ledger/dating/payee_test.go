package dating

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/calendar"
)

var shop = entry.NewAccount(0, 1)

// shopsCalendar has the dated payments to one account, and counts its reads. They stand for time, since they don't depend on the machine.
type shopsCalendar struct {
	*testing.T
	*calendar.Calendar
	fs       vfs.FS
	payments []calendar.Record
	reads    int
}

// fileForShop files payments with the stamps 1 to count.
func fileForShop(t *testing.T, count int, draw func(stamp int) (entry.Time, entry.Outpost)) *shopsCalendar {
	s := &shopsCalendar{T: t}
	s.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			s.reads++
		}
		return nil
	}))
	s.open(nil)
	for stamp := 1; stamp <= count; stamp++ {
		release, stream := draw(stamp)
		s.payments = append(s.payments, underPayee(calendar.Record{Place: calendar.Place{Stamp: entry.Stamp(stamp)}, Time: release, Stream: stream, Amount: 1, Account: shop}))
	}
	filed, err := s.Begin()(slices.Clone(s.payments))
	s.must(err)
	s.Install(filed)
	return s
}

func (s *shopsCalendar) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *shopsCalendar) open(manifest []byte) {
	c, err := calendar.Open(s.fs, "/dated", calendar.Options{InMemory: 16}, manifest)
	s.must(err)
	s.Cleanup(func() { s.must(c.Close()) })
	s.Calendar = c
}

// follow checks a feed's step from one Reach to another, and gives the reads that it took.
func (s *shopsCalendar) follow(v calendar.View, from, to entry.Reach, first entry.Stamp) (reads int) {
	s.Helper()
	var got, want []calendar.Record
	s.reads = 0
	for payment, err := range ReleasedTo(v, shop, from, to, first) {
		s.must(err)
		got = append(got, *payment)
	}
	next, err := NextRelease(v, shop, to)
	s.must(err)
	for _, p := range s.payments {
		if p.Stamp >= first && releases(to, &p) && !releases(from, &p) {
			want = append(want, p)
		}
		if !to.Passed(p.Time, p.Stamp) && (p.Stream == 0 || p.Stamp <= to.Final) && (next == 0 || next > p.Time) {
			s.Fatalf("after %+v the next release is said to be at %d, but %+v comes first", to, next, p)
		}
	}
	if !slices.Equal(got, want) || next != 0 && next < to.Time {
		s.Fatalf("from %+v to %+v it gave %d payments, not %d, and the next release at %d", from, to, len(got), len(want), next)
	}
	return s.reads
}

// upTo is the Reach at a time, with all stamps final up to the same number.
func upTo(n int) entry.Reach {
	return entry.Reach{Time: entry.Time(n), Last: entry.AnyStamp, Final: entry.Stamp(n)}
}

func TestAFeedReadsNoOldDatedPaymentsAtARelease(t *testing.T) {
	const count, most = 100_000, 4
	s := fileForShop(t, count, func(stamp int) (entry.Time, entry.Outpost) { return entry.Time(stamp), 1 })
	if reads := s.follow(s.View, upTo(count-1), upTo(count), 0); reads == 0 || reads > most {
		t.Errorf("one release takes %d reads", reads)
	}
}

func TestAFeedReadsAPageOnceAfterARestartThoughEachHasPaymentsThatWait(t *testing.T) {
	const count, most = 100_000, 4
	s := fileForShop(t, count, func(stamp int) (entry.Time, entry.Outpost) {
		if stamp%10 == 0 {
			return entry.Time(3*count - stamp), 1
		}
		return entry.Time(stamp), 1
	})
	s.open(s.AppendManifest(nil))
	s.follow(s.View, upTo(2*count-2), upTo(2*count-1), 0)
	for now := 2 * count; now < 2*count+30; now++ {
		if reads := s.follow(s.View, upTo(now-1), upTo(now), 0); reads > most {
			t.Fatalf("the step to %d takes %d reads", now, reads)
		}
	}
}

func TestSkippedPagesHideNoRelease(t *testing.T) {
	const count = 6000
	random := rand.New(rand.NewPCG(1, 0))
	s := fileForShop(t, count, func(stamp int) (entry.Time, entry.Outpost) {
		if random.IntN(1000) == 0 {
			return entry.Time(1 + random.IntN(40)), entry.Outpost(random.IntN(2))
		}
		return entry.Time(1 + stamp/700*4), entry.Outpost(random.IntN(2))
	})
	reach := func() entry.Reach {
		last := []entry.Stamp{entry.AnyStamp, entry.Stamp(random.IntN(count))}[random.IntN(2)]
		return entry.Reach{Time: entry.Time(random.IntN(45)), Last: last, Final: entry.Stamp(random.IntN(8) * 1024)}
	}
	// A restore cuts one stream, and a reader from before it shares the pages.
	whole := s.View
	s.must(s.Cut([]entry.Stamp{count, 0}))
	for range 300 {
		from := reach()
		_, err := NextRelease(s.View, shop, from)
		s.must(err)
		to := from
		to.Time += entry.Time(random.IntN(3))
		s.follow(whole, from, []entry.Reach{to, reach()}[random.IntN(2)], entry.Stamp(random.IntN(2)*random.IntN(count)))
	}
}
