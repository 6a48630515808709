package service

import "golang.org/x/sys/unix"

const (
	maxConnections = 10_000
	// maxForwards leaves urgentForwards of the connections that an rpc.Peer may have.
	maxForwards    = 1000
	urgentForwards = 24
)

// room is how many sockets the API may have open: callers' connections, and calls being forwarded to the leader.
type room struct{ connections, forwards int }

// roomFor divides a limit on open files. Callers get half, and connections to the other
// replicas, each of which may have led lately, a quarter. The rest is the log's and the ledger's.
func roomFor(files uint64, replicas int) room {
	return room{int(min(files/2, maxConnections)), int(max(min(files/4/uint64(max(replicas-1, 1)), maxForwards), 1))}
}

// openFileLimit is that of this process, which Go has raised as far as it may. Tests replace it.
var openFileLimit = func() (uint64, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return limit.Cur, err
}
