//go:build long

package link

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// TestFullAdvices finds what advices add to a full catch-up. Mars confirms a light time after it has heard of all its
// accounts. Later advices have those that are paid in a round trip, by the workload's Zipf law.
func TestFullAdvices(t *testing.T) {
	t.Parallel()
	plain := conjunction{shrink: 1, loss: 0.02}
	without := sync.OnceValue(func() time.Duration { return plain.run(t).took })
	t.Run("0", func(t *testing.T) {
		t.Parallel()
		t.Log(without())
	})
	for _, size := range []struct {
		accounts, later int
		limit           float64
	}{{9000, 7000, 0.007}, {1_000_000, 25_000, 0.03}} {
		t.Run(fmt.Sprint(size.accounts), func(t *testing.T) {
			t.Parallel()
			c := plain
			c.inBlackout = func(w *world) { w.adviseSince(1, earth1, mars, 1<<40, size.accounts, 1) }
			c.during = func(w *world) {
				covered, returned := w.covers(mars), w.now()
				var look func()
				look = func() {
					if !covered() {
						w.after(time.Second, look)
						return
					}
					if t.Logf("%d accounts have cleared after %v", size.accounts, w.now()-returned); w.now()-returned > 25*time.Minute {
						t.Error("that is too late")
					}
					w.after(w.net.LightTime(mars, earth1)+time.Minute, func() {
						w.adviseSince(2, earth1, mars, 1<<40, size.later, size.accounts/size.later)
					})
				}
				look()
			}
			with := c.run(t).took
			added := float64(with)/float64(without()) - 1
			if t.Logf("%v with advices and %v without: %.2f%% more", with, without(), 100*added); added > size.limit {
				t.Errorf("the limit is %.1f%%", 100*size.limit)
			}
		})
	}
}
