package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
)

// firstDoubt is how many entries a stream is taken back when an outpost with a better
// claim to it first contradicts the backup. A larger value fetches more sound entries
// again, and a smaller one takes more round trips to reach the wrong one.
const firstDoubt = 16

// doubt drops the end of a stream that came from the backup, and is wrong at or
// before a number. A chain doesn't say where two streams part, so each further
// contradiction takes it back 16 times as far.
func (rc *recoverer) doubt(stream entry.Outpost, wrongAt entry.Number) error {
	s := rc.state
	if s.unchecked(stream) == 0 {
		return nil
	}
	keep := rc.uncut()
	wrongAt = min(wrongAt, rc.streams.view.Count(stream))
	keep[stream] = wrongAt - min(wrongAt, firstDoubt<<min(4*s.Doubts, 56))
	s.Doubts++
	rc.log.Warn("the other outposts contradict the backup", "stream", rc.names[stream], "by_entry", wrongAt)
	return rc.distrust(keep)
}

// forget gives up the closings that follow the shared ones, and all that was stamped under them.
func (rc *recoverer) forget(life entry.Incarnation, shared int) error {
	s := rc.state
	keep := rc.uncut()
	for stream := range keep {
		keep[stream] = s.Lineage[shared:].Kept(entry.Outpost(stream))
	}
	if err := rc.distrust(keep); err != nil {
		return err
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	s.Lineage = append(closing.Lineage(nil), s.Lineage[:shared]...)
	rc.beginLife(life, 0)
	return nil
}

// distrust drops what a recovering outpost holds beyond keep, with the watermarks of those streams.
func (rc *recoverer) distrust(keep []entry.Number) error {
	if err := rc.rewind(rewindTo{Keep: keep, Latest: history.Endless}); err != nil {
		return err
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	s := rc.state
	rc.order.Heard, s.KeysUpTo = slices.Clone(rc.order.Heard), min(s.KeysUpTo, rc.streams.ownCount())
	for stream := range entry.Outpost(rc.outposts) {
		if keep[stream] != closing.Uncut {
			rc.order.Heard[stream] = order.Heard{}
			s.setUnchecked(stream, min(s.unchecked(stream), rc.streams.view.Count(stream)))
		}
	}
	return nil
}

// checkArrivals follows up what a step brought to a recovering outpost, given the pieces that were refused.
func (rc *recoverer) checkArrivals(conflicts []conflict) error {
	for _, c := range conflicts {
		if !c.againstHeld {
			continue
		}
		if err := rc.doubt(c.stream, c.number); err != nil {
			return err
		}
	}
	// Entries may have come back that the backup's final history had passed over.
	return rc.rewind(rewindTo{Keep: rc.uncut(), Latest: history.Endless})
}
