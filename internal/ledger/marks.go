package ledger

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/streamstore"
)

// maxWaitingMarks bounds the watermarks kept for entries that are not held yet.
const maxWaitingMarks = 32

// marks is what an outpost has heard of another's watermark (R2).
type marks struct {
	// Usable is the highest time whose entries are all held.
	Usable entry.Stamp
	// Waiting holds higher watermarks that have overtaken their entries. Both
	// counts and times rise along it.
	Waiting []entry.Watermark
	// Broken is the first usable watermark that a later entry contradicted, from format 2 on.
	Broken entry.Watermark `json:",omitzero"`
}

// with adds a watermark to the waiting ones, unless it tells nothing new.
func (m marks) with(w entry.Watermark) marks {
	covers := func(a, b entry.Watermark) bool { return a.Count <= b.Count && a.Time >= b.Time }
	if w.Time <= m.Usable || slices.ContainsFunc(m.Waiting, func(old entry.Watermark) bool { return covers(old, w) }) {
		return m
	}
	list := slices.DeleteFunc(slices.Clone(m.Waiting), func(old entry.Watermark) bool { return covers(w, old) })
	list = append(list, w)
	slices.SortFunc(list, func(a, b entry.Watermark) int { return cmp.Compare(a.Count, b.Count) })
	if len(list) > maxWaitingMarks {
		// Dropping one costs only time. Drop the one that gains least over the
		// one before, which spares promises, and keep both ends.
		least := 1
		for i := 2; i < len(list)-1; i++ {
			if list[i].Time-list[i-1].Time < list[least].Time-list[least-1].Time {
				least = i
			}
		}
		list = slices.Delete(list, least, least+1)
	}
	m.Waiting = list
	return m
}

// heard raises a count and a time to the highest that a stream's watermarks,
// usable or not, and its pieces behind gaps have told of.
func (l *Ledger) heard(stream entry.Outpost, least entry.Watermark) entry.Watermark {
	m := l.state.Marks[stream]
	heard := entry.Watermark{Count: least.Count, Time: max(least.Time, m.Usable)}
	for _, w := range m.Waiting {
		heard.Count, heard.Time = max(heard.Count, w.Count), max(heard.Time, w.Time)
	}
	for _, r := range l.view.Ahead(stream) {
		heard.Count = max(heard.Count, r.Last)
	}
	return heard
}

// use makes the watermarks usable whose entries are now held, and counts the
// last held entry as a watermark for itself. A watermark is broken if a held
// entry beyond its count is not above its time.
func (m marks) use(view *streamstore.View, s entry.Outpost) (_ marks, broken bool, err error) {
	held := view.Count(s)
	for ; len(m.Waiting) > 0 && m.Waiting[0].Count <= held; m.Waiting = m.Waiting[1:] {
		w := m.Waiting[0]
		if w.Count < held {
			after, _, err := view.Get(s, w.Count+1)
			if err != nil || after.Stamp <= w.Time {
				return m, err == nil, err
			}
		}
		m.Usable = max(m.Usable, w.Time)
	}
	if held > 0 {
		m.Usable = max(m.Usable, view.LastStamp(s))
	}
	return m, false, nil
}
