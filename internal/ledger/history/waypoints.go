package history

import (
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
)

// shortReplay is how many entries a query may replay without a second thought: about a millisecond's worth.
const shortReplay = 1 << 14

// waypoints are where recent long replays ended. With many outposts the stored points lie up to a million
// positions apart, while each peer's hash is checked every few seconds, a little further on than the last
// (journal/growth.md).
type waypoints [32]atomic.Pointer[Point]

func (w *waypoints) keep(p Point) { w[p.Position/shortReplay%entry.Position(len(w))].Store(&p) }

// nearest is the last point up to a position, or from if there is none after that.
func (w *waypoints) nearest(from Point, position entry.Position) Point {
	for i := range w {
		if p := w[i].Load(); p != nil && from.Position < p.Position && p.Position <= position {
			from = *p
		}
	}
	return from
}
