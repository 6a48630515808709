package rpc

import (
	"os"

	"golang.org/x/sys/unix"
)

// ExpectConnections grows the process's table of file descriptors to hold n,
// or as many as it may. Linux otherwise doubles the table on demand, and each
// time stalls every accept and dial for tens of milliseconds: just when a
// burst, or a failover, brings hundreds of new connections.
func ExpectConnections(n int) {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer file.Close()
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		n = int(min(uint64(n), limit.Cur-1))
	}
	if high, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, n); err == nil {
		_ = unix.Close(high) // the table keeps its size
	}
}
