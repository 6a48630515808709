package replica

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/doubts"
)

type fixedHost struct {
	Host
	wall   entry.Time
	uptime time.Duration
}

func (h *fixedHost) Wall() entry.Time      { return h.wall }
func (h *fixedHost) Uptime() time.Duration { return h.uptime }

func TestWallCorrectsAWrongClockWithoutTheLock(t *testing.T) {
	host := &fixedHost{wall: noon.Add(1000 * time.Hour), uptime: time.Minute}
	keeper := newTimekeeper(place{net: network.Scaled(1, 3)}, host, nil, nil)
	if got := keeper.wall(); got != host.wall {
		t.Errorf("with nothing to compare it to, the wall time is off the host's by %v", got.Sub(host.wall))
	}
	keeper.reach(noon)
	keeper.heard(1, noon)
	keeper.heard(2, noon)
	host.uptime += time.Second

	keeper.mu.Lock()
	defer keeper.mu.Unlock()
	if got := keeper.wall().Sub(noon); got != time.Second {
		t.Errorf("a second after noon, the wall time is %v after noon", got)
	}
}

func TestSlowMachinesReviveNoTokenWhileOneAgreesWithTheOutpost(t *testing.T) {
	host := &fixedHost{wall: noon.Add(-70 * time.Minute), uptime: time.Minute}
	keeper := newTimekeeper(place{net: network.Scaled(1, 3)}, host, nil, nil)
	keeper.reach(noon)
	keeper.heard(0, host.wall)
	keeper.heard(1, noon.Add(-50*time.Minute))
	keeper.heard(2, noon)
	if got := keeper.wall().Sub(noon); got != 0 {
		t.Errorf("tokens are judged %v from the outpost's clock", got)
	}
	// With no machine to vouch for it, it is the outpost's clock that has leapt.
	keeper.heard(2, noon.Add(-50*time.Minute))
	if got := keeper.wall().Sub(noon); got != -50*time.Minute {
		t.Errorf("with every machine behind it, tokens are judged %v from the outpost's clock", got)
	}
}

func TestOneSlowMachineRevivesNoTokenWhileTheOutpostsClockIsBehind(t *testing.T) {
	const off = 72 * time.Hour
	host := &fixedHost{wall: noon.Add(-10 * time.Minute), uptime: time.Minute}
	keeper := newTimekeeper(place{net: network.Scaled(1, 3)}, host, nil, nil)
	keeper.reach(noon)
	keeper.heard(0, host.wall)
	keeper.heard(1, noon.Add(off))
	if got := keeper.wall().Sub(noon); got != 0 {
		t.Errorf("one machine of two has moved the tokens' time by %v", got)
	}
	keeper.heard(2, noon.Add(off))
	if got := keeper.wall().Sub(noon); got != off {
		t.Errorf("%v after a power cut, tokens are judged %v after it", off, got)
	}
}

func TestTokensStayExpiredThroughASilenceWhileTheOutpostsClockIsBehind(t *testing.T) {
	const off = 72 * time.Hour
	host := &fixedHost{wall: noon.Add(off), uptime: time.Minute}
	keeper := newTimekeeper(place{net: network.Scaled(1, 3)}, host, nil, nil)
	keeper.reach(noon)
	keeper.heard(0, host.wall)
	synctest.Test(t, func(t *testing.T) {
		if keeper.awaitMajority(t.Context()) == nil {
			t.Error("it would judge tokens before it has heard a majority's clocks")
		}
	})
	keeper.heard(1, host.wall)
	host.uptime, host.wall = host.uptime+time.Hour, host.wall.Add(time.Hour)
	keeper.heard(0, host.wall)
	if got, err := keeper.wall().Sub(host.wall), keeper.awaitMajority(t.Context()); got != 0 || err != nil {
		t.Errorf("after a silence, tokens are judged %v from the time: %v", got, err)
	}
}

// The caller of a read judges a token by it.
func TestAReadWaitsForTheMajoritysTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &fixedHost{wall: noon.Add(72 * time.Hour), uptime: time.Minute}
		keeper := newTimekeeper(place{net: network.Scaled(1, 3)}, host, nil, nil)
		keeper.reach(noon)
		keeper.heard(0, host.wall)
		r := &Replica{time: keeper}
		if err := r.AwaitWall(t.Context()); !errors.Is(err, ErrNoMajority) {
			t.Errorf("with only its own clock heard, a read ends with %v", err)
		}
		time.AfterFunc(wallLasts/2, func() { keeper.heard(1, host.wall) })
		if err := r.AwaitWall(t.Context()); err != nil || keeper.wall() != host.wall {
			t.Errorf("after a read, tokens are judged %v behind the time: %v", host.wall.Sub(keeper.wall()), err)
		}
	})
}

