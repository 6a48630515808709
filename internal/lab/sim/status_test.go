package sim

import (
	"crypto/sha256"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func TestAStartingReplicaShowsNoHashUntilItHasOne(t *testing.T) {
	w := calmWorld(t)
	_, m, _ := w.roles(near)
	m.kill()
	m.start()
	s := m.replica.Status()
	w.require(s.FinalHash == "" && s.Outposts[near].FinalHash == "" && s.Outposts[near].HeldBackBy == "", "before it has read its disk it shows {%v}", s)
	w.await(w.net.Wall(lightTime), "a history", func() bool {
		s = m.replica.Status()
		w.require(s.FinalPosition > 0 || s.FinalHash == "" || s.FinalHash == entry.Hash(sha256.Sum256(nil)).String(), "it shows {%v}", s)
		return s.FinalPosition > 0 && s.FinalHash != ""
	})
}
