package network

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

func TestATimeOfDayIsTheLastThatHasCome(t *testing.T) {
	at := func(day, hour, minute int) entry.Time {
		return entry.TimeOf(time.Date(2031, 3, day, hour, minute, 0, 0, time.UTC))
	}
	for now, want := range map[entry.Time]entry.Time{at(5, 17, 30): at(5, 17, 30), at(5, 17, 29): at(4, 17, 30), at(5, 23, 59): at(5, 17, 30), at(6, 0, 0): at(5, 17, 30)} {
		if got := TimeOfDay("17:30").Before(now); got != want {
			t.Errorf("at %v it was last 17:30 at %v", now.UTC(), got.UTC())
		}
	}
	for text, good := range map[TimeOfDay]bool{"": true, "00:00": true, "9:05": true, "24:00": false, "5pm": false, "17:00:00": false} {
		if err := text.check(); (err == nil) != good {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
