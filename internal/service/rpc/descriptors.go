package rpc

import (
	"os"

	"golang.org/x/sys/unix"
)

// ExpectConnections grows the process's table of file descriptors to hold n,
// if its limits allow. Linux otherwise doubles the table on demand, and each
// time stalls every accept and dial for tens of milliseconds: just when a
// burst, or a failover, brings hundreds of new connections.
func ExpectConnections(n int) {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer file.Close()
	if high, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, n); err == nil {
		_ = unix.Close(high) // the table keeps its size
	}
}
