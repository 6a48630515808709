package spendable

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

const genesis = entry.Time(1e18)

// run follows a stamp, and keeps every step so that the record can be compared with the truth.
type run struct {
	Record
	steps []Progress
}

func (r *run) step(now entry.Time, wait time.Duration) {
	p := Progress{Now: now, Through: entry.Stamp(now.Add(-wait))}
	if len(r.steps) == 0 || p.Through > r.steps[len(r.steps)-1].Through {
		r.Follow(p)
		r.steps = append(r.steps, p)
	}
}

// latest is the most by which any answer is late. None may be early.
func (r *run) latest(t *testing.T) (latest time.Duration) {
	t.Helper()
	var loaded Record
	if err := loaded.Load(r.Freeze()()); err != nil || loaded.Hash() != r.Hash() {
		t.Fatalf("the record changed in a snapshot: %v", err)
	}
	for i, p := range r.steps[1:] {
		for _, stamp := range []entry.Stamp{r.steps[i].Through + 1, p.Through} {
			late := loaded.By(1, stamp).Sub(p.Now)
			if latest = max(latest, late); late < 0 {
				t.Fatalf("a credit of step %d is said to be spendable %v early", i, -late)
			}
		}
	}
	return latest
}

func TestASteadyDayTakesOneSpan(t *testing.T) {
	r, rng := new(run), rand.New(rand.NewPCG(1, 0))
	for now := genesis; now < genesis.Add(24*time.Hour); now = now.Add(2 * time.Second) {
		r.step(now, 24*time.Minute+time.Duration(rng.Int64N(int64(20*time.Second))))
	}
	if late, spans := r.latest(t), len(r.timelines[0].spans); late > 25*time.Second || spans != 1 {
		t.Errorf("%d spans give answers up to %v late", spans, late)
	}
}

// passes has a link that is lit for 8 hours of each day, and a catch-up of so many minutes each time.
func passes(days int, catchUp time.Duration) *run {
	r := new(run)
	for day := range time.Duration(days) {
		lit := genesis.Add(day * 24 * time.Hour)
		for since := time.Duration(0); since < 8*time.Hour; since += 30 * time.Second {
			r.step(lit.Add(since), 24*time.Minute+16*time.Hour/catchUp*max(catchUp-since, 0))
		}
	}
	return r
}

func TestDailyPassesStayWithinAMinute(t *testing.T) {
	r := passes(100, 2*time.Minute)
	if late, spans := r.latest(t), len(r.timelines[0].spans); late > time.Minute || spans > 100*maxSpans/3653 {
		t.Errorf("%d spans give answers up to %v late, and ten years must fit", spans, late)
	}
}

func TestAFullRecordGetsCoarserAndStaysTrue(t *testing.T) {
	r := passes(110, 4*time.Hour)
	if late, spans := r.latest(t), len(r.timelines[0].spans); late > 5*time.Minute || spans != maxSpans {
		t.Errorf("%d spans give answers up to %v late", spans, late)
	}
}

func TestAStreamRunsAheadAndIsTakenBack(t *testing.T) {
	var r Record
	at := func(hours time.Duration) entry.Time { return genesis.Add(hours * time.Hour) }
	stamp := func(hours time.Duration) entry.Stamp { return entry.Stamp(at(hours)) }
	want := func(stream entry.Outpost, stamped time.Duration, by entry.Time) {
		t.Helper()
		if got := r.By(stream, stamp(stamped)); got != by {
			t.Errorf("stream %d's credit is spendable by %v, want %v", stream, got.UTC(), by.UTC())
		}
	}
	r.Follow(Progress{Now: at(2), Through: stamp(1)})
	r.Follow(Progress{Now: at(5), Through: stamp(2), ByStream: []entry.Stamp{0, 0, stamp(5)}})
	want(1, 1, 0) // from before the record
	want(1, 2, at(5))
	want(1, 4, 0)
	want(2, 4, at(5))
	r.Follow(Progress{Now: at(6), Through: stamp(3), ByStream: []entry.Stamp{0, 0, stamp(6)}})
	r.Follow(Progress{Now: at(7), Final: stamp(3)}) // a closing
	want(2, 4, 0)
	r.Follow(Progress{Now: at(8), InDoubt: true, Through: stamp(7)})
	r.Follow(Progress{Now: at(9), Through: stamp(8)})
	want(1, 3, at(6))
	want(2, 3, at(5))
	want(2, 4, at(9))
}

func TestASnapshotKeepsTheCreditsThatAwaitTheirTime(t *testing.T) {
	var r, loaded Record
	for i := range entry.Stamp(3) {
		r.Follow(Progress{Now: genesis, Through: 1 + i, DatedLater: true})
	}
	if err := loaded.Load(r.Freeze()()); err != nil || loaded.Hash() != r.Hash() || loaded.By(1, 3) != 0 || !loaded.Undated(1, 3) {
		t.Fatalf("the record changed in a snapshot: %v", err)
	}
	if loaded.Follow(Progress{Now: genesis + 1, Through: 3, DatedLater: true}); loaded.By(1, 3) != genesis+1 {
		t.Errorf("the credit is spendable by %d", loaded.By(1, 3))
	}
}
