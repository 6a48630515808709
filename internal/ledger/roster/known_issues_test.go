package roster_test

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
)

func TestKnownIssueAnEditOfAFileFromBeforeAMoveIsIgnored(t *testing.T) {
	file := network.Scaled(2, 1)
	r, err := roster.Of(file.Names())
	if err != nil {
		t.Fatal(err)
	}
	moved := roster.SiteIn(file, 1)
	moved.Edition, moved.Receiver = 5, "moved:1"
	r.Adopt(moved)
	file.Outposts[1].Receiver = "edited:1"
	used := r.Over(file, 0).Outposts[1].Receiver
	knowntest.ExpectFailure(t, used == "edited:1", "it sends to %s", used)
}
