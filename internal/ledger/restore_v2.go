package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// Format 2 mended a backup that its peers contradicted, by dropping entries or whole closings from it.
// Nothing proposes that any more. This file only replays it, for logs and backups of that format.

// firstDoubt is how many entries a stream was taken back when it was first contradicted.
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

// doubtRefuted follows up the pieces that a step refused at a recovering outpost.
func (rc *recoverer) doubtRefuted(conflicts []conflict) error {
	for _, c := range conflicts {
		if !c.againstHeld || rc.format.get() >= Format3 {
			continue
		}
		if err := rc.doubt(c.stream, c.number); err != nil {
			return err
		}
	}
	return nil
}
