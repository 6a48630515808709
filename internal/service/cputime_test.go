package service

import (
	"testing"
	"time"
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
