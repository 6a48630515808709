package service

import (
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/loop"
)

// A scan is charged its cpuTimeOf, and a statement decodes its blocks with the runtime's Parallel.
func TestKnownIssueWorkOnHelperThreadsIsChargedToNoToken(t *testing.T) {
	const jobs, each = 2, 50 * time.Millisecond
	var started sync.WaitGroup
	started.Add(jobs)
	threads := loop.NewReal()
	defer threads.Stop()
	charged := cpuTimeOf(func() {
		threads.Parallel(jobs, func(int) {
			started.Done()
			started.Wait() // so that no thread does both
			cpuTimeOf(func() {
				for end := threadTime() + each; threadTime() < end; {
					continue
				}
			})
		})
	})
	knowntest.ExpectFailure(t, charged >= jobs*each, "%v of work is charged %v", jobs*each, charged)
}
