package link

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/link/spans"
)

func TestOnlyNewsThatKeepsComingEndsASilence(t *testing.T) {
	const direct, detour = 20 * time.Minute, 45 * time.Minute
	a := newAnnouncer(1)
	hear := func(made, delay time.Duration) (quiet time.Duration) {
		a.hearReport(&report{seq: uint64(made), made: made, status: fmt.Append(nil, made), held: make([]spans.Set, 1)}, made+delay)
		return made + delay - a.renewed[0]
	}
	for made := time.Duration(0); made <= time.Hour; made += 5 * time.Second {
		hear(made, direct)
	}
	if quiet := hear(time.Hour+5*time.Second, detour); quiet < detour-direct {
		t.Errorf("the last report before a blackout came by a detour, and cut the silence to %v", quiet)
	}
	for made := time.Hour + 3*time.Minute; made < 2*time.Hour; made += 5 * time.Second {
		if quiet := hear(made, detour); quiet != 0 {
			t.Fatalf("reports keep coming by a detour, and the outpost has been quiet for %v", quiet)
		}
	}
}
