package service

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/front"
)

func TestAtTheConnectionLimitWhoeverHasMostIdleLosesTheOldest(t *testing.T) {
	const room = 6
	ss, arrived, release := newShares(), make(chan struct{}), make(chan struct{})
	ss.connections = maxConnections - room // the rest are taken to be busy, which spares the test their sockets
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		who := &caller{Claims: &token.Claims{ID: token.ID(r.URL.Path[1]), Role: token.Holder}, shares: ss, connection: r.Context().Value(connectionKey{}).(*connection)}
		who.enter()
		defer who.leave()
		if r.URL.RawQuery == "hold" {
			close(arrived)
			<-release
		}
	}))
	ss.watchConnections(server.Config)
	server.Listener = &front.Listener{Listener: server.Listener}
	server.Start()
	defer server.Close()

	dial := func() net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(2 * time.Minute)) // only ends a test that hangs
		return conn
	}
	send := func(conn net.Conn, path string) net.Conn {
		fmt.Fprintf(conn, "GET /%s HTTP/1.1\r\nHost: h\r\n\r\n", path)
		return conn
	}
	answered := func(conn net.Conn) net.Conn {
		t.Helper()
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
			t.Error(err)
		} else {
			response.Body.Close()
		}
		return conn
	}
	modest, busy := answered(send(dial(), "a")), send(dial(), "b?hold")
	<-arrived
	var idle []net.Conn
	for range room - 2 {
		idle = append(idle, answered(send(dial(), "b")))
	}
	for i, newcomer := range []string{"c", "d"} {
		answered(send(dial(), newcomer))
		if _, err := idle[i].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the oldest idle connection was not closed: %v", err)
		}
	}
	close(release)
	answered(busy)
	for _, conn := range append(idle[2:], modest) {
		answered(send(conn, "e"))
	}
}
