package sim

import (
	"time"

	"meridian.example/meridian/internal/base/network"
)

// atSpeedOf has the even seeds run at speed 1, where every timer is production's.
func atSpeedOf(seed uint64, n *network.Network) *network.Network {
	if seed%2 == 0 {
		n.Speed = 1
	}
	return n
}

// paced turns a mission time that was chosen for the default speed into one that takes as much wall
// time at n's speed. Limits on waiting are in wall time, so whatever holds up finality is paced.
func paced(n *network.Network, d time.Duration) time.Duration {
	return time.Duration(float64(d) * n.Speed / network.DefaultSpeed)
}
