package sim

import (
	"crypto/sha256"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func TestAStartingReplicaShowsNoHashUntilItHasOne(t *testing.T) {
	w := CalmWorld(t)
	_, m, _ := w.Roles(Near)
	m.Kill()
	m.Start()
	s := m.Replica.Status()
	w.Require(s.FinalHash == "" && s.Outposts[Near].FinalHash == "" && s.Outposts[Near].HeldBackBy == "", "before it has read its disk it shows {%v}", s)
	w.Await(w.Net.Wall(lightTime), "a history", func() bool {
		s = m.Replica.Status()
		w.Require(s.FinalPosition > 0 || s.FinalHash == "" || s.FinalHash == entry.Hash(sha256.Sum256(nil)).String(), "it shows {%v}", s)
		return s.FinalPosition > 0 && s.FinalHash != ""
	})
}
