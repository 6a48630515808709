package order_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/order"
)

var noon = entry.TimeOf(time.Date(2031, 1, 1, 12, 0, 0, 0, time.UTC))

// stream gives the stamps of entries 1, 2 and so on.
func stream(stamps ...entry.Stamp) func(entry.Number) (entry.Stamp, error) {
	return func(n entry.Number) (entry.Stamp, error) { return stamps[n-1], nil }
}

func TestAStampIsAboveEveryStampAndWatermarkBeforeIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var s order.State
	var advertised entry.Stamp
	for i := range 10_000 {
		// The clock drifts forward but often steps back, and the lead goes up and down.
		s.Observe(noon.Add(time.Duration(i+random.IntN(600)) * time.Second))
		switch random.IntN(4) {
		case 0:
			s.FollowFile(time.Duration(random.IntN(3)) * time.Minute)
		case 1:
			s.Advance(0)
		default:
			stamp := s.NextStamp()
			if stamp <= advertised || stamp < entry.Stamp(s.Reading.Add(s.Lead)) {
				t.Fatalf("step %d: stamp %d after watermark %d, at %d with a lead of %v", i, stamp, advertised, s.Reading, s.Lead)
			}
			s.Pass(stamp)
			advertised = stamp
		}
		if s.Watermark < advertised {
			t.Fatalf("step %d: the watermark fell from %d to %d", i, advertised, s.Watermark)
		}
		advertised = s.Watermark
	}
}

func TestAPromiseIsMadeWhenDueAndNeverTakenBack(t *testing.T) {
	var s order.State
	s.Observe(noon)
	plan := order.Plan{PromiseAt: noon.Add(time.Minute), Start: noon.Add(time.Hour), End: noon.Add(2 * time.Hour), Until: noon.Add(3 * time.Hour)}
	if err := s.AddPlan(plan); err != nil {
		t.Fatal(err)
	}
	if s.Advance(7); s.Watermark != entry.Stamp(noon)-1 {
		t.Errorf("before the promise, the watermark is %d, want just below the clock", s.Watermark)
	}
	s.Observe(plan.PromiseAt)
	s.Advance(7)
	if want := (entry.Watermark{Count: 7, Time: entry.Stamp(plan.Until)}); s.Promise != want || s.NextStamp() != want.Time+1 {
		t.Errorf("the promise is %v and the next stamp %d, want %v and just above it", s.Promise, s.NextStamp(), want)
	}
	if s.ForgetUnpromised(); s.CancelPlan(1) == nil {
		t.Error("a promise was taken back")
	}
}

func TestAWatermarkWaitsForItsEntries(t *testing.T) {
	h := order.Heard{}.With(entry.Watermark{Count: 3, Time: 100})
	for held, want := range []entry.Stamp{0, 10, 20, 100, 140} {
		got, broken, err := h.Use(entry.Number(held), []entry.Stamp{0, 10, 20, 30, 140}[held], stream(10, 20, 30, 140))
		if got.Usable != want || broken || err != nil {
			t.Errorf("with %d held: usable %d, broken %v, error %v; want %d", held, got.Usable, broken, err, want)
		}
	}
}

func TestAWatermarkThatAnEntryContradictsIsNotUsed(t *testing.T) {
	h, broken, _ := order.Heard{}.With(entry.Watermark{Count: 1, Time: 100}).Use(2, 100, stream(10, 100))
	if !broken || h.Usable != 0 {
		t.Errorf("broken %v and usable %d, want it broken and nothing usable", broken, h.Usable)
	}
}

func TestWaitingWatermarksAreBoundedAndKeepAPromise(t *testing.T) {
	var h order.Heard
	const promised, promise = 50, 1_000_000
	for n := range entry.Number(200) {
		w := entry.Watermark{Count: n + 1, Time: entry.Stamp(n + 1)}
		if w.Count >= promised {
			w.Time += promise
		}
		h = h.With(w)
	}
	if want := (entry.Watermark{Count: 200, Time: promise + 200}); len(h.Waiting) != order.MaxWaiting || h.Highest() != want {
		t.Errorf("%d wait, up to %v; want %d, up to %v", len(h.Waiting), h.Highest(), order.MaxWaiting, want)
	}
	h, _, _ = h.Use(promised, promised, func(n entry.Number) (entry.Stamp, error) { return entry.Stamp(n), nil })
	if h.Usable != promise+promised {
		t.Errorf("usable %d, want the promise", h.Usable)
	}
}

func TestTheFrontierWaitsForEveryOutpost(t *testing.T) {
	s := order.State{Heard: []order.Heard{{}, {Usable: 50}, {Usable: 20}}}
	s.Heard[2] = s.Heard[2].With(entry.Watermark{Count: 9, Time: 900})
	s.Pass(10)
	if frontier, by := order.Frontier(s.Usable(0)); frontier != 10 || by != 0 {
		t.Errorf("the frontier is %d at outpost %d, want the own watermark", frontier, by)
	}
	s.Observe(noon)
	s.Advance(0)
	if frontier, by := order.Frontier(s.Usable(0)); frontier != 20 || by != 2 {
		t.Errorf("the frontier is %d at outpost %d, want 20 at the silent one", frontier, by)
	}
}
