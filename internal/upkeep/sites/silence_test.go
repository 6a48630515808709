package sites

import (
	"testing"
	"time"
)

func TestAMoveListensUntilTheOldSiteIsSilentOrSeenToRun(t *testing.T) {
	const never = 1000 * time.Hour
	for name, c := range map[string]struct {
		known, light time.Duration
		// The site stops this long after the move begins, and is not heard before a time.
		stops, heardFrom time.Duration
	}{
		"it is destroyed":                          {known: 4 * time.Minute, light: 4 * time.Minute},
		"it is destroyed, and further than known":  {known: 4 * time.Minute, light: 22 * time.Minute},
		"it is destroyed just after an outage":     {known: 4 * time.Minute, light: 4 * time.Minute, heardFrom: 3 * time.Minute},
		"it runs":                                  {known: 4 * time.Minute, light: 4 * time.Minute, stops: never},
		"it runs, and is further than it is known": {known: time.Second, light: 70 * time.Second, stops: never},
	} {
		began := time.Unix(1e9, 0)
		at := func(d time.Duration) siteNews {
			news := siteNews{now: began.Add(d), sent: began.Add(-time.Hour), light: c.known}
			if d >= c.heardFrom {
				news.sent = began.Add(min(d-c.light, c.stops)).Truncate(40 * time.Second)
			}
			return news
		}
		l, waited := listening{at(0), at(0), began}, time.Duration(0)
		var silent, running bool
		for !silent && !running && waited < time.Hour {
			waited += silenceFor
			silent, running = l.hear(at(waited))
		}
		if runs := c.stops == never; running != runs || silent == runs || waited < c.light {
			t.Errorf("%s: after %v, silent is %v and running is %v", name, waited, silent, running)
		}
	}
}
