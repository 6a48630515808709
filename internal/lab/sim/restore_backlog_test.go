package sim

import (
	"crypto/sha512"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// Far falls silent just after its backup. Its links are dark both ways, or it still hears the others and shows their backlog as final.
// Neither the backup nor any other outpost can tell which, and Far spends nothing in either case.
func TestARestoredOutpostShowsAllThatItMayHaveShownInSilence(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	backup := w.backUp(Far)
	mute := func(on bool) { w.darkenLink(Far, Near, on); w.darkenLink(Far, Third, on) }
	mute(true)
	backlog := w.Bulk(Near, 10_000)
	for i := range backlog.Requests { // these can't be compressed
		backlog.Requests[i].Memo = fmt.Sprintf("%x", sha512.Sum512(fmt.Append(nil, i)))
	}
	w.payUnchecked(Near, backlog)
	w.Await(time.Minute, "the backlog to be final at Far", func() bool { return w.summaryAt(Far).Final.Counts[Near] >= w.count[Near] })
	shown := w.summaryAt(Far).Final.Position
	w.destroy(Far)
	w.pass(3 * lightTime)

	mute(false)
	for id, link := range w.links {
		if id.To == Far {
			link.Weather.Loss = 0.9
		}
	}
	w.restore(Far, backup, ledger.Restore{})
	var first entry.Position
	w.Await(10*time.Minute, "a read", func() bool {
		if leader := w.Leader(Far); leader != nil {
			leader.Replica.ReadAsync(func(l *ledger.Ledger, err error) {
				if err == nil && first == 0 {
					first = l.Summary().Final.Position
				}
			})
		}
		return first != 0
	})
	w.Require(first >= shown, "Far had shown the position %d as final, and now shows %d", shown, first)
}
