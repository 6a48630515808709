package order

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// MaxWaiting bounds the watermarks kept for entries that are not held yet. More
// would let finality follow a backlog in finer steps, but every step hashes them.
const MaxWaiting = 32

// Heard is what an outpost has heard of another's watermark. A watermark may be
// used only once all the entries that it counts are held (R2).
type Heard struct {
	// Usable is the highest time whose entries are all held.
	Usable entry.Stamp
	// Waiting holds higher watermarks that have overtaken their entries. Both
	// counts and times rise along it.
	Waiting []entry.Watermark
	// Broken is the first usable watermark that a later entry contradicted, from format 2 on.
	Broken entry.Watermark `json:",omitzero"`
	// Clock is the highest reported clock whose entries are all held, and WaitingClock
	// the newest report that has overtaken its entries. Both are from format 3 on.
	Clock        entry.Time  `json:",omitzero"`
	WaitingClock ClockReport `json:",omitzero"`
}

// ClockReport is an outpost's statement that the first Count entries of its stream are
// all that it accepted before Clock. A watermark can't say that, since a lead
// or a promise puts it ahead of the clock.
type ClockReport struct {
	Count entry.Number
	Clock entry.Time
}

// WithClock takes in a report, which may be zero, and uses whichever reports count only held entries.
func (h Heard) WithClock(report ClockReport, held entry.Number) Heard {
	for _, r := range [...]ClockReport{h.WaitingClock, report} {
		if r.Count <= held {
			h.Clock = max(h.Clock, r.Clock)
		} else if r.Clock > h.WaitingClock.Clock {
			h.WaitingClock = r
		}
	}
	if h.WaitingClock.Clock <= h.Clock {
		h.WaitingClock = ClockReport{}
	}
	return h
}

// With adds a watermark to the waiting ones, unless it tells nothing new.
func (h Heard) With(w entry.Watermark) Heard {
	implies := func(a, b entry.Watermark) bool { return a.Count <= b.Count && a.Time >= b.Time }
	if w.Time <= h.Usable || slices.ContainsFunc(h.Waiting, func(old entry.Watermark) bool { return implies(old, w) }) {
		return h
	}
	list := slices.DeleteFunc(slices.Clone(h.Waiting), func(old entry.Watermark) bool { return implies(w, old) })
	list = append(list, w)
	slices.SortFunc(list, func(a, b entry.Watermark) int { return cmp.Compare(a.Count, b.Count) })
	if len(list) > MaxWaiting {
		// Dropping a watermark only delays finality. We keep both ends and drop the
		// one that gains least over the one before it, so a promise is never dropped.
		least := 1
		for i := 2; i < len(list)-1; i++ {
			if list[i].Time-list[i-1].Time < list[least].Time-list[least-1].Time {
				least = i
			}
		}
		list = slices.Delete(list, least, least+1)
	}
	mustRise(list)
	h.Waiting = list
	return h
}

// Use makes the watermarks usable whose entries are now held. The stream has held
// entries without a gap. whole is the stamp of the last that leaves no atomic batch unfinished, or 0, and counts as a watermark too.
//
// A watermark is broken if a held entry beyond its count is not above its time.
// Use then stops, and leaves that watermark first among the waiting ones.
func (h Heard) Use(held entry.Number, whole entry.Stamp, stampOf func(entry.Number) (entry.Stamp, error)) (_ Heard, broken bool, err error) {
	for ; len(h.Waiting) > 0 && h.Waiting[0].Count <= held; h.Waiting = h.Waiting[1:] {
		w := h.Waiting[0]
		if w.Count < held {
			after, err := stampOf(w.Count + 1)
			if err != nil || after <= w.Time {
				return h, err == nil, err
			}
		}
		h.Usable = max(h.Usable, w.Time)
	}
	h.Usable = max(h.Usable, whole)
	return h, false, nil
}

// Highest gives the highest count and the highest time that were heard, whether
// or not their entries are held.
func (h Heard) Highest() entry.Watermark {
	highest := entry.Watermark{Time: h.Usable}
	for _, w := range h.Waiting {
		highest.Count, highest.Time = max(highest.Count, w.Count), max(highest.Time, w.Time)
	}
	return highest
}
