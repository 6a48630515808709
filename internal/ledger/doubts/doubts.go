// Package doubts records the spans of time for which an outpost had no clock that it could trust, as after a long
// power cut in a blackout. An entry from such a span is marked, and may truly be from any time until the span's end.
//
// The outpost's own spans follow from its commands, each of which says whether its reading is in doubt. Another
// outpost's spans follow from the marks in its stream, and end with its next unmarked entry or trusted clock reading.
//
// The caller must pass every entry of a stream from a marked one until its span has ended, in order. The State's
// slice is never changed in place, so a copy is safe to share.
package doubts

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/part"
)

// Part is the ledger's record of doubts. It has no commands of its own.
var Part = part.Define[State, struct{}]("doubts")

// maxSpans bounds a stream's spans. Beyond it the oldest two become one, which only widens the doubt.
const maxSpans = 16

// Span is a time of doubt at one outpost.
type Span struct {
	Stream entry.Outpost
	// First is the number of its first entry. No entry of it is dated before From, or stamped before Stamp.
	First entry.Number
	From  entry.Time
	Stamp entry.Stamp
	// Last is the date of its newest entry, or 0 if it has none yet.
	Last entry.Time `json:",omitempty"`
	// Until is a time by which it had ended, or 0 while it lasts.
	Until entry.Time `json:",omitempty"`
}

// Overlaps reports whether an entry of the span may truly be from the period that begins at since and ends before until.
func (s Span) Overlaps(since, until entry.Time) bool {
	return s.From < until && (s.Until == 0 || s.Until >= since)
}

// State is the spans of all streams. Those of one stream are in order, and only its last can be open.
type State struct {
	Spans []Span `json:",omitempty"`
}

// Apply implements part.State.
func (*State) Apply(part.Env, *struct{}) error { return errors.New("doubts have no commands") }

// Restore implements part.State. The spans stay as long as their entries do.
func (*State) Restore(part.Env) {}

// open gives the index of a stream's span that has not ended, or -1.
func (st *State) open(stream entry.Outpost) int {
	return slices.IndexFunc(st.Spans, func(s Span) bool { return s.Stream == stream && s.Until == 0 })
}

// Lasts reports whether a stream has a span that is not known to have ended.
func (st *State) Lasts(stream entry.Outpost) bool { return st.open(stream) >= 0 }

// Begin opens a span, unless its stream has one open.
func (st *State) Begin(s Span) {
	if st.Lasts(s.Stream) {
		return
	}
	var same []int
	for i := range st.Spans {
		if st.Spans[i].Stream == s.Stream {
			same = append(same, i)
		}
	}
	spans := append(slices.Clone(st.Spans), s)
	if len(same) >= maxSpans {
		spans[same[0]].Last, spans[same[0]].Until = spans[same[1]].Last, spans[same[1]].Until
		spans = slices.Delete(spans, same[1], same[1]+1)
	}
	st.Spans = spans
}

// End closes a stream's open span at a reading that is in no doubt. A span with no entries is forgotten.
func (st *State) End(stream entry.Outpost, until entry.Time) {
	i := st.open(stream)
	if i < 0 {
		return
	}
	st.Spans = slices.Clone(st.Spans)
	if st.Spans[i].Until = until; st.Spans[i].Last == 0 {
		st.keep(slices.Delete(st.Spans, i, i+1))
	}
}

// Trust takes in a clock reading of another outpost that is in no doubt, and whose entries are all held. One that
// is no later than the span's last entry may be from before the span.
func (st *State) Trust(stream entry.Outpost, reading entry.Time) {
	if i := st.open(stream); i >= 0 && reading > st.Spans[i].Last {
		st.End(stream, reading)
	}
}

// Extend notes that a stream's open span has an entry with that date.
func (st *State) Extend(stream entry.Outpost, date entry.Time) {
	if i := st.open(stream); i >= 0 && st.Spans[i].Last != date {
		st.Spans = slices.Clone(st.Spans)
		st.Spans[i].Last = date
	}
}

// Follow takes in consecutive entries of a stream, of which the first has that number.
func (st *State) Follow(stream entry.Outpost, first entry.Number, entries entry.Packed) {
	lasts, last := st.Lasts(stream), entry.Time(0)
	extend := func() {
		if last != 0 {
			st.Extend(stream, last)
		}
	}
	for n := first; len(entries) > 0; n++ {
		h := entries.First()
		extras, _, ok := entry.Parts(entries[:h.Size()])
		if !ok { // the store holds no such entry, and passing over one would end a doubt that lasts
			panic("an entry's extra fields can't be read")
		}
		switch entries = entries[h.Size():]; {
		case extras.InDoubt():
			if !lasts {
				st.Begin(Span{Stream: stream, First: n, From: h.AcceptedAt(), Stamp: h.Stamp()})
			}
			lasts, last = true, h.AcceptedAt()
		case lasts && h.Kind() != entry.Cover: // no clock dates a cover
			extend()
			st.End(stream, h.AcceptedAt())
			lasts, last = false, 0
		}
	}
	extend()
}

// Cut forgets the spans that a restore has left no entry of.
func (st *State) Cut(stream entry.Outpost, kept entry.Number) {
	st.keep(slices.DeleteFunc(slices.Clone(st.Spans), func(s Span) bool { return s.Stream == stream && s.First > kept }))
}

// keep takes spans that nothing else holds. An empty state must be the zero State.
func (st *State) keep(spans []Span) {
	if st.Spans = spans; len(spans) == 0 {
		st.Spans = nil
	}
}
