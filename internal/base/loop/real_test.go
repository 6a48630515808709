package loop_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"meridian.example/meridian/internal/base/loop"
)

func TestTasksThatAreRunOrPostedKeepTheirOrderAndNeverOverlap(t *testing.T) {
	rt := loop.NewReal()
	defer rt.Stop()
	l := rt.NewLoop("test")
	const callers, each = 4, 20_000
	var next [callers]int
	var total int
	var done sync.WaitGroup
	done.Add(callers * each)
	for caller := range callers {
		go func() {
			for i := range each {
				task := func() {
					if next[caller] != i {
						t.Errorf("task %d of caller %d ran as its task %d", i, caller, next[caller])
					}
					next[caller], total = i+1, total+1
					done.Done()
				}
				if i%8 == caller {
					l.Post(task)
				} else {
					loop.Run(l, task)
				}
			}
		}()
	}
	if done.Wait(); total != callers*each {
		t.Errorf("%d tasks were counted", total)
	}
}

func TestStopWaitsForATaskOnItsCallersGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := loop.NewReal()
		l, release, stopped := rt.NewLoop("test"), make(chan struct{}), false
		go loop.Run(l, func() { <-release })
		synctest.Wait()
		go func() { rt.Stop(); stopped = true }()
		if synctest.Wait(); stopped {
			t.Error("Stop returned during a task")
		}
		close(release)
		synctest.Wait()
		loop.Run(l, func() { t.Error("a task ran after Stop") })
	})
}
