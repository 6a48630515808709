package console_test

import (
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service"
)

// startMoved serves the console, and tells the first replica that the third has moved. Nothing calls the new address.
func startMoved(t *testing.T, address string) *rig.Network {
	moves := make(chan *network.Network)
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node, Configure: func(c *service.Config) {
		if c.Console = console.New(c.Replica, nil, slog.New(slog.DiscardHandler)); c.Replica.Slot == 0 {
			c.Moves = moves
		}
	}})
	moved := *n.Network
	moved.Outposts = slices.Clone(moved.Outposts)
	moved.Outposts[0].Replicas = slices.Clone(moved.Outposts[0].Replicas)
	moved.Outposts[0].Replicas[2].API = address
	moves <- &moved
	moves <- &moved // taken only once the first has had its effect
	return n
}

func TestTheConsoleFollowsAReplicaThatMoves(t *testing.T) {
	n := startMoved(t, "127.0.0.1:9")
	base := "http://" + n.Address(0, 0)
	chart := request(t, http.MethodGet, base+"/signed-in/chart", "", "Authorization", "Bearer "+n.Mint(token.Claims{Role: token.Auditor}))
	for origin, want := range map[string]bool{"http://127.0.0.1:9": true, "http://" + n.Address(0, 2): false} {
		preflight := request(t, http.MethodOptions, base+"/meridian.v1.Ledger/Pay", "", "Origin", origin)
		for what, has := range map[string]bool{
			"may call":         preflight.header.Get("Access-Control-Allow-Origin") == origin,
			"is in the policy": strings.Contains(chart.header.Get("Content-Security-Policy"), origin+";"),
			"is in the chart":  strings.Contains(chart.body, `"`+origin+`"`),
		} {
			if has != want {
				t.Errorf("%s %s: %v", origin, what, has)
			}
		}
	}
}

// A policy's grammar has no IPv6 literals, and a browser drops a source that it can't read.
func TestThePolicyLetsThePageReachAnIPv6Address(t *testing.T) {
	n := startMoved(t, "[::1]:9")
	policy := request(t, http.MethodGet, "http://"+n.Address(0, 0)+console.Path, "").header.Get("Content-Security-Policy")
	if strings.Contains(policy, "[") || !strings.Contains(policy, " http://*:9;") {
		t.Error(policy)
	}
}

func TestPoliciesNameOnlyTheOutpostsOwnAddresses(t *testing.T) {
	n := startMoved(t, "replica.invalid:9")
	var replicas, pages string
	for slot := range network.Slot(2) {
		origin := " http://" + n.Address(0, slot)
		replicas, pages = replicas+origin, pages+origin+strings.Replace(origin, "127.0.0.1", "localhost", 1)
	}
	const moved = " https://replica.invalid:9;"
	for path, framedBy := range map[string]string{"": "'none';", "index.html?relay": "'none';", "relay": "'self'" + pages + moved} {
		policy := request(t, http.MethodGet, "http://"+n.Address(0, 0)+console.Path+path, "").header.Get("Content-Security-Policy")
		for _, want := range []string{"default-src 'none';", "connect-src 'self'" + replicas + moved, "frame-src 'self'" + replicas + moved, "frame-ancestors " + framedBy} {
			if !strings.Contains(policy, want) {
				t.Errorf("%q has the policy %q, want %q", path, policy, want)
			}
		}
	}
}
