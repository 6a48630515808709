package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

// A new credit waits for the quickest way through an advice's author, and for little else. That can be far
// longer than the watermarks need to reach the payee (journal/advices.md).
func TestANewCreditWaitsOnlyForItsAuthor(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const slack = 90 * time.Second
	for _, c := range []struct {
		name      string
		lit       []entry.Outpost // Mars's neighbours
		ceresPays bool
		minutes   time.Duration
	}{
		{"both links", []entry.Outpost{network.Earth1, network.Ceres}, true, 24 + 22},              // Ceres's watermark, then Earth's advice
		{"both links, Ceres idle", []entry.Outpost{network.Earth1, network.Ceres}, false, 24 + 20}, // Earth's watermark, then Ceres's advice
		{"by way of Ceres", []entry.Outpost{network.Ceres}, true, 2*24 + 20},                       // Ceres learns that Earth holds its entries
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			net := network.Scaled(5, 1)
			net.Speed = 600
			w := NewWorld(t, loop.NewSim(1), net)
			w.Heal()
			w.pass(30 * time.Minute) // every outpost hears which format the others read
			w.Blackout(network.Mars, true)
			w.stall(network.Mars)
			w.Wait(w.Submit(w.Bulk(network.Earth1, 200)))
			w.Wait(w.Submit(w.Bulk(network.Ceres, 200)))
			w.pass(50 * time.Minute)
			for _, o := range c.lit {
				w.links[network.LinkID{From: o, To: network.Mars}].Weather.Dark = false
				w.links[network.LinkID{From: network.Mars, To: o}].Weather.Dark = false
			}
			if c.ceresPays {
				w.Wait(w.Pay(w.RichAccount(network.Ceres), w.RichAccount(network.Luna), 1))
			}
			earner := entry.NewAccount(network.Mars, 1)
			w.Wait(w.Pay(w.RichAccount(network.Earth1), earner, wage))
			paid := w.missionTime()
			w.Await(w.Net.Wall(2*time.Hour), "the wage to clear", func() bool { return w.balanceOf(earner).Ahead.Unspent == wage })
			over := w.missionTime().Sub(paid) - c.minutes*time.Minute
			w.Require(over > -slack/10 && over < slack, "the wage cleared after %d minutes and %v", c.minutes, over)
		})
	}
}
