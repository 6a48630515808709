package clock_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/clock"
)

const (
	week   = 7 * 24 * time.Hour
	year   = 365 * 24 * time.Hour
	decade = 10 * year
)

var start = entry.TimeOf(time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC))

// after gives a clock that was right at uptime 0, ten minutes on, with its replicas' walls off by the given amounts.
func after(offsets ...time.Duration) (off time.Duration, alarm bool) {
	c := clock.New(start.Add(-time.Minute), 3, time.Minute)
	c.Reach(start, 0)
	var uptime time.Duration
	for uptime < 10*time.Minute {
		uptime += time.Second
		for slot, offset := range network.Slotted(offsets) {
			c.Heard(slot, start.Add(uptime+offset), uptime)
		}
		off = c.Now(uptime).Sub(start.Add(uptime))
	}
	_, alarm = c.WallOffset(uptime)
	return off, alarm
}

func TestClockCases(t *testing.T) {
	for name, c := range map[string]struct {
		offsets []time.Duration
		off     time.Duration
		alarm   bool
	}{
		"one replica an hour ahead":         {[]time.Duration{time.Hour, 0, 0}, 0, false},
		"one replica a decade behind":       {[]time.Duration{0, -decade, 0}, 0, false},
		"one a decade ahead, another down":  {[]time.Duration{decade, 0}, 0, false},
		"no majority heard":                 {[]time.Duration{time.Minute}, 0, false},
		"all a minute ahead":                {[]time.Duration{time.Minute, time.Minute, time.Minute}, time.Minute, false},
		"all a second behind":               {[]time.Duration{-time.Second, -time.Second, -time.Second}, -time.Second, false},
		"all half an hour behind: run slow": {[]time.Duration{-30 * time.Minute, -30 * time.Minute, -30 * time.Minute}, -30 * time.Second, false},
		"all a week behind: run slow":       {[]time.Duration{-week, -week, -week}, -30 * time.Second, true},
		"all a year behind":                 {[]time.Duration{-year, -year, -year}, 0, true},
		"all a decade ahead":                {[]time.Duration{decade, decade, decade}, 0, true},
		"all a decade behind":               {[]time.Duration{-decade, -decade, -decade}, 0, true},
	} {
		if off, alarm := after(c.offsets...); off != c.off || alarm != c.alarm {
			t.Errorf("%s: off by %v with alarm %v, want %v and %v", name, off, alarm, c.off, c.alarm)
		}
	}
}

func TestAClockThatWasPulledAheadComesBack(t *testing.T) {
	const step = 40 * time.Minute
	for _, steps := range []time.Duration{1, 2, 1000} {
		c := clock.New(start.Add(-time.Minute), 1, time.Minute)
		c.Reach(start, 0)
		for i := range steps {
			c.Heard(0, start.Add((i+1)*step), 0)
			if steps == 1 {
				c.Now(0) // it follows one step by itself
			} else {
				c.Reach(start.Add((i+1)*step), 0)
			}
		}
		wait, returns := clock.TimeToReturn(c.Now(0).Sub(start))
		if !returns || wait != 20*steps*step {
			t.Fatalf("after %d steps it is to be back in %v", steps, wait)
		}
		for i := range time.Duration(101) {
			uptime := wait / 100 * i
			c.Heard(0, start.Add(uptime), uptime)
			if ahead, want := c.Now(uptime).Sub(start.Add(uptime)), steps*step/100*(100-i); ahead != want {
				t.Fatalf("%v after %d steps it is %v ahead, want %v", uptime, steps, ahead, want)
			}
		}
	}
}

func TestReplicaThatIsCatchingUpLearnsNoLeap(t *testing.T) {
	c := clock.New(start.Add(-time.Minute), 3, time.Minute)
	for slot := range network.Slot(3) {
		c.Heard(slot, start.Add(decade), 0)
	}
	if got := c.Now(0); got != start.Add(decade) {
		t.Fatalf("before any reading it shows %v, not the wall time", got.UTC())
	}
	c.Reach(start, time.Second)
	if got := c.Now(2 * time.Second); got != start.Add(time.Second) {
		t.Fatalf("after a committed reading it shows %v", got.UTC())
	}
}

