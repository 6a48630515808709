package rpc

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

func TestPaymentsUseAnOpenConnectionWhileHandshakesHang(t *testing.T) {
	var handshakes atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(20 * time.Millisecond)
		w.Header().Set("Content-Type", "application/proto")
	}))
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if handshakes.Add(1) > 1 {
			<-t.Context().Done()
		}
		return nil, nil
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	p := NewPeer(Endpoint{Address: server.Listener.Addr().String(), TLS: true}, server.Client().Transport.(*http.Transport).TLSClientConfig)
	defer p.Close()
	p.dialFor = time.Hour
	pay := func() {
		call := &Call{Procedure: apiconnect.LedgerPayProcedure, Request: &api.Payment{}, Response: &api.Answer{}, Deadline: time.Now().Add(time.Minute)}
		if _, problem := p.Do(t.Context(), call); problem != nil {
			t.Error(problem)
		}
	}
	pay()
	var callers sync.WaitGroup
	for range 2 * maxDials {
		callers.Go(pay)
	}
	callers.Wait()
}

// Each of them asks now and then whether to give up, and the first does.
func TestCallsGetConnectionsInTheOrderInWhichTheyCame(t *testing.T) {
	for name, noSlots := range map[string]bool{"waiting to dial": false, "waiting for a slot": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const calls = 20
				p := NewPeer(Endpoint{}, nil)
				for range maxDials {
					p.dials <- struct{}{}
				}
				for noSlots && len(p.slots) < maxConns {
					p.slots <- struct{}{}
				}
				served := make(chan int, calls)
				for i := range calls {
					var quit error
					if i == 0 {
						quit = ErrOtherLeader
					}
					go func() {
						call := &Call{Deadline: time.Now().Add(time.Minute), Patience: 40 * time.Millisecond, Abandon: func() error { return quit }}
						if _, err := p.acquire(t.Context(), call); !errors.Is(err, quit) {
							t.Errorf("call %d got %v", i, err)
						}
						served <- i
					}()
					time.Sleep(7 * time.Millisecond)
				}
				order := []int{<-served}
				for range calls - 1 {
					if noSlots {
						<-p.slots
					}
					p.freed <- &conn{}
					order = append(order, <-served)
				}
				if !slices.IsSorted(order) {
					t.Errorf("they were served in the order %v", order)
				}
			})
		})
	}
}
