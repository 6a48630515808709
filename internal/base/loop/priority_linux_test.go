package loop

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func policy(t *testing.T) uint32 {
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Error(err)
		return 0
	}
	return attr.Policy
}

func TestOnlyLongComputationsGiveWay(t *testing.T) {
	if shortenSlices(); usual.Load() == nil {
		t.Skip("this process is not scheduled in the usual way")
	}
	r := NewReal()
	defer r.Stop()
	policies := make(chan uint32)
	report := func() { policies <- policy(t) }
	if Yielding(r.NewLoop("long")).Post(report); <-policies != unix.SCHED_BATCH {
		t.Error("a yielding loop doesn't give way")
	}
	if !r.Spare(report) || <-policies != unix.SCHED_BATCH {
		t.Error("spare work doesn't give way")
	}
	if r.NewLoop("short").Post(report); <-policies != unix.SCHED_NORMAL {
		t.Error("another loop gives way")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if yielding(func() {}); policy(t) != unix.SCHED_NORMAL {
		t.Error("a thread goes on giving way after its computation")
	}
}
