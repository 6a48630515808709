package admission

import (
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/loop"
)

func TestAScanIsChargedForWorkingAndNotForWaiting(t *testing.T) {
	const long = 100 * time.Millisecond
	if took := cpuTimeOf(func() { time.Sleep(3 * long) }); took > long {
		t.Errorf("waiting is charged %v", took)
	}
	work := func() {
		for end := threadTime() + long/10; threadTime() < end; {
			time.Sleep(time.Microsecond) // an invitation to move to another thread
		}
	}
	if took := cpuTimeOf(work); took < long/10 {
		t.Errorf("%v of work is charged %v", long/10, took)
	}
}

// A statement decodes its blocks with the runtime's Parallel.
func TestWorkOnHelperThreadsIsChargedOnce(t *testing.T) {
	const jobs, each = 2, 50 * time.Millisecond
	var started sync.WaitGroup
	started.Add(jobs)
	threads := loop.NewReal()
	defer threads.Stop()
	var work scanWork
	charged := work.measure(func() {
		work.Parallel(threads.Parallel, jobs, func(int) {
			started.Done()
			started.Wait() // so that no thread does both
			for end := threadTime() + each; threadTime() < end; {
				continue
			}
		})
	})
	if charged < jobs*each || charged >= (jobs+1)*each {
		t.Errorf("%v of work is charged %v", jobs*each, charged)
	}
}
