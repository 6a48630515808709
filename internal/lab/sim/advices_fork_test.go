package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// Near pays a wage, which an advice brings to Far. Near's old disks are then put back, and accept the wage's retry under the next
// number. That entry reaches Far behind the backlog, where no chain can show that it belongs to another branch than the advice does.
func TestAnEntryFromOldDisksIsNotAddedToAnAdvice(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, rule := range []string{entry.OnceFinal, entry.OnArrival} {
		t.Run(rule, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			if rule == entry.OnArrival {
				w.choose(Far, rule)
			}
			earner := w.behind()
			w.spendAhead(earner)
			var images []*vfs.MemFS
			for _, m := range w.Outposts[Near] {
				images = append(images, m.copyDisk())
			}
			pay := func(r ledger.Request) ledger.Answer {
				receipt, err := w.offer(r.From.Home(), &ledger.Batch{Requests: []ledger.Request{r}})
				w.Must(err)
				return receipt.Answers[0]
			}
			request := w.Payment(w.RichAccount(Near), earner, wage)
			w.darkenLink(Near, Far, true)
			w.darkenLink(Third, Far, true)
			first := pay(request).Number
			w.pass(5 * time.Minute)
			w.darkenLink(Near, Far, false)
			w.darkenLink(Third, Far, false)
			w.Await(w.Net.Wall(3*time.Minute), "the wage to clear", func() bool { return w.balanceOf(earner).Available == wage })

			w.Blackout(Near, true) // so no peer can tell it that its disks are old
			w.darkenLink(Near, Far, false)
			for _, m := range w.Outposts[Near] {
				m.CutPower()
				m.disk = images[m.Slot]
			}
			w.pass(2 * lightTime)
			w.Revive(Near)
			w.Sim.Run(3 * time.Second)
			pay(w.Payment(w.RichAccount(Near), w.RichAccount(Third), 1))
			retry := pay(request).Number
			w.pass(3 * time.Minute)
			_, parked, err := w.ledgerOf(w.Leader(Far)).Summary().View.Get(Near, retry)
			w.Require(err == nil && parked && retry == first+1, "the retry is entry %d after %d, and has reached far: %v", retry, first, parked)
			available := w.balanceOf(earner).Available
			w.Require(available == wage, "one wage of %d has made %d available", wage, available)
		})
	}
}
