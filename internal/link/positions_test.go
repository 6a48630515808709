package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/link/group"
)

// A flapping link can send a group much parity before any report shows it. Positions that
// came twice would leave the group short for one round trip after another.
func TestAGroupNeverMovesBackToParityThatItHasSent(t *testing.T) {
	const sent = 10_000
	w := newWorld(t, pair(time.Second, 1e6), 1, 1, Options{})
	w.run(time.Minute)
	r := w.outposts[earth1].leader.out[0].repair
	for draw := range 40 {
		g := &sentGroup{layout: &group.Layout{Name: group.Name{Shards: 3000}}, next: sent, unsure: true}
		if g.Lacks = g.layout.Shards; draw%2 == 0 {
			if run := r.nextRun(g, minRun); run.First != 0 {
				t.Fatalf("a group of which nothing has arrived goes on at %d", run.First)
			}
		}
		g.Lacks = 100
		if run := r.nextRun(g, minRun); run.First < sent {
			t.Fatalf("it goes on at %d, after positions up to %d were sent", run.First, sent)
		}
	}
}
