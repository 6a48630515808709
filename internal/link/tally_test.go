package link

import (
	"testing"
	"time"
)

// The last release takes a payload with an unknown record for malformed.
func TestATallyIsSentOnlyOnceEveryOutpostReadsIt(t *testing.T) {
	t.Parallel()
	for _, format5 := range []bool{false, true} {
		w := newWorld(t, pair(time.Minute, 100_000), 1, 1, Options{GroupBlocks: 32})
		w.rate = 0
		w.outposts[earth2].holdings.Format5 = format5
		w.run(5 * time.Minute)
		w.grow(earth1, 200_000, earth1)
		sent := false
		for range 60 {
			w.run(10 * time.Second)
			sent = sent || w.outposts[earth1].leader.announcer.reports[earth2].tally != tally{}
		}
		if sent != format5 {
			t.Errorf("with format 5 %v, a tally was sent: %v", format5, sent)
		}
	}
}
