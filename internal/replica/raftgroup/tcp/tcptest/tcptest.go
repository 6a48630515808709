// Package tcptest gives tests the certificates and sockets of a real outpost.
package tcptest

import (
	"net"
	"strconv"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup/tcp"
)

// Credentials founds an outpost, and gives the credentials of each of its slots.
func Credentials(tb testing.TB, replicas int) []tcp.Credentials {
	tb.Helper()
	n := network.Scaled(1, replicas)
	for slot := range replicas { // never bound
		at := func(kind int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(21000+3*slot+kind)) }
		n.Outposts[0].Replicas[slot] = network.Replica{API: at(0), Raft: at(1), Link: at(2)}
	}
	n.Emulator, n.Speed = nil, 1
	admin, err := folder.Create(tb.TempDir(), n, network.Listed(nil))
	if err != nil {
		tb.Fatal(err)
	}
	all := make([]tcp.Credentials, replicas)
	for slot := range network.Slotted(all) {
		replica, err := folder.Load(folder.ReplicaDir(admin.Root(), admin.Network, 0, slot))
		if err != nil {
			tb.Fatal(err)
		}
		all[slot] = replica.TLS
	}
	return all
}

// Listen listens on a free loopback port until the test ends.
func Listen(tb testing.TB) net.Listener {
	tb.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = listener.Close() })
	return listener
}
