package raftgroup

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// Entries 9 and 10 were acknowledged. Disks that end at 8 were then vouched for under the previous release, which goes on in the next term.
func TestKnownIssueThePreviousReleasesVouchLooksLikeAnElection(t *testing.T) {
	absent, oldDisks := raftlog.Point{Term: 3, Index: 10}, Terms{{Term: 3, Last: 8}, {Term: 4, Last: 20}}
	knowntest.ExpectFailure(t, mayLose(absent, 4, oldDisks), "the only replica with the entries gives them up")
}
