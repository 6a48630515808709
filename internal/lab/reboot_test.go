package lab_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// The machines' clocks are too far off to follow, so only their uptime could tell how long the outpost was down.
func TestARebootLosesTheTimeThatAnOutpostWasDown(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const down = 3 * time.Second
	l := labtest.Start(t, lab.Options{Outposts: 1})
	dateOf := func(key string) time.Time {
		pay(t, l, key)
		c := must(l.Client(0))
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return must(c.GetPayment(ctx, &api.GetPaymentRequest{Payer: "earth-1:1", Key: key})).Entry.AcceptedAt.AsTime()
	}
	for _, r := range l.ReplicasAt(0) {
		labtest.Await(t, r.Name+" to save its clock", func() bool {
			return must(filepath.Glob(filepath.Join(r.DataDir(), "state-*", "clock"))) != nil
		})
	}
	labtest.Fault(t, l, "clock", "earth-1", "86400000")
	start := time.Now()
	before := dateOf("before")
	labtest.Fault(t, l, "kill", "earth-1", "")
	time.Sleep(down)
	labtest.Fault(t, l, "reboot", "earth-1", "")
	counted := l.Network.Wall(dateOf("after").Sub(before))
	if passed := time.Since(start); counted > passed-down*2/3 {
		t.Errorf("the clock has counted %v of %v, although its machines were off for %v", counted, passed, down)
	}
}
