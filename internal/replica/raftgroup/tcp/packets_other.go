//go:build !linux

package tcp

import (
	"net"

	"meridian.example/meridian/internal/replica/health"
)

// askKernel learns nothing here, so loss and backlogs show only in the heartbeats' round trips.
func askKernel(*net.TCPConn) (p health.Packets, b health.Backlog) { return p, b }
