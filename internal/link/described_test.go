package link

import (
	"testing"
	"time"
)

// A replica leads for a moment before it has a status to send.
func TestAReportWithNoStatusLeavesTheLastOneKnown(t *testing.T) {
	t.Parallel()
	w := production(t, 2, time.Second, false, nil)
	w.run(time.Minute)
	w.outposts[earth2].holdings.Status = nil
	w.run(time.Minute)
	if heard := w.outposts[earth1].leader.Status().Outposts[0]; len(heard.Peer.Data) > 1 || len(heard.Described) < 400 {
		t.Errorf("the report has a status of %d bytes, and %d are known", len(heard.Peer.Data), len(heard.Described))
	}
}
