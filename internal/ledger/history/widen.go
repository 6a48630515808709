package history

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Width says that the archive's points, up to so many, were written for a roster that has grown since (R22).
// Nothing is rewritten when an outpost joins.
type Width struct {
	Streams int
	Points  entry.Position
}

// widthShift is where a stored point's position has the number of streams, if that is not the archive's first.
const widthShift = 56

// Widen gives the archive and its tip for a roster that has grown. Readers may go on using the old ones.
func (a *Archive) Widen(tip Tip, streams int) (*Archive, Tip) {
	next := *a
	tip.Narrower = append(slices.Clip(tip.Narrower), Width{a.streams, tip.Position / a.options.PointEvery})
	tip.Point, next.streams, next.narrower, next.waypoints = tip.Fit(streams), streams, tip.Narrower, new(waypoints)
	return &next, tip
}

// Fit gives the point for a roster of another size.
func (p Point) Fit(streams int) Point {
	was := len(p.Counts)
	if was == streams {
		return p
	}
	gross := make([]entry.Total, streams*streams)
	for s := range min(was, streams) {
		copy(gross[s*streams:][:streams], p.Gross[s*was:][:was])
	}
	p.Counts, p.Gross = entry.Fit(p.Counts, streams), gross
	return p
}

// firstWidth is the number of streams that the archive began with.
func (a *Archive) firstWidth() int {
	if a.narrower == nil {
		return a.streams
	}
	return a.narrower[0].Streams
}

// locate gives the offset of point i, from 1, and its number of streams.
func (a *Archive) locate(i entry.Position) (offset int64, streams int) {
	var passed entry.Position
	streams = a.streams
	for _, w := range a.narrower {
		if i <= w.Points {
			streams = w.Streams
			break
		}
		offset, passed = offset+int64(w.Points-passed)*recordSize(w.Streams), w.Points
	}
	return offset + int64(i-1-passed)*recordSize(streams), streams
}

// narrowerUpTo is what is left of the widths once the history has moved back to tip.
func (a *Archive) narrowerUpTo(tip Tip) (widths []Width) {
	for _, w := range a.narrower {
		widths = append(widths, Width{w.Streams, min(w.Points, tip.Position/a.options.PointEvery)})
	}
	return widths
}
