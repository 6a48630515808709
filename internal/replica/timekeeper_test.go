package replica

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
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
