// Package rig runs the API of an outpost inside a test's process, on
// loopback, over real nodes or a script.
package rig

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/node"
	"meridian.example/meridian/internal/service"
)

// Every outpost opens with Accounts accounts, named "Holder 1" and so on, each holding Balance.
const (
	Accounts = 10
	Balance  = 100_000
)

// Options shape a network of outposts.
type Options struct {
	Outposts int // the first so many of the reference network; 1 by default
	// Replicas is 3 by default. With one, the leader never changes, and a client never leaves it for another.
	Replicas int
	TLS      bool
	// Node makes the node behind a replica, or returns nil to leave that replica down.
	Node func(testing.TB, *folder.Replica) service.Node
	// Configure can add to each server's Config.
	Configure func(*service.Config)
}

// Network is a running network. All of it stops when the test ends.
type Network struct {
	*folder.Admin
	t         testing.TB
	listeners map[string]*Listener // by API address
}

// Start founds a network and serves its API.
func Start(t testing.TB, o Options) *Network {
	t.Helper()
	plan := network.Scaled(max(o.Outposts, 1), cmp.Or(o.Replicas, 3))
	plan.Speed = 1 // there is no emulator
	for i := range plan.Links {
		plan.Links[i].Delay, plan.Links[i].Jitter = time.Millisecond, 0
	}
	n := &Network{t: t, listeners: map[string]*Listener{}}
	n.place(plan, o.TLS)
	var openings []network.Opening
	for home := range entry.Outpost(len(plan.Outposts)) {
		for i := uint32(1); i <= Accounts; i++ {
			openings = append(openings, network.Opening{Account: entry.NewAccount(home, i), Name: fmt.Sprintf("Holder %d", i), Balance: Balance})
		}
	}
	n.Admin = Must(folder.Create(t.TempDir(), plan, network.Listed(openings)))(t)
	for home, slot := range plan.Slots() {
		r := Must(folder.Load(folder.ReplicaDir(n.Root(), plan, home, slot)))(t)
		config := service.Config{Replica: r, Node: o.Node(t, r), Listener: n.Listener(home, slot)}
		if config.Node == nil {
			n.Listener(home, slot).Kill()
			continue
		}
		if o.Configure != nil {
			o.Configure(&config)
		}
		var serving sync.WaitGroup
		serving.Go(func() { _ = service.Serve(t.Context(), config) }) // fails once killed
		t.Cleanup(func() {
			n.Listener(home, slot).Kill()
			serving.Wait()
		})
	}
	return n
}

// Real is for Options.Node: the production node, on a real disk.
func Real(t testing.TB, r *folder.Replica) service.Node {
	n := Must(node.Open(r, "test", slog.New(slog.DiscardHandler), nil))(t)
	t.Cleanup(func() {
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	})
	return n
}

// place gives every endpoint a free port, and keeps those of the API open.
func (n *Network) place(plan *network.Network, secure bool) {
	if err := lab.Place(plan, 0); err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(lab.HoldPorts(plan))
	for home, slot := range plan.Slots() {
		address := &plan.Outposts[home].Replicas[slot].API
		l := Must(net.Listen("tcp", *address))(n.t)
		if secure {
			// This spelling resolves to loopback, but is not known as loopback without resolving it.
			*address = fmt.Sprintf("LOCALHOST:%d", l.Addr().(*net.TCPAddr).Port)
		}
		n.listeners[*address] = newListener(l)
	}
}

// Address is a replica's API address.
func (n *Network) Address(home entry.Outpost, slot network.Slot) string {
	return n.Network.Outposts[home].Replicas[slot].API
}

// Listener is where a replica's API listens.
func (n *Network) Listener(home entry.Outpost, slot network.Slot) *Listener {
	return n.listeners[n.Address(home, slot)]
}

// Mint makes a token, which is good for an hour unless the claims say otherwise.
func (n *Network) Mint(claims token.Claims) string {
	if claims.Expires.IsZero() {
		claims.Expires = time.Now().Add(time.Hour)
	}
	return Must(n.IssueToken(claims))(n.t)
}

// Client connects to one replica, as an operator unless the config has a token.
func (n *Network) Client(home entry.Outpost, slot network.Slot, config client.Config) *client.Client {
	if config.Token == "" {
		config.Token = n.Mint(token.Claims{Role: token.Operator, Home: home})
	}
	config.Addresses = append(config.Addresses, n.Address(home, slot))
	c := Must(client.New(config))(n.t)
	n.t.Cleanup(c.Close)
	return c
}

// Context ends with the test, or after a time that only a hung test needs.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// Must unwraps a result: Must(f())(t) fails the test if f did.
func Must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
