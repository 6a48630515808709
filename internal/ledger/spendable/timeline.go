package spendable

import (
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// An answer may be late by a twentieth of the wait, within these bounds. Less would have the
// jitter of steps and watermarks start a new span every few seconds (journal/when-spendable.md).
const (
	leastTolerance, mostTolerance = 10 * time.Second, time.Minute
	tolerancePerWait              = 20
)

// maxSpans bounds a timeline at 640 KiB.
const maxSpans = 1 << 14

// span is the credits that are stamped after the span before, up to upTo. They became spendable between
// the times first and last, and between the waits shortest and longest after their stamps.
// A steady frontier keeps the waits close together, and a jump does the same for the times.
type span struct {
	upTo              entry.Stamp
	first, last       entry.Time
	shortest, longest time.Duration
}

func (s span) join(next span) span {
	return span{next.upTo, min(s.first, next.first), max(s.last, next.last), min(s.shortest, next.shortest), max(s.longest, next.longest)}
}

// blur is the most by which an answer from the span can be late.
func (s span) blur() time.Duration { return min(s.last.Sub(s.first), s.longest-s.shortest) }

func (s span) tolerance() time.Duration {
	return min(max(s.shortest/tolerancePerWait, leastTolerance), mostTolerance)
}

func (s span) append(dst []byte) []byte {
	dst = wire.Int(wire.Int(wire.Int(dst, s.upTo), s.first.Sub(entry.Time(s.upTo))), s.last.Sub(s.first))
	return wire.Int(wire.Int(dst, s.shortest), s.longest)
}

func readSpan(r *wire.Reader) (s span) {
	s.upTo = entry.Stamp(r.Int())
	s.first = entry.Time(s.upTo) + entry.Time(r.Int())
	s.last = s.first + entry.Time(r.Int())
	s.shortest, s.longest = time.Duration(r.Int()), time.Duration(r.Int())
	return s
}

func (s span) hash() uint64 {
	var space [50]byte
	return xxh3.Hash(s.append(space[:0]))
}

// timeline is when a rising stamp passed each earlier one. It knows nothing up to start.
type timeline struct {
	start entry.Stamp
	spans []span
	sum   uint64 // of the spans' hashes
	// undated is how far the last step came, or 0. The next step gives it a time.
	undated entry.Stamp
}

func (t *timeline) end() entry.Stamp {
	if len(t.spans) == 0 {
		return t.start
	}
	return t.spans[len(t.spans)-1].upTo
}

// find gives the index of the span that has a stamp, or the number of spans.
func (t *timeline) find(stamp entry.Stamp) int {
	return sort.Search(len(t.spans), func(i int) bool { return t.spans[i].upTo >= stamp })
}

// passed gives a time by which a stamp had been passed, or 0 if that is not known.
func (t *timeline) passed(stamp entry.Stamp) entry.Time {
	if stamp <= t.start || stamp > t.end() {
		return 0
	}
	s := t.spans[t.find(stamp)]
	return min(s.last, entry.Time(stamp).Add(s.longest))
}

// advance records that all up to a stamp has been passed by now.
func (t *timeline) advance(to entry.Stamp, now entry.Time, tolerance func(span) time.Duration) {
	if t.start == 0 {
		t.start = to
	}
	if to <= t.end() {
		return
	}
	n, next := len(t.spans), span{to, now, now, now.Sub(entry.Time(to)), now.Sub(entry.Time(t.end()))}
	if n > 0 {
		if joined := t.spans[n-1].join(next); joined.blur() <= tolerance(joined) {
			t.replace(n-1, n, joined)
			return
		}
	}
	if t.replace(n, n, next); n == maxSpans {
		t.joinClosest()
	}
}

// joinClosest makes room where that blurs the answers least.
func (t *timeline) joinClosest() {
	at, best := 0, t.spans[0].join(t.spans[1])
	for i := range len(t.spans) - 2 { // the last span may still grow
		if joined := t.spans[i].join(t.spans[i+1]); joined.blur() < best.blur() {
			at, best = i, joined
		}
	}
	t.replace(at, at+2, best)
}

// retreat forgets all that lies above a stamp.
func (t *timeline) retreat(to entry.Stamp) {
	t.undated = min(t.undated, to)
	switch {
	case to >= t.end():
	case to <= t.start:
		*t = timeline{start: to}
	default:
		i := t.find(to)
		kept := t.spans[i]
		kept.upTo = to
		t.replace(i, len(t.spans), kept)
	}
}

func (t *timeline) replace(i, j int, with span) {
	for _, s := range t.spans[i:j] {
		t.sum -= s.hash()
	}
	t.spans, t.sum = slices.Replace(t.spans, i, j, with), t.sum+with.hash()
}