func TestTheTokensTimeDoesNotGoBackWhileMachinesAreNotHeard(t *testing.T) {
	const off = 72 * time.Hour
	host := &fixedHost{wall: noon.Add(-time.Hour), uptime: time.Minute}
	keeper := newTimekeeper(place{net: network.Scaled(1, 3)}, host, nil, nil)
	keeper.reach(noon)
	hear := func(want time.Duration, walls ...time.Duration) {
		t.Helper()
		host.uptime += keeper.net.Mission(wallLasts) + time.Second
		for slot, wall := range network.Slotted(walls) {
			keeper.heard(slot, noon.Add(wall))
		}
		if got := keeper.wall().Sub(noon); (got - want).Abs() > 15*time.Minute {
			t.Errorf("hearing %v, tokens are judged at %v", walls, got)
		}
	}
	hear(off, -time.Hour, off, off)
	hear(off, -time.Hour)
	hear(off, -time.Hour, off)
	hear(0, 0, 0) // they were wrong, and have been set
}

// After a power cut, one slow machine and one that is right look just like a right one and a fast one.
func TestATokenIsDisputedWhileTheClockIsInDoubtAndTheMachinesDisagree(t *testing.T) {
	const off = 72 * time.Hour
	expired, good := noon.Add(off/2).UTC(), noon.Add(2*off).UTC()
	for name, c := range map[string]struct {
		before   func(*timekeeper)
		disputed bool
	}{
		"after a power cut":               {func(*timekeeper) {}, true},
		"with a clock that ran all along": {func(k *timekeeper) { k.heard(1, noon); k.heard(2, noon) }, false},
		"once the ledger has recorded the doubt": {func(k *timekeeper) {
			k.heard(1, noon)
			k.heard(2, noon)
			k.follow(&ledger.Summary{Reading: noon, Doubts: doubts.State{Spans: []doubts.Span{{From: noon}}}})
		}, true},
	} {
		host := &fixedHost{wall: noon.Add(off), uptime: time.Minute}
		keeper := newTimekeeper(place{net: network.Scaled(1, 3)}, host, nil, nil)
		keeper.reach(noon)
		c.before(keeper)
		host.uptime += keeper.net.Mission(wallLasts) + time.Second // the third machine is down
		keeper.heard(0, host.wall)
		keeper.heard(1, keeper.Now())
		if keeper.wall().UTC().After(expired) || keeper.disputed(expired) != c.disputed || keeper.disputed(good) || keeper.split() != c.disputed {
			t.Errorf("%s, tokens are judged at %v, and one in between is disputed: %v", name, keeper.wall().UTC(), keeper.disputed(expired))
		}
		if keeper.heard(2, keeper.Now()); keeper.disputed(expired) || keeper.inDoubt() {
			t.Errorf("%s, a majority for the clock leaves it in doubt", name)
		}
	}
}

func TestAnEmptyReplicasOwnClockExpiresNoToken(t *testing.T) {
	fast, expires := &fixedHost{wall: noon.Add(1000 * time.Hour), uptime: time.Minute}, noon.Add(time.Hour).UTC()
	keeper := newTimekeeper(place{net: network.Scaled(1, 3)}, fast, nil, nil)
	n := &Replica{time: keeper}
	keeper.heard(0, fast.wall)
	if n.TokenTime().After(expires) || !n.TokenDisputed(expires) || n.TokenDisputed(fast.wall.Add(time.Hour).UTC()) {
		t.Errorf("alone, it judges tokens at %v, and disputes this one: %t", n.TokenTime(), n.TokenDisputed(expires))
	}
	keeper.heard(1, noon)
	keeper.heard(2, noon)
	if !n.TokenTime().Equal(noon.UTC()) || n.TokenDisputed(expires) {
		t.Errorf("with its peers, it judges tokens at %v, and disputes this one: %t", n.TokenTime(), n.TokenDisputed(expires))
	}
}
