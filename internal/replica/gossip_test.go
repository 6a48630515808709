package replica

import (
	"testing"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/raftgroup"
)

func TestANewOutpostGoesByTheHelloOfAReplicaThatHasNotDescribedItself(t *testing.T) {
	var status raftgroup.Status
	described := MemberStatus{Role: "follower", ReadsFormat: link.Format}
	g := &gossip{latest: []MemberStatus{described, described, {}}, groupStatus: func() raftgroup.Status { return status }}
	for hello, want := range map[int]ledger.Format{0: ledger.NewestFormat, 1: ledger.Format1, 3: ledger.Format3, 4: ledger.Format4} {
		if status.Reads[2] = hello; g.heardFormat() != want || g.readFormat() != ledger.Format1 {
			t.Errorf("with a hello of format %d, a new outpost starts in format %d, and another rises to %d", hello, g.heardFormat(), g.readFormat())
		}
	}
}
