package service_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// followWithGoClients has so many holders follow earth-1:2 from the first replica on, and counts those that have seen an entry.
func followWithGoClients(t *testing.T, n *rig.Network, holders int) (heard *atomic.Int64) {
	operator := n.Client(0, 0, client.Config{})
	rig.Must(operator.GetHistory(rig.Context(t), &api.HistoryRequest{Wait: wait}))(t)
	request := &api.AccountFeedRequest{Account: "earth-1:2"}
	request.Cursor, heard = rig.Must(operator.GetAccountFeed(rig.Context(t), request))(t).Cursor, new(atomic.Int64)
	var following sync.WaitGroup
	t.Cleanup(following.Wait)
	for range holders {
		c := n.Client(0, 0, client.Config{Token: holderToken(n, 2)})
		following.Go(func() {
			for page, err := range c.FollowAccount(t.Context(), request) {
				if err == nil && len(page.Entries) > 0 {
					heard.Add(1)
					return
				}
			}
		})
	}
	return heard
}

// sumOf adds up a metric over the replicas.
func sumOf(t *testing.T, n *rig.Network, pattern string) (sum int) {
	for slot := range network.Slot(3) {
		response, err := http.Get("http://" + n.Address(0, slot) + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		page := rig.Must(io.ReadAll(response.Body))(t)
		response.Body.Close()
		if match := regexp.MustCompile(`(?m)^` + pattern + `.* (\d+)$`).FindSubmatch(page); match != nil {
			sum += rig.Must(strconv.Atoi(string(match[1])))(t)
		}
	}
	return sum
}

func TestACrowdOfGoClientsMakesNoCallsWhileItWaits(t *testing.T) {
	longtest.Slow(t)
	const holders = 3*128 + 1 // so that a replica is crowded, wherever they wait
	n := rig.Start(t, rig.Options{Node: rig.Real})
	heard := followWithGoClients(t, n, holders)
	eventually(t, "a second with no survey", func() bool {
		const surveys = `meridian_call_seconds_count.call="Locate"`
		before := sumOf(t, n, surveys)
		time.Sleep(time.Second)
		return sumOf(t, n, "meridian_held_calls") == holders && sumOf(t, n, surveys) == before
	})
	rig.Must(n.Client(0, 0, client.Config{}).Pay(rig.Context(t), payment("k")))(t)
	eventually(t, "all to hear of the payment", func() bool { return heard.Load() == holders })
}

func TestGoClientsWaitAtAnotherReplicaWhenOneIsFull(t *testing.T) {
	const connections, holders = 300, 400
	service.LimitOpenFiles(t, 2*connections)
	n := rig.Start(t, rig.Options{Node: rig.Real})
	followWithGoClients(t, n, holders)
	eventually(t, "all to wait", func() bool { return sumOf(t, n, "meridian_held_calls") == holders })
}

// slowToDescribe is a node that can be made to do something in the middle of the next scrape.
type slowToDescribe struct {
	service.Node
	next *atomic.Pointer[func()]
}

func (n slowToDescribe) Status() *api.Status {
	if f := n.next.Swap(nil); f != nil {
		(*f)()
	}
	return n.Node.Status()
}

func TestAFullReplicaFinishesAScrape(t *testing.T) {
	longtest.Slow(t)
	const connections = 100
	service.LimitOpenFiles(t, 2*connections)
	next := new(atomic.Pointer[func()])
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return slowToDescribe{rig.Real(t, r), next} }})
	dial := func() net.Conn {
		conn := rig.Must(net.Dial("tcp", n.Address(0, 0)))(t)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	var gathering atomic.Bool
	crowding, done := context.WithCancel(t.Context())
	defer done()
	next.Store(new(func() {
		gathering.Store(true)
		<-crowding.Done()
	}))
	monitor := dial()
	rig.Must(io.WriteString(monitor, "GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n"))(t)
	eventually(t, "the scrape to begin", gathering.Load)
	var closed atomic.Int64
	for range connections + 10 {
		conn := dial()
		go func() {
			_, _ = io.Copy(io.Discard, conn) // until it is closed
			closed.Add(1)
		}()
	}
	eventually(t, "new connections to displace old ones", func() bool { return closed.Load() >= 10 })
	done()
	response, err := http.ReadResponse(bufio.NewReader(monitor), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if page := rig.Must(io.ReadAll(response.Body))(t); !bytes.Contains(page, []byte("meridian_held_calls")) {
		t.Errorf("the scrape gave %s", page)
	}
}

func TestAWaitingStreamEndsWhenItsTokenExpires(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	operator := n.Client(0, 0, client.Config{})
	rig.Must(operator.GetHistory(rig.Context(t), &api.HistoryRequest{Wait: wait}))(t)
	secret := n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, 2), Expires: time.Now().Add(10 * time.Second)})
	clients := stockClients(t, n)
	var streams sync.WaitGroup
	defer streams.Wait()
	for name, c := range clients {
		streams.Go(func() {
			stream, err := c.FollowAccount(bearing(rig.Context(t), secret), &api.AccountFeedRequest{Account: "earth-1:2"})
			starts, final := 0, 0
			for page := new(api.AccountFeedPage); err == nil; page, err = stream.Receive() {
				for _, e := range page.Entries {
					if e.State == api.StateFinal {
						final++
					}
				}
				starts += min(len(page.StartCursor), 1)
			}
			if reasonOf(err) != api.ReasonTokenExpired || starts != 1 || final != 2 {
				t.Errorf("%s: it started %d times, showed %d payments as final, and ended with %v", name, starts, final, err)
			}
		})
	}
	awaitHeld(t, n, len(clients))
	for _, key := range []string{"a", "b"} {
		time.Sleep(time.Second)
		rig.Must(operator.Pay(rig.Context(t), payment(key)))(t)
	}
}
