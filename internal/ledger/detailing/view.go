package detailing

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/ledger/roster"
)

// View is the committed details as of one step. It implements parcel.Ledger.
type View struct {
	moment  Moment
	held    []parcel.Held
	awaited []entry.Number
	lossy   entry.Outposts
	sends   bool
}

// Standing is what a View needs of the rest of the ledger.
type Standing struct {
	Names
	Roster *roster.Roster
	// Counts is how many entries of each stream are held.
	Counts []entry.Number
	// Sends says that every outpost reads parcels, and that the own entries all have their serials: the outpost isn't recovering, and has no tail.
	Sends bool
}

// Publish forgets what rewinds have made void, and gives a view. Only the apply loop may call it.
func (s *State) Publish(at Standing) *View {
	v := &View{moment: s.At(at.Names), sends: at.Sends}
	for i, count := range at.Counts {
		other := entry.Outpost(i)
		s.sent[other], s.awaited[other] = min(s.sent[other], at.Counts[at.Home]), min(s.awaited[other], count)
		if s.mayHaveLost(&v.moment, other) {
			v.lossy |= 1 << other
		}
		if other == at.Home {
			continue
		}
		// A destination that has lost entries to a cut knows only that it awaits nothing beyond the cut, so the range goes that far.
		last := min(max(s.sent[other], lastCut(at.Closings, at.Home)), at.Counts[at.Home])
		if last > 0 && at.Sends && !(at.Retired | at.Roster.Vacant).Has(other) {
			v.held = append(v.held, parcel.Held{Route: parcel.Route{Stream: at.Home, To: other}, Numbers: []entry.Range{{First: 1, Last: last}}})
		}
		if numbers := v.moment.committed(other); len(numbers) > 0 {
			v.held = append(v.held, parcel.Held{Route: parcel.Route{Stream: other, To: at.Home}, Numbers: numbers})
		}
		if n := s.uncovered(&v.moment, other); n > 0 {
			v.awaited = slices.Grow(v.awaited, len(at.Counts))[:len(at.Counts)]
			v.awaited[other] = n
		}
	}
	return v
}

// uncovered counts the numbers of a stream that parcels must yet cover, before none of its held entries has pending details.
func (s *State) uncovered(m *Moment, stream entry.Outpost) entry.Number {
	if s.awaited[stream] == 0 {
		return 0
	}
	return s.awaited[stream] - m.Settled(stream).CountIn(entry.Range{First: 1, Last: s.awaited[stream]})
}

// mayHaveLost is true of each stream that has an entry whose details are lost here, and of some others: nothing records what a restore had no key for.
func (s *State) mayHaveLost(m *Moment, stream entry.Outpost) bool {
	last := s.awaited[stream]
	if stream != m.Home && last == 0 {
		return false
	}
	return lastCut(m.Closings, stream) > 0 || stream != m.Home && m.Retired.Has(stream) && m.committed(stream).CountIn(entry.Range{First: 1, Last: last}) < last
}

// Delivered reports whether a leaver may end its stream: it has all its own incoming details, and each destination has reported
// those that it sent. reported is Step's. One that has left did so only once it had its details. Only the apply loop may call it.
func (s *State) Delivered(names Names, r *roster.Roster, reported []entry.Number) bool {
	m := s.At(names)
	for other := range entry.FirstOutposts(len(r.Members)).All() {
		has := entry.Number(0)
		if int(other) < len(reported) {
			has = reported[other]
		}
		if s.uncovered(&m, other) > 0 || has < s.sent[other] && !(r.Left|r.Vacant).Has(other) {
			return false
		}
	}
	return true
}

// Parcels implements parcel.Ledger. v may be nil.
func (v *View) Parcels() []parcel.Held {
	if v == nil {
		return nil
	}
	return v.held
}

// Owed gives the test of whether a file of the log may be needed for a parcel that has yet to arrive. reported is by destination:
// the number up to which it has all its parcels. In doubt every file is owed, as after a restored destination has lost old ones. v may be nil.
func (v *View) Owed(reported []entry.Number) func(file string) bool {
	all := func(string) bool { return true }
	if v == nil || !v.sends {
		return all
	}
	m, reader := &v.moment, v.moment.log.Reader()
	defer reader.Close()
	var firsts []string
	for _, h := range v.held {
		if h.Stream != m.Home {
			continue
		} else if int(h.To) >= len(reported) {
			return all
		}
		if first, found, err := reader.FirstFile(ownSource(m.Home, h.To), m.Drops.Serial(reported[h.To]+1)); err != nil {
			return all
		} else if found {
			firsts = append(firsts, first)
		}
	}
	return func(file string) bool { return len(firsts) > 0 && file >= slices.Min(firsts) }
}

// Awaited is by stream, or nil: how many numbers up to its last held entry with details for this outpost no parcel has covered yet.
// It is nil just if no held entry's details are pending. v may be nil.
func (v *View) Awaited() []entry.Number {
	if v == nil {
		return nil
	}
	return v.awaited
}

// Lossy gives the streams whose details for this outpost may be lost. v may be nil.
func (v *View) Lossy() entry.Outposts {
	if v == nil {
		return 0
	}
	return v.lossy
}

// Parcel implements parcel.Ledger. Its body has a record for each entry, whose key counts from 1 at first.
func (v *View) Parcel(to entry.Outpost, first, last entry.Number) (parcel.Parcel, error) {
	m := &v.moment
	p := parcel.Parcel{Route: parcel.Route{Stream: m.Home, To: to}, Range: entry.Range{First: first, Last: last}}
	if first > last || !slices.ContainsFunc(v.held, func(h parcel.Held) bool { return h.Route == p.Route && spans.Set(h.Numbers).Covers(p.Range) }) {
		return p, fmt.Errorf("this outpost can make no parcel of its entries %d to %d", first, last)
	}
	p.Incarnation, p.Last = m.life(m.Home, first)
	p.Last = min(p.Last, last)
	reader := m.log.Reader()
	defer reader.Close()
	for n := first; n <= p.Last; { // a run of numbers whose serials follow each other
		_, end := m.Drops.Origin(n)
		end = min(end, p.Last)
		low := m.Drops.Serial(n)
		high := low + uint64(end-n)
		body, through, err := reader.Excerpt(p.Body, ownSource(m.Home, to), low, high, uint64(n-first)+1, parcel.MaxBody)
		if err != nil {
			return p, err
		}
		if p.Body, n = body, end+1; through < high {
			p.Last = end - entry.Number(high-through)
		}
	}
	return p, nil
}
