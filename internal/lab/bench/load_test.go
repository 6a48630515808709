package bench

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
)

// Every sender is held, as slow answers would hold it, until a tenth of a second's payments are under way.
func TestSlowAnswersDoNotHoldBackAJoinedLoad(t *testing.T) {
	longtest.Slow(t)
	const rate, payments = 20_000, 2000
	o := small(t, 1, 1)
	o.Join = true
	var begun atomic.Int64
	all := make(chan struct{})
	release := sync.OnceFunc(func() { close(all) })
	hold := func(*workload.Payment) {
		if begun.Add(1) == payments {
			release()
		}
		<-all
	}
	report, err := run(t.Context(), o, scenario{
		payments: func(*network.Network) int64 { return payments },
		drive: func(r *rig) error {
			defer time.AfterFunc(time.Minute, func() {
				if n := begun.Load(); n < payments {
					t.Errorf("only %d payments were under way at once", n)
				}
				release()
			}).Stop()
			l := r.startLoad(traffic{rate: rate, batch: 1, payments: payments, rewrite: hold})
			err := l.wait()
			l.reportAnswers(&r.report.Figures)
			return errors.Join(err, r.drain())
		},
	})
	fields(t, report, err, "slowest_call_ms")
}
