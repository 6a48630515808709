package sim

import (
	"time"

	"meridian.example/meridian/internal/base/network"
)

// variant chooses one run of a random test.
type variant struct {
	seed  uint64
	speed float64 // at 1, every timer is production's
}

// paced turns a mission time that was chosen for the default speed into one that takes as much wall
// time at n's speed. Limits on waiting are in wall time, so whatever holds up finality is paced.
func paced(n *network.Network, d time.Duration) time.Duration {
	return time.Duration(float64(d) * n.Speed / network.DefaultSpeed)
}
