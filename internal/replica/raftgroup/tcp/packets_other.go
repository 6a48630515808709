//go:build !linux

package tcp

import (
	"net"

	"meridian.example/meridian/internal/replica/health"
)

// countPackets knows nothing here, so loss shows only in the heartbeats' round trips.
func countPackets(*net.TCPConn) health.Packets { return health.Packets{} }
