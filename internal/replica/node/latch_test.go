package node

import "testing"

func TestALatchReleasesEveryWaiter(t *testing.T) {
	l := newLatch()
	var waiters []<-chan struct{}
	wait := func() {
		waiters = waiters[:0]
		for range 1000 {
			waiters = append(waiters, l.raised())
		}
	}
	expect := func(when string, want int) {
		t.Helper()
		released := 0
		for _, c := range waiters {
			select {
			case <-c:
				released++
			default:
			}
		}
		if released != want {
			t.Errorf("%s, %d waiters are released, want %d", when, released, want)
		}
	}
	wait()
	expect("at first", 0)
	l.set(true)
	l.set(false)
	expect("after a moment on", len(waiters))
	wait()
	expect("when off again", 0)
	l.fix()
	l.set(false)
	wait()
	expect("once fixed", len(waiters))
}
