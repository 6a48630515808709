package emulator

import (
	"encoding/binary"
	"net"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/base/network"
)

const (
	socketBuffer   = 32 << 20
	timestampSpace = 64
	// Kernel timestamps follow the wall clock. maxWait bounds the error when that clock jumps.
	maxWait = 5 * time.Second
)

func listen(address string) (s sender, err error) {
	conn, err := net.ListenPacket("udp", network.ListenAddress(address))
	if err != nil {
		return s, err
	}
	raw, err := conn.(*net.UDPConn).SyscallConn()
	if err == nil {
		// Without these the emulator still works, and only copes less well with a busy machine.
		err = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
			growBuffers(int(fd))
			s.segments = canSegment(int(fd))
		})
	}
	if err != nil {
		conn.Close()
		return s, err
	}
	s.socket = ipv4.NewPacketConn(conn)
	return s, nil
}

// growBuffers halves the size that it asks for until one is granted, because macOS refuses a size
// that Linux would clamp.
func growBuffers(fd int) {
	for _, option := range bufferOptions {
		for size := socketBuffer; size >= 1<<20; size /= 2 {
			if unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, size) == nil {
				break
			}
		}
	}
}

// waited is how long a datagram was queued in the socket, according to the timestamp in its
// control message.
func waited(control []byte, now time.Time) time.Duration {
	if len(control) < unix.CmsgLen(0) {
		return 0
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil || header.Level != unix.SOL_SOCKET || header.Type != unix.SCM_TIMESTAMP || len(data) < 16 {
		return 0
	}
	// A 64-bit timeval: microseconds are 32 bits on macOS, and the low half of 64 on Linux.
	seconds, micros := int64(binary.LittleEndian.Uint64(data)), int64(binary.LittleEndian.Uint32(data[8:]))
	return min(max(now.Sub(time.Unix(seconds, micros*1000)), 0), maxWait)
}
