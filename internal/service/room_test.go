package service_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service"
)

func TestCallersGetHalfOfTheOpenFiles(t *testing.T) {
	longtest.Slow(t)
	const files = 100
	service.LimitOpenFiles(t, files)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: new(rig.Script).Node})
	var conns []net.Conn
	for range files {
		conn := rig.Must(net.Dial("tcp", n.Address(0, 0)))(t)
		defer conn.Close()
		conns = append(conns, conn)
	}
	rig.Must(n.Client(0, 0, client.Config{}).Pay(rig.Context(t), payment("k")))(t)
	open := 0
	for _, conn := range conns {
		_ = conn.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
		if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			open++
		}
	}
	if open > files/2 {
		t.Errorf("%d connections are open, under a limit of %d files", open, files)
	}
}

func TestFeedsLeaveConnectionsForWrites(t *testing.T) {
	const connections = 40
	service.LimitOpenFiles(t, 2*connections)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	operator := n.Mint(token.Claims{Role: token.Operator})
	rig.Must(n.Client(0, 0, client.Config{Token: operator}).GetHistory(rig.Context(t), &api.HistoryRequest{Wait: wait}))(t)
	turnedAway := 0
	for range connections + 10 {
		feed := startFeed(t, n, holderToken(n, 1), `{"account":"earth-1:1"}`)
		if _, first := feed.firstMessage(); strings.Contains(first, api.ReasonOverloaded) {
			turnedAway++
		}
	}
	equal(t, "some feeds were turned away", turnedAway > 0, true)
	c := n.Client(0, 0, client.Config{Token: operator, Pinned: true})
	rig.Must(c.Pay(rig.Context(t), payment("k")))(t)
	rig.Must(c.Freeze(rig.Context(t), &api.FreezeRequest{Key: "f", Account: "earth-1:3"}))(t)
	rig.Must(c.RevokeToken(rig.Context(t), &api.RevokeTokenRequest{Id: "0123456789abcdef"}))(t)
}

func TestAFullHeapEndsFeedsAndTakesPayments(t *testing.T) {
	t.Parallel()
	const feeds, spared = 1500, 1400
	budget := memory.New(0)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real, Configure: func(c *service.Config) { c.Memory = budget }})
	c, gateway := n.Client(0, 0, client.Config{}), n.Mint(token.Claims{Role: token.Gateway})
	rig.Must(c.Pay(rig.Context(t), payment("first")))(t)
	reasons := make(chan string, feeds)
	for range feeds {
		feed := startFeed(t, n, gateway, `{"account":"earth-1:7"}`)
		go func() {
			var text []byte
			for part := make([]byte, 1<<10); !strings.Contains(string(text), `"reason"`); {
				n, err := feed.Read(part)
				if text = append(text, part[:n]...); err != nil {
					break
				}
			}
			reasons <- string(text)
		}()
	}
	awaitHeld(t, n, feeds)
	budget.Resize(0)
	for range feeds - spared {
		if text := <-reasons; !strings.Contains(text, api.ReasonOverloaded) {
			t.Errorf("a feed ended with %q", text)
		}
	}
	rig.Must(triesOnce(n, holderToken(n, 1)).Pay(rig.Context(t), payment("k")))(t)
	rig.Must(triesOnce(n, n.Mint(token.Claims{Role: token.Operator})).Freeze(rig.Context(t), &api.FreezeRequest{Key: "f", Account: "earth-1:3"}))(t)
}

func TestOneTokenTakesOnlyHalfOfAFollowersWayToTheLeader(t *testing.T) {
	const forwards = 100
	service.LimitOpenFiles(t, 8*forwards)
	var held atomic.Int64
	release := make(chan struct{})
	script := &rig.Script{OnSubmit: func(_ network.Slot, b *ledger.Batch) error {
		if strings.HasPrefix(b.Requests[0].Key, "held") {
			held.Add(1)
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		return nil
	}}
	n := rig.Start(t, rig.Options{Node: script.Node})
	config := client.Config{Pinned: true, NoBatching: true}
	careless, other := n.Client(0, 1, config), n.Client(0, 1, config)
	var calls sync.WaitGroup
	for i := range 2 * forwards {
		calls.Go(func() {
			if _, err := careless.Pay(rig.Context(t), payment(fmt.Sprint("held", i))); err != nil {
				t.Error(err)
			}
		})
	}
	eventually(t, "the leader to hold its calls", func() bool { return held.Load() >= forwards/2 })
	for i := range 20 {
		rig.Must(other.Pay(rig.Context(t), payment(fmt.Sprint(i))))(t)
	}
	equal(t, "its calls at the leader", held.Load(), forwards/2)
	close(release)
	calls.Wait()
}
