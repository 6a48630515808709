package replica

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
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

func TestEntriesDatedAtTheGenesisAgeOnceTheClockIsSet(t *testing.T) {
	const day = 24 * time.Hour
	host, net := &fixedHost{wall: noon}, network.Scaled(2, 3)
	net.Genesis = time.Unix(0, int64(noon))
	keeper := newTimekeeper(place{net: net}, host, nil, nil)
	after := func(wait, want time.Duration, when string) {
		t.Helper()
		if host.uptime += wait; keeper.datedFor() != want {
			t.Errorf("%s, they are at least %v old, want %v", when, keeper.datedFor(), want)
		}
	}
	keeper.reach(0)
	keeper.follow(&ledger.Summary{Reading: noon})
	after(6*day, 0, "with the clock in doubt")
	keeper.follow(&ledger.Summary{Reading: noon.Add(time.Minute)})
	after(day, day, "a day after it is set")
	keeper.follow(&ledger.Summary{Reading: noon.Add(30 * day)})
	after(day, 2*day, "a day after it has leapt")
	keeper.reach(noon.Add(31 * day))
	after(day, day, "a day after another ledger is opened")
}
