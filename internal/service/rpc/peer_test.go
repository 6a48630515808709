package rpc

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
)

func TestABurstOfCallsSharesFewHandshakes(t *testing.T) {
	const calls = 500
	var open, most atomic.Int64
	var mu sync.Mutex
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
	}))
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		mu.Lock()
		most.Store(max(most.Load(), open.Add(1)))
		mu.Unlock()
		time.Sleep(100 * time.Millisecond)
		open.Add(-1)
		return nil, nil
	}}
	server.StartTLS()
	defer server.Close()
	p := NewPeer(Endpoint{Address: server.Listener.Addr().String(), TLS: true}, server.Client().Transport.(*http.Transport).TLSClientConfig)
	defer p.Close()
	p.dialFor = time.Minute // how quickly a busy machine gets through the handshakes is not the point
	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() {
			call := &Call{Procedure: apiconnect.LedgerLocateProcedure, Request: &api.LocateRequest{}, Response: &api.Location{}, Deadline: time.Now().Add(time.Minute)}
			if _, problem := p.Do(t.Context(), call); problem != nil {
				t.Error(problem)
			}
		})
	}
	callers.Wait()
	if most.Load() > maxDials {
		t.Fatalf("%d handshakes at once", most.Load())
	}
}
