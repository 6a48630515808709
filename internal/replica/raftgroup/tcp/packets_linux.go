package tcp

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/replica/health"
)

// askKernel gives zeros for a connection that has been closed.
func askKernel(conn *net.TCPConn) (p health.Packets, b health.Backlog) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return p, b
	}
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			p = health.Packets{Sent: uint64(info.Data_segs_out), Resent: uint64(info.Total_retrans)}
			b = backlogOf(info)
		}
	})
	return p, b
}

func backlogOf(info *unix.TCPInfo) (b health.Backlog) {
	if b.Unread = info.Rwnd_limited; info.Delivery_rate > 0 { // in bytes a second
		b.Wait = time.Duration(uint64(info.Notsent_bytes) * uint64(time.Second) / info.Delivery_rate)
	}
	return b
}
