package loop

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyBulkLoopsAndHelpersGiveWay(t *testing.T) {
	cores.Store(leastCores)
	defer cores.Store(0)
	rt := NewReal()
	defer rt.Stop()
	own, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
	lowered := max(own-bulkNiceness, 1)
	onHelper := func(task func()) {
		for !rt.Spare(task) {
			continue // the helpers have only just been started
		}
	}
	for name, c := range map[string]struct {
		run  func(func())
		bulk bool
	}{"a loop": {rt.NewLoop("").Post, false}, "a bulk loop": {Bulk(rt.NewLoop("")).Post, true}, "a helper": {onHelper, true}} {
		done := make(chan struct{})
		c.run(func() {
			defer close(done)
			want, thread := own, unix.Gettid()
			if c.bulk {
				want = lowered
			}
			if got, err := unix.Getpriority(unix.PRIO_PROCESS, thread); got != want || GivesWay(thread) != c.bulk {
				t.Errorf("%s has priority %d, want %d, and gives way: %v; %v", name, got, want, GivesWay(thread), err)
			}
		})
		<-done
	}
}
