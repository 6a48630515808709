package service

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/gate"
)

// connection is a caller's socket, and its place in the room.
type connection struct {
	*gate.Connection
	socket *front.Conn
	// inLine counts its calls that wait for room.
	inLine atomic.Int64
}

type connectionKey struct{}

func connectionOf(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

// watchConnections has a server find room for each connection of a front.Listener before it reads it.
func (r *room) watchConnections(server *http.Server, secure bool) {
	known := int64(plainConnection)
	if secure {
		known += tlsExtra
	}
	var open sync.Map // net.Conn -> *connection
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		socket := conn.(*front.Conn)
		c := &connection{socket: socket, Connection: r.connections.Open(socket.Cut, http1Stranger, known)}
		socket.Upgraded = func() { c.Grow(http2Stranger, known+http2Extra) }
		open.Store(conn, c)
		return context.WithValue(ctx, connectionKey{}, c)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if conn.(*front.Conn).Entered(state); state != http.StateClosed && state != http.StateHijacked {
			return
		}
		if c, ok := open.LoadAndDelete(conn); ok {
			c.(*connection).Closed()
		}
	}
}
