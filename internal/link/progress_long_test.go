//go:build long

package link

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
)

// Whatever the link is like and whichever addresses are dead, a backlog arrives, and so do the entries made meanwhile.
func TestALinkThatCarriesDatagramsMakesProgress(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			link := network.Link{
				Rate: 30_000 << r.IntN(4), Delay: []time.Duration{time.Second, 20 * time.Second, 2 * time.Minute}[r.IntN(3)],
				Loss: 0.4 * r.Float64(), Burst: float64(2 + r.IntN(20)),
			}
			receivers := r.IntN(2) == 0
			w := production(t, 2, link.Delay, receivers, func(l *network.Link) { l.Rate, l.Loss, l.Burst = link.Rate, link.Loss, link.Burst })
			delivers := float64(link.Rate) / 8 * (1 - link.Loss)
			w.rate, w.outposts[earth1].share, w.outposts[earth2].share = 0.3*r.Float64()*delivers/plainBytes, 1, 0
			w.run(5 * time.Minute)
			far := w.outposts[earth2]
			for _, i := range r.Perm(4)[:r.IntN(3)] {
				far.blocked = append(far.blocked, network.Destination(i-1))
			}
			t.Logf("%d bit/s, %v, loss %.2f in runs of %v, receivers %t, %v blocked, %.0f entries a second", link.Rate, link.Delay, link.Loss, link.Burst, receivers, far.blocked, w.rate)
			w.grow(earth1, 300*delivers/blockBytes)
			for range r.IntN(3) {
				w.run(time.Duration(1+r.IntN(5)) * time.Minute)
				w.outposts[r.IntN(2)].killLeader(time.Second)
			}
			t.Log("the backlog took", w.until(3*time.Hour, w.caughtUp()))
			t.Log("what was made meanwhile took", w.until(3*time.Hour, w.caughtUp()))
		})
	}
}
