package service

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service/front"
)

// A handler has answered, and only then is its token found to have too many rejections held.
func TestHangingUpTooLateLeavesTheConnectionSound(t *testing.T) {
	t.Run("the handler read the request", func(t *testing.T) {
		hangUpLate(t, func(_ http.ResponseWriter, wire *upload) { _, _ = io.Copy(io.Discard, wire) })
	})
	t.Run("net/http read it as the answer left", func(t *testing.T) {
		hangUpLate(t, func(w http.ResponseWriter, _ *upload) { _ = http.NewResponseController(w).Flush() })
	})
}

func hangUpLate(t *testing.T, handle func(http.ResponseWriter, *upload)) {
	ss := newShares()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who := enterAs(ss, 1, token.Holder)
		defer who.leave()
		who.writer, who.response = w, w.Header()
		who.share.heldRejections = maxHeldRejections
		who.share.rejections.charge(uptime(), 100)
		wire := &upload{body: r.Body, who: who}
		w.WriteHeader(http.StatusServiceUnavailable)
		handle(w, wire)
		who.answered = true
		who.beforeRejection(r, wire)
		select {
		case <-r.Context().Done():
			t.Error("the connection stays open, and every later call on it would start as cancelled")
		case <-time.After(200 * time.Millisecond):
		}
	}))
	defer server.Close()
	response, err := server.Client().Post(server.URL, "text/plain", strings.NewReader("request"))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // leaving early would end the context too
}

type healthyNode struct {
	Node
	stuck *atomic.Bool
}

func (healthyNode) Standing() raftgroup.Status {
	return raftgroup.Status{HasMajority: true, Role: raftgroup.RoleLeader}
}

func (n healthyNode) Blocked() string {
	if n.stuck.Load() {
		return "apply"
	}
	return ""
}

func TestAHealthWatchOutlastsTheWriteTimeout(t *testing.T) {
	const timeout = 50 * time.Millisecond
	stuck := new(atomic.Bool)
	s := &service{node: healthyNode{stuck: stuck}, shares: newShares()}
	path, handler := s.healthHandler()
	server := httptest.NewUnstartedServer(s.watchingHealth(handler))
	server.Listener = &front.Listener{Listener: server.Listener}
	s.shares.room.watchConnections(server.Config, false)
	server.Config.WriteTimeout = timeout
	server.Start()
	defer server.Close()
	response, err := server.Client().Post(server.URL+path+"Watch", "application/connect+json", bytes.NewReader([]byte("\x00\x00\x00\x00\x02{}")))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	in := bufio.NewReader(response.Body)
	for _, want := range []string{"SERVING", "NOT_SERVING"} {
		if got, err := in.ReadString('}'); !strings.Contains(got, want) {
			t.Fatalf("got %q, %v, want %s", got, err, want)
		}
		time.Sleep(2 * timeout)
		stuck.Store(true)
	}
}
