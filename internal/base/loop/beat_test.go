package loop

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRegularChoresKeepTheirRateAndShareABeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 5 { // each comes a tenth nearer
			time.Sleep(OnBeat(beat))
		}
		began := time.Now()
		for range 10 {
			time.Sleep(7 * time.Millisecond) // the chore
			time.Sleep(OnBeat(2 * beat))
		}
		if took := time.Since(began); took != 20*beat || OnBeat(beat/5) != beat/5 {
			t.Errorf("ten chores took %v, and a short pause became %v", took, OnBeat(beat/5))
		}
		if time.Sleep(beat / 3); OnBeat(beat) != beat-beat/10 {
			t.Errorf("after a late chore, a beat's pause became %v", OnBeat(beat))
		}
	})
}
