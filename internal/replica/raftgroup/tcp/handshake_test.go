package tcp_test

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/tcp"
	"meridian.example/meridian/internal/replica/raftgroup/tcp/tcptest"
)

// starved takes seconds over every handshake, as a machine with no CPU to spare does.
type starved struct{ tcp.Credentials }

func (s starved) PeerServer() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(2500 * time.Millisecond)
		return s.Credentials.PeerServer(), nil
	}}
}

func TestAPeerWhoseHandshakesAreAllSlowIsReached(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	credentials, la, lb := tcptest.Credentials(t, 3), tcptest.Listen(t), tcptest.Listen(t)
	a := start(t, 0, la, credentials[0], "", lb.Addr().String())
	reach(t, a, 1, start(t, 1, lb, starved{credentials[1]}), raftgroup.LaneControl, []byte("heartbeat"))
}

func TestSilentConnectionsKeepNoPeerOut(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	credentials, la, lb := tcptest.Credentials(t, 3), tcptest.Listen(t), tcptest.Listen(t)
	b := start(t, 1, lb, credentials[1])
	for range 5 * 64 { // with a slow peer's time each, these would outlast reach
		conn, err := net.Dial("tcp", lb.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
	}
	reach(t, start(t, 0, la, credentials[0], "", lb.Addr().String()), 1, b, raftgroup.LaneControl, []byte("heartbeat"))
}