func TestFirstReading(t *testing.T) {
	const late, unheard = 90 * 24 * time.Hour, time.Duration(1)
	for name, c := range map[string]struct {
		wall    time.Duration // all after the genesis
		peers   []time.Duration
		reading time.Duration
	}{
		"on time, and dark":               {time.Minute, []time.Duration{unheard, unheard}, time.Minute},
		"late, and dark":                  {late, []time.Duration{unheard, unheard}, 0},
		"late, and alone in its network":  {late, nil, late},
		"late, as one of two others is":   {late, []time.Duration{unheard, late - time.Minute}, late},
		"late, beside one that is ahead":  {late, []time.Duration{decade}, late},
		"two hours ahead":                 {late + 2*time.Hour, []time.Duration{late, late}, 0},
		"a decade ahead, as one of four":  {decade, []time.Duration{decade, late, late, late}, 0},
		"a decade ahead of its only peer": {decade, []time.Duration{late}, 0},
		"before the genesis":              {-decade, []time.Duration{late, late}, 0},
	} {
		k := clock.New(start, 1, time.Minute)
		k.Heard(0, start.Add(c.wall), 0)
		k.Reach(start, 0) // as it has committed before, or a peer that is waiting too has sent
		peers := make([]entry.Time, len(c.peers))
		for i, peer := range c.peers {
			if peer != unheard {
				peers[i] = start.Add(peer)
			}
		}
		k.Confirm(peers, 0)
		if got := k.Reading(0).Sub(start); got != c.reading || k.Unconfirmed(0) != (c.reading == 0) {
			t.Errorf("%s: it reads %v after the genesis, want %v", name, got, c.reading)
		}
	}
}

func TestAClockThatIsSetAfterASurvivorsVoteTakesItsTimeAtOnce(t *testing.T) {
	c, now := clock.New(start.Add(-time.Minute), 3, time.Minute), start.Add(3*time.Hour)
	c.Heard(0, now, 0)
	c.Heard(1, now, 0)
	c.HeardVote(1, clock.Vote{Time: now}, 0)
	c.Reach(start, 0) // as its log is replayed
	if got := c.Reading(0); got != now {
		t.Errorf("its first reading is %v early", now.Sub(got))
	}
}

func TestAVoteThatWaitedThroughAPauseDatesNothing(t *testing.T) {
	const pause, keepFor, beat = 70 * time.Second, 2 * time.Second, 100 * time.Millisecond
	for name, ownJump := range map[string]time.Duration{"a right clock": 0, "one whose uptime jumps too": year} {
		c := clock.New(start.Add(-time.Minute), 3, keepFor)
		c.Reach(start, 0)
		c.Now(pause + ownJump)
		c.HeardVote(1, clock.Vote{Time: start}, pause+ownJump)
		var reading entry.Time
		for since := pause; since < pause+4*keepFor; since += beat {
			if since > pause+keepFor+beat { // the follower wakes later
				c.HeardVote(1, clock.Vote{Time: start.Add(since)}, since+ownJump)
			}
			if reading = c.Reading(since + ownJump); reading != 0 && reading != start.Add(since) {
				t.Fatalf("%s: %v after the pause it reads %v off", name, since-pause, reading.Sub(start.Add(since)))
			}
		}
		if reading == 0 {
			t.Errorf("%s: it never reads again", name)
		}
	}
}

func TestJumpsAddUp(t *testing.T) {
	const step = 40 * time.Minute
	c, uptime := clock.New(start.Add(-time.Minute), 1, time.Minute), time.Duration(0)
	c.Reach(start, 0)
	expect := func(what string, wall, want time.Duration, alarm bool) {
		t.Helper()
		c.Heard(0, start.Add(uptime+wall), uptime)
		got := c.Now(uptime).Sub(start.Add(uptime))
		if _, raised := c.WallOffset(uptime); got != want || raised != alarm {
			t.Fatalf("%s: it is %v ahead with alarm %v, want %v and %v", what, got, raised, want, alarm)
		}
	}
	expect("at first", 0, 0, false)
	expect("one step", step, step, false)
	expect("a second", 2*step, step, true)
	c.Reach(start.Add(2*step-19*time.Minute), uptime)
	expect("a peer's reading that is a light time old", 2*step, 2*step, false)
	uptime += week
	expect("a week on", 2*step, 2*step, false)
	expect("a step then", 3*step, 3*step, false)
}
