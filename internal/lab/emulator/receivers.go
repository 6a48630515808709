package emulator

import (
	"fmt"
	"log/slog"
	"net"
	"strconv"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/udp"
)

// receivers runs production's receiver, on a socket of its own, for each outpost of several replicas.
// It stands in where the network file names none, or the named one is dead. Sharing the emulator's process saves a process for each outpost.
type receivers struct {
	log     *slog.Logger
	running map[entry.Outpost]*udp.Receiver
}

// addressOf is the one address from which datagrams reach all of an outpost's replicas.
func (rs *receivers) addressOf(n *network.Network, home entry.Outpost) (string, error) {
	o := n.Outposts[home]
	if len(o.Replicas) == 1 {
		return o.Replicas[0].Link, nil
	}
	host, _, _ := net.SplitHostPort(n.Emulator.Control)
	r := rs.running[home]
	if r == nil {
		var err error
		if r, err = rs.open(host, o.Replicas); err != nil {
			return "", fmt.Errorf("the receiver of %s: %w", o.Name, err)
		}
		rs.running[home] = r
		go r.Copy()
	}
	r.SetReplicas(o.Replicas)
	at := r.LocalAddr().(*net.UDPAddr)
	if at.IP.IsUnspecified() {
		return net.JoinHostPort("127.0.0.1", strconv.Itoa(at.Port)), nil
	}
	return at.String(), nil
}

// open takes a UDP port whose TCP twin is free, because that is how other emulated networks on
// this machine reserve the ports that they have yet to bind.
func (rs *receivers) open(host string, replicas []network.Replica) (r *udp.Receiver, err error) {
	for range 10 {
		var twin net.Listener
		if twin, err = net.Listen("tcp", network.ListenAddress(net.JoinHostPort(host, "0"))); err != nil {
			break
		}
		r, err = udp.NewReceiver(net.JoinHostPort(host, strconv.Itoa(twin.Addr().(*net.TCPAddr).Port)), replicas, rs.log)
		twin.Close()
		if err == nil {
			break
		}
	}
	return r, err
}

func (rs *receivers) close() {
	for _, r := range rs.running {
		r.Close()
	}
}
