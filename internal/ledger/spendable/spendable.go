// Package spendable remembers when other outposts' credits became spendable here.
//
// Credits become spendable in the order of their stamps, so it records how that stamp has moved, and
// nothing for each credit. It guarantees that no answer is earlier than the truth, and that its size is
// bounded. An answer is at most a minute late until that bound is reached. After it the closest spans
// are joined, which makes their answers later.
//
// The ledger must call Follow at every step.
package spendable

import (
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/part"
)

// Part keeps the Record in the ledger's state.
var Part = part.Define[Record, struct{}]("spendable")

// FinalPart keeps another Record, from format 6 on, of when entries became final here. Only then can a dated credit be released.
var FinalPart = part.Define[Record, struct{}]("finality")

// DuePart is FinalPart for only the steps that bring another outpost's account a dated credit that is due. It keeps each one's own time.
var DuePart = part.Define[Record, struct{}]("finality-of-due")

// Record is the replicated state.
type Record struct {
	// timelines has one for all streams, and then one for each stream that has ever been ahead of that.
	timelines []timeline
}

// Progress is how far other outposts' credits can be spent at a step.
type Progress struct {
	Now entry.Time
	// InDoubt means that Now may be too early. Credits then get the time at which the doubt ends.
	InDoubt bool
	// DatedLater gives the credits the next step's time, since Now was read before this step was committed. Format 5 doesn't.
	DatedLater bool
	// Through holds for every stream and every account. ByStream, which may be nil, goes further for some streams.
	Through  entry.Stamp
	ByStream []entry.Stamp
	// Final is the stamp of the last final entry. Nothing up to it has been taken back.
	Final entry.Stamp
}

// Follow records a step. Credits that a restore has taken back are forgotten, and get the time at which they clear again.
func (r *Record) Follow(p Progress) { r.follow(p, span.tolerance) }

// FollowDue is Follow for DuePart. firstRelease is the earliest of the credits that the step has made final, or 0.
func (r *Record) FollowDue(p Progress, firstRelease entry.Time) {
	due := firstRelease != 0 && firstRelease < p.Now.Add(2*mostTolerance)
	switch {
	case due && r.timelines == nil:
		r.timelines = []timeline{{start: 1}}
	case due:
	case r.timelines == nil:
		return
	default:
		p.Through = min(p.Through, max(r.timelines[0].end(), r.timelines[0].undated))
	}
	r.follow(p, func(span) time.Duration { return 0 })
}

func (r *Record) follow(p Progress, tolerance func(span) time.Duration) {
	if r.timelines == nil {
		r.timelines = make([]timeline, 1)
	}
	before := r.timelines[0].end()
	for s, through := range p.ByStream {
		if missing := s + 2 - len(r.timelines); through > p.Through && missing > 0 {
			r.timelines = append(r.timelines, make([]timeline, missing)...)
		}
	}
	for i := range r.timelines {
		t, through := &r.timelines[i], p.Through
		if i > 0 && i <= len(p.ByStream) {
			through = max(through, p.ByStream[i-1])
		}
		t.retreat(max(through, p.Final))
		if i > 0 && through == p.Through {
			through = 0
		}
		if p.DatedLater {
			through, t.undated = t.undated, through
		}
		// Format 5 also follows a step that lets nothing be spent, and its digests depend on that.
		if !p.InDoubt && (through != 0 || i == 0 && !p.DatedLater) {
			if t.start == 0 {
				t.start = before
			}
			t.advance(through, p.Now, tolerance)
		}
	}
}

// By gives a time by which a credit of another outpost's stream could be spent here. It is 0 if the
// credit can't be spent by every account yet, or if it could be before the record began.
func (r *Record) By(stream entry.Outpost, stamp entry.Stamp) (by entry.Time) {
	for _, i := range []int{0, 1 + int(stream)} {
		if i >= len(r.timelines) {
			break
		}
		if passed := r.timelines[i].passed(stamp); passed != 0 && (by == 0 || passed < by) {
			by = passed
		}
	}
	return by
}

// Undated reports whether a credit that By has no time for will get that of a step to come.
func (r *Record) Undated(stream entry.Outpost, stamp entry.Stamp) bool {
	return slices.ContainsFunc([]int{0, 1 + int(stream)}, func(i int) bool {
		return i < len(r.timelines) && r.timelines[0].start != 0 && r.timelines[0].end() < stamp && stamp <= r.timelines[i].undated
	})
}

// Covers reports whether the record began before a stamp. By then lacks that credit's time only until a step records it.
func (r *Record) Covers(stamp entry.Stamp) bool {
	return r.timelines != nil && r.timelines[0].start != 0 && r.timelines[0].start < stamp
}

// Apply implements part.State.
func (*Record) Apply(part.Env, *struct{}) error {
	return errors.New("the record of spendable credits takes no commands")
}

// Restore implements part.State. What an old copy says is still true.
func (*Record) Restore(part.Env) {}

// Hash implements part.Large.
func (r *Record) Hash() (hash uint64) {
	var space [16]byte
	for _, t := range r.timelines {
		hash = xxh3.HashSeed(wire.Words(space[:0], uint64(t.start), t.sum+uint64(t.undated)), hash) | 1
	}
	return hash
}

// Freeze implements part.Large.
func (r *Record) Freeze() func() []byte {
	timelines := slices.Clone(r.timelines)
	for i, t := range timelines {
		if timelines[i].spans = slices.Clone(t.spans); t.undated != 0 {
			timelines[i].spans = append(timelines[i].spans, span{upTo: t.undated})
		}
	}
	return func() (data []byte) {
		for _, t := range timelines {
			data = wire.Uint(wire.Int(data, t.start), len(t.spans))
			for _, s := range t.spans {
				data = s.append(data)
			}
		}
		return data
	}
}

// Load implements part.Large.
func (r *Record) Load(data []byte) error {
	from := wire.Reader{Rest: data}
	for len(from.Rest) > 0 {
		t := timeline{start: entry.Stamp(from.Int())}
		for range from.Count() {
			if s := readSpan(&from); s == (span{upTo: s.upTo}) {
				t.undated = s.upTo
			} else {
				t.replace(len(t.spans), len(t.spans), s)
			}
		}
		r.timelines = append(r.timelines, t)
	}
	return from.Err()
}
