package service_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
)

// listedBy is a request that leaves the first outpost's replicas as they are.
func listedBy(n *rig.Network) *api.SetReplicasRequest {
	in := new(api.SetReplicasRequest)
	for _, r := range n.Network.Outposts[0].Replicas {
		in.Replicas = append(in.Replicas, &api.SetReplicasRequest_Replica{Api: r.API, Raft: r.Raft, Link: r.Link})
	}
	return in
}

func TestOnlyTheAdminFolderGivesAReplicaAnAddress(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: rig.Real})
	with := func(claims token.Claims) *client.Client {
		return n.Client(0, 0, client.Config{Pinned: true, Token: n.Mint(claims)})
	}
	removed, moved, added, garbled := listedBy(n), listedBy(n), listedBy(n), listedBy(n)
	removed.Replicas[2].Removed, moved.Replicas[2].Api = true, "127.0.0.1:1"
	garbled.Replicas[2].Removed, garbled.Replicas[2].Building = true, "\xff"
	added.Replicas = append(added.Replicas, &api.SetReplicasRequest_Replica{Api: "127.0.0.1:1", Raft: "127.0.0.1:2", Link: "127.0.0.1:3"})
	for _, role := range []token.Role{token.Upkeep, token.Operator} {
		c := with(token.Claims{Role: role})
		rig.Must(c.SetReplicas(rig.Context(t), removed))(t)
		for _, in := range []*api.SetReplicasRequest{moved, added, listedBy(n), garbled} {
			_, err := c.SetReplicas(rig.Context(t), in)
			wantReason(t, err, api.ReasonRejected)
		}
	}
	rig.Must(with(token.Claims{Role: token.Operator, Direct: true}).SetReplicas(rig.Context(t), moved))(t)
}

func TestATokenIsNotPassedToWhateverListensAtTheLeadersAddress(t *testing.T) {
	t.Parallel()
	script := &rig.Script{Believes: func(network.Slot) network.Slot { return 0 }}
	n := rig.Start(t, rig.Options{Node: script.Node})
	n.Listener(0, 0).Kill()
	var tokens, connections atomic.Int64
	stranger := &http.Server{
		Handler:   http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { tokens.Add(int64(len(r.Header.Values("Authorization")))) }),
		ConnState: func(net.Conn, http.ConnState) { connections.Add(1) },
	}
	l := rig.Must(net.Listen("tcp", n.Address(0, 0)))(t)
	go func() { _ = stranger.Serve(l) }() // it fails once closed
	defer stranger.Close()
	labtest.Await(t, "the follower to call that address", func() bool {
		_, err := n.Client(0, 1, once).Pay(rig.Context(t), payment("k"))
		return err != nil && connections.Load() > 0
	})
	equal(t, "the tokens that it got", tokens.Load(), 0)
}

func TestAChangeWhoseRecordIsTooLongIsRefused(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	in := listedBy(n)
	long := &api.SetReplicasRequest_Replica{Removed: true, Api: strings.Repeat("x", api.MaxRequestBytes/2)}
	in.Replicas = append(in.Replicas, long)
	long.Api += strings.Repeat("x", api.MaxRequestBytes-in.SizeVT())
	_, err := n.Client(0, 0, client.Config{Pinned: true, Token: n.Mint(token.Claims{Role: token.Operator, Direct: true})}).SetReplicas(rig.Context(t), in)
	wantReason(t, err, api.ReasonRejected)
}

func TestAChangeWhoseRecordCannotBeWrittenIsRefused(t *testing.T) {
	t.Parallel()
	var dir string
	var vouches atomic.Int64
	c := startVouching(t, func(r *folder.Replica) { dir = r.Dir }, func(context.Context, *folder.Replica) error { vouches.Add(1); return nil })
	if err := os.Rename(dir, dir+".away"); err != nil { // that stops root's writes too
		t.Fatal(err)
	}
	_, err := c.Vouch(rig.Context(t), &api.VouchRequest{})
	if err := os.Rename(dir+".away", dir); err != nil {
		t.Fatal(err)
	}
	wantReason(t, err, api.ReasonRejected)
	equal(t, "the vouches", vouches.Load(), 0)
}
