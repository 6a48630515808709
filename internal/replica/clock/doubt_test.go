package clock

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

func TestOnlyAClockThatIsSeenToRunVouches(t *testing.T) {
	type heard struct {
		from entry.Outpost
		// The reading is so long after the clock's first, and comes at that uptime.
		reading, at time.Duration
	}
	for name, test := range map[string]struct {
		readings []heard
		vouches  bool
	}{
		"one outpost's, for a minute":            {[]heard{{1, 0, 0}, {1, 58 * time.Second, time.Minute}}, true},
		"the same, with an old one from a relay": {[]heard{{1, 0, 0}, {1, -time.Hour, time.Second}, {1, time.Minute, time.Minute}}, true},
		"one outpost's, for less":                {[]heard{{1, 0, 0}, {1, 30 * time.Second, 30 * time.Second}}, false},
		"the last ones of two outposts":          {[]heard{{1, 0, 0}, {2, time.Minute, time.Minute}}, false},
		"one outpost's last two":                 {[]heard{{1, 0, 0}, {1, time.Second, 5 * time.Minute}}, false},
		"those of a log that is replayed":        {[]heard{{1, -time.Hour, 0}, {1, -time.Minute, time.Minute}}, false},
	} {
		start := entry.TimeOf(time.Date(2031, 1, 2, 0, 0, 0, 0, time.UTC))
		c := New(start.Add(-24*time.Hour), 1, 2*time.Second)
		c.Reach(start, 0)
		var uptime time.Duration
		for _, h := range test.readings {
			uptime = h.at
			c.Heard(0, start.Add(3*time.Hour+uptime), uptime)
			c.Vouch(h.from, start.Add(h.reading), uptime)
		}
		if c.InDoubt(true, uptime) == test.vouches {
			t.Errorf("after %s, the clock is in doubt: %v", name, test.vouches)
		}
	}
}
