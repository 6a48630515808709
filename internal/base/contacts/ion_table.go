package contacts

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

type nodePair struct{ from, to string }

// ionPeriod is a contact, whose value is in bytes a second, or a range, whose value is in light seconds.
type ionPeriod struct {
	booking
	value, confidence float64
	implied           bool // a range that follows from the one in the other direction
}

// ionTable holds contacts or ranges as ION identifies them: by their nodes and their start.
type ionTable map[nodePair]map[entry.Time]ionPeriod

// add accepts a repeat, and lets a range that is given replace one that is implied.
func (t ionTable) add(p ionPeriod) error {
	pair := nodePair{p.from, p.to}
	switch old, found := t[pair][p.start]; {
	case found && p.implied:
		return nil
	case found && !old.implied && (old.end != p.end || old.value != p.value || old.confidence != p.confidence):
		return fmt.Errorf("line %d has the same nodes and start, with other values; delete one of the two", old.line)
	case t[pair] == nil:
		t[pair] = map[entry.Time]ionPeriod{}
	}
	t[pair][p.start] = p
	return nil
}

// remove also removes the range that this one implied.
func (t ionTable) remove(pair nodePair, start entry.Time) {
	delete(t[pair], start)
	if back := t[nodePair{pair.to, pair.from}]; back[start].implied {
		delete(back, start)
	}
}

// merge adds all of another table.
func (t ionTable) merge(other ionTable) error {
	for _, p := range other.byLine() {
		if err := t.add(p); err != nil {
			return atLine(p.line, err)
		}
	}
	return nil
}

func (t ionTable) byLine() (all []ionPeriod) {
	for _, periods := range t {
		all = slices.AppendSeq(all, maps.Values(periods))
	}
	slices.SortFunc(all, func(a, b ionPeriod) int { return cmp.Or(cmp.Compare(a.line, b.line), cmp.Compare(a.start, b.start)) })
	return all
}

// split appends a contact, cut wherever a new range starts. Each part has the last range that
// started before it, or the first range if none did, since distances change slowly.
func (p ionPeriod) split(bookings []booking, ranges []ionPeriod) []booking {
	b := p.booking
	if b.rate, b.delay = bitRate(8*p.value), notGiven; len(ranges) == 0 {
		return append(bookings, b)
	}
	started, _ := slices.BinarySearchFunc(ranges, p.start+1, func(r ionPeriod, t entry.Time) int { return cmp.Compare(r.start, t) })
	for ranges = ranges[max(0, started-1):]; len(ranges) > 0; ranges = ranges[1:] {
		if b.end, b.delay = p.end, seconds(ranges[0].value); len(ranges) > 1 {
			b.end = min(p.end, ranges[1].start)
		}
		if bookings, b.start = append(bookings, b), b.end; b.end == p.end {
			break
		}
	}
	return bookings
}
