package restoring

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/intake"
)

// Format 2 mended a backup that its peers contradicted, by dropping entries or whole closings from it.
// Nothing proposes that any more. This file only replays it, for logs and backups of that format.

// firstDoubt is how many entries a stream was taken back when it was first contradicted.
const firstDoubt = 16

// doubt drops the end of a stream that came from the backup, and is wrong at or
// before a number. A chain doesn't say where two streams part, so each further
// contradiction takes it back 16 times as far.
func (rc *Restorer) doubt(stream entry.Outpost, wrongAt entry.Number) error {
	s := rc.State
	if s.UncheckedOf(stream) == 0 {
		return nil
	}
	keep := rc.Uncut()
	wrongAt = min(wrongAt, rc.Streams.View.Count(stream))
	keep[stream] = wrongAt - min(wrongAt, firstDoubt<<min(4*s.Doubts, 56))
	s.Doubts++
	rc.Log.Warn("the other outposts contradict the backup", "stream", rc.Names[stream], "by_entry", wrongAt)
	return rc.distrust(keep)
}

// forget gives up the closings that follow the shared ones, and all that was stamped under them.
func (rc *Restorer) forget(life entry.Incarnation, shared int) error {
	s := rc.State
	keep := rc.Uncut()
	for stream := range keep {
		keep[stream] = s.Closings[shared:].Kept(entry.Outpost(stream))
	}
	if err := rc.distrust(keep); err != nil {
		return err
	}
	rc.Mu.Lock()
	defer rc.Mu.Unlock()
	s.Closings = append(closing.Closings(nil), s.Closings[:shared]...)
	rc.beginLife(life, 0)
	return nil
}

// doubtRefuted follows up the pieces that a step refused at a recovering outpost.
func (rc *Restorer) doubtRefuted(conflicts []intake.Conflict) error {
	for _, c := range conflicts {
		if !c.AgainstHeld || rc.Format.Get() >= formats.V3 {
			continue
		}
		if err := rc.doubt(c.Stream, c.Number); err != nil {
			return err
		}
	}
	return nil
}
