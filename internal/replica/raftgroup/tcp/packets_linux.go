package tcp

import (
	"net"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/replica/health"
)

// countPackets gives zeros for a connection that has been closed.
func countPackets(conn *net.TCPConn) (p health.Packets) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return p
	}
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			p = health.Packets{Sent: uint64(info.Data_segs_out), Resent: uint64(info.Total_retrans)}
		}
	})
	return p
}
