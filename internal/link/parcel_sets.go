package link

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
)

// routeSets is some numbers of each route that has any, in the order of the routes. It never changes, so it may be shared.
type routeSets []parcel.Held

func compareRoutes(a, b parcel.Route) int {
	return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.Stream, b.Stream))
}

func sortedSets(list []parcel.Held) routeSets {
	slices.SortFunc(list, func(a, b parcel.Held) int { return compareRoutes(a.Route, b.Route) })
	return list
}

func (s routeSets) find(route parcel.Route) (int, bool) {
	return slices.BinarySearchFunc(s, route, func(h parcel.Held, r parcel.Route) int { return compareRoutes(h.Route, r) })
}

func (s routeSets) of(route parcel.Route) spans.Set {
	if i, ok := s.find(route); ok {
		return s[i].Numbers
	}
	return nil
}

func (s routeSets) with(p parcel.Parcel) routeSets {
	i, ok := s.find(p.Route)
	if s = slices.Clone(s); !ok {
		s = slices.Insert(s, i, parcel.Held{Route: p.Route})
	}
	s[i].Numbers = spans.Set(s[i].Numbers).With(p.Range)
	return s
}

func (s routeSets) without(unwanted func(parcel.Route) bool) routeSets {
	return slices.DeleteFunc(slices.Clone(s), func(h parcel.Held) bool { return unwanted(h.Route) })
}

// parcelReport is what a report says of the parcels that its outpost has committed, and of those that it carries for others.
type parcelReport struct {
	held routeSets
	// closing is the ID of the closings under which the numbers count.
	closing uint64
	// full is the destinations for which it has no room to carry more.
	full entry.Outposts
}

// has is the numbers of a route that the report shows, as they count under some closings. A later closing may have
// given some to other entries. A nil report shows none.
func (r *report) has(route parcel.Route, closings closing.Closings) spans.Set {
	if r == nil {
		return nil
	}
	held := r.parcels.held.of(route)
	if since, known := closings.Since(r.parcels.closing); known && since.Kept(route.Stream) != closing.Uncut {
		return held.UpTo(since.Kept(route.Stream))
	}
	return held
}

// brief keeps the lowest ranges of each route, and the highest. Unlike a report of entries it never claims a
// gap, since relays drop parcels on its word, and leavers end on it.
func (p parcelReport) brief(ranges int) parcelReport {
	p.held = slices.Clone(p.held)
	for i, h := range p.held {
		if n := len(h.Numbers); n > ranges {
			p.held[i].Numbers = slices.Concat(h.Numbers[:ranges-1], h.Numbers[n-1:])
		}
	}
	return p
}

// toItself leaves out what the report's outpost only carries.
func (p parcelReport) toItself(from entry.Outpost) parcelReport {
	return parcelReport{held: p.held.without(func(r parcel.Route) bool { return r.To != from }), closing: p.closing}
}

func (p parcelReport) empty() bool { return len(p.held) == 0 && p.full == 0 }

// appendRecord adds the record that follows a report. It adds none until there are parcels, which the previous release couldn't read.
func (p parcelReport) appendRecord(dst []byte) []byte {
	if p.empty() {
		return dst
	}
	return p.append(append(dst, tagParcelReport))
}

func (p parcelReport) append(dst []byte) []byte {
	dst = wire.Uint(wire.Uint(wire.Uint(dst, p.closing), p.full), len(p.held))
	for _, h := range p.held {
		dst = spans.Set(h.Numbers).Append(wire.Uint(wire.Uint(dst, h.Stream), h.To))
	}
	return dst
}

func readParcelReport(in *wire.Reader) parcelReport {
	p := parcelReport{closing: in.Uint(), full: entry.Outposts(in.Uint())}
	for n := in.Count(); n > 0 && in.Err() == nil; n-- {
		p.held = append(p.held, parcel.Held{Route: parcel.ReadRoute(in), Numbers: spans.Read(in)})
	}
	p.held = sortedSets(p.held)
	return p
}
