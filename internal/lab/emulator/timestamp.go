package emulator

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"
)

// Kernel timestamps follow the wall clock. maxWait bounds the error when that clock jumps.
const maxWait = 5 * time.Second

// askForTimestamps may fail. The emulator then only copes less well with a busy machine.
func askForTimestamps(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) }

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
