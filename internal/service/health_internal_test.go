package service

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/front"
)

type healthyNode struct {
	Node
	stuck *atomic.Bool
}

func (healthyNode) Standing() raftgroup.Status {
	return raftgroup.Status{HasMajority: true, Role: raftgroup.RoleLeader}
}

func (healthyNode) CheckDisks() error  { return nil }
func (healthyNode) CheckServes() error { return nil }

func (n healthyNode) Blocked() string {
	if n.stuck.Load() {
		return "apply"
	}
	return ""
}

// pipes is a listener that works in fake time.
type pipes struct {
	net.Listener
	conns chan net.Conn
}

func (l pipes) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipes) Close() error { close(l.conns); return nil }

func (l pipes) dial(context.Context, string, string) (net.Conn, error) {
	ours, near := net.Pipe()
	far, theirs := net.Pipe()
	for from, to := range map[net.Conn]net.Conn{near: far, far: near} { // both ends may write at once, as on a socket
		go func() {
			_, _ = io.Copy(to, from)
			to.Close()
		}()
	}
	l.conns <- ours
	return theirs, nil
}

func TestAHealthWatchOutlastsEveryTimeout(t *testing.T) {
	for version := 1; version <= 2; version++ {
		synctest.Test(t, func(t *testing.T) {
			stuck, listener := new(atomic.Bool), pipes{conns: make(chan net.Conn)}
			s := &health{local: &local{node: healthyNode{stuck: stuck}}, peers: new(peers), shares: admission.New(nil, 1<<20, 3)}
			path, handler := s.healthHandler()
			server := &front.Server{Handler: s.watching(handler), Connections: s.shares.Connections(), Log: slog.New(slog.DiscardHandler)}
			go func() { _ = server.Serve(t.Context(), listener, 0) }()
			t.Cleanup(func() { time.Sleep(time.Minute) }) // for the server to stop

			transport := &http.Transport{DialContext: listener.dial, Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(version == 1)
			transport.Protocols.SetUnencryptedHTTP2(version == 2)
			response, err := (&http.Client{Transport: transport}).Post("http://x"+path+"Watch", "application/connect+json", strings.NewReader("\x00\x00\x00\x00\x02{}"))
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			in := bufio.NewReader(response.Body)
			for _, serving := range []bool{true, false, true} {
				if got, err := in.ReadString('}'); !strings.Contains(got, "SERVING") || strings.Contains(got, "NOT_SERVING") == serving {
					t.Fatalf("over HTTP/%d: got %q, %v, want serving to be %v", version, got, err, serving)
				}
				time.Sleep(2 * (front.IdleTimeout + front.DownloadStall))
				stuck.Store(serving)
			}
		})
	}
}
