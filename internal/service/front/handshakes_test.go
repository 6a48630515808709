package front

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
)

const handshakeTime, crowd = time.Millisecond / 2, 5000

func (hs *handshakes) timeOne() time.Duration {
	began := time.Now()
	hs.take(false)
	time.Sleep(handshakeTime)
	hs.release()
	return time.Since(began)
}

func TestACallerThatComesAfterACrowdWaitsForFewOfItsHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hs := &handshakes{free: 1}
		var callers sync.WaitGroup
		defer callers.Wait()
		for range crowd {
			callers.Go(func() { hs.timeOne() })
		}
		synctest.Wait()
		if took := hs.timeOne(); took > 3*handshakeTime {
			t.Errorf("it took %v", took)
		}
	})
}

func TestKnownIssueACrowdThatKeepsShakingHandsSlowsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hs, end := &handshakes{free: 1}, time.Now().Add(5*time.Second)
		var callers sync.WaitGroup
		defer callers.Wait()
		for range crowd {
			callers.Go(func() {
				for time.Now().Before(end) {
					hs.timeOne()
				}
			})
		}
		var longest time.Duration
		for range 10 {
			time.Sleep(handshakeTime * 3 / 2)
			longest = max(longest, hs.timeOne())
		}
		knowntest.ExpectFailure(t, longest < time.Second, "a new caller waited %v", longest)
	})
}
