package service

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service/rpc"
)

// alone is a node that hears no other replica.
type alone struct{ Node }

func (alone) Standing() raftgroup.Status { return raftgroup.Status{} }

// Its machine may have gone silent, and a payment that is sent down such a connection hangs.
func (alone) Summary() *ledger.Summary { return nil }

func siteOf(other *httptest.Server) *sites {
	only := route{Peer: rpc.NewPeer(rpc.Endpoint{Address: other.Listener.Addr().String()}, nil)}
	return &sites{peers: []routes{{only, only}}}
}

func TestNoConnectionIsKeptToAReplicaThatIsNotHeard(t *testing.T) {
	t.Parallel()
	closed, other := make(chan struct{}, 1), httptest.NewUnstartedServer(http.NotFoundHandler())
	other.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closed <- struct{}{}
		}
	}
	other.Start()
	defer other.Close()
	s := &peers{local: &local{node: alone{}}}
	s.sites.Store(siteOf(other))
	if !answers(t.Context(), s.peer(0)) {
		t.Fatal("there is no connection to begin with")
	}
	go s.watchReach(t.Context(), 0)
	select {
	case <-closed:
	case <-time.After(30 * time.Second):
		t.Error("the idle connection is still open")
	}
}

// Most firewalls let the connections stand that were open before.
func TestAnOpenConnectionDoesNotShowThatAPortCanBeReached(t *testing.T) {
	t.Parallel()
	other := httptest.NewServer(http.NotFoundHandler())
	defer other.Close()
	s := &peers{local: &local{node: alone{}}}
	s.sites.Store(siteOf(other))
	defer s.peer(0).Close()
	if !answers(t.Context(), s.peer(0)) || !s.connects(t.Context(), 0) {
		t.Fatal("the open port is not reached")
	}
	if err := other.Listener.Close(); err != nil || s.connects(t.Context(), 0) {
		t.Errorf("the closed port counts as reached (%v)", err)
	}
}
