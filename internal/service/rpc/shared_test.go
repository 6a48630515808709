package rpc

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
)

// burstCalls is as many as a busy client has after a failover, for a replica to which it has no connection.
const burstCalls = 64

// burst is a server that holds every call until all have come, as for one commit.
type burst struct {
	*httptest.Server
	handshakes, open atomic.Int64
	arrived          sync.WaitGroup
	peer             *Peer
}

func newBurst(t *testing.T, http2 bool, answer http.HandlerFunc) *burst {
	b := new(burst)
	b.arrived.Add(burstCalls)
	b.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		b.arrived.Done()
		b.arrived.Wait()
		answer(w, r)
	}))
	b.EnableHTTP2 = http2
	b.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		b.open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	b.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		b.handshakes.Add(1)
		time.Sleep(100 * time.Millisecond) // so that the calls are a burst even on a busy machine
		return nil, nil
	}}
	b.StartTLS()
	t.Cleanup(b.Close)
	b.peer = NewPeer(Endpoint{Address: b.Listener.Addr().String(), TLS: true}, b.Client().Transport.(*http.Transport).TLSClientConfig)
	t.Cleanup(b.peer.Close)
	b.peer.dialFor = time.Minute
	return b
}

// pay makes the calls, each with its number as its key.
func (b *burst) pay(t *testing.T, abandon func() error, check func(key string, answer *api.Answer, leader string, problem *Problem)) {
	var callers sync.WaitGroup
	for i := range burstCalls {
		callers.Go(func() {
			key, answer := fmt.Sprint(i), new(api.Answer)
			leader, problem := b.peer.Do(t.Context(), &Call{
				Procedure: apiconnect.LedgerPayProcedure, Token: "secret", Request: &api.Payment{Key: key}, Response: answer,
				Deadline: time.Now().Add(time.Minute), Abandon: abandon, Patience: 10 * time.Millisecond,
			})
			check(key, answer, leader, problem)
		})
	}
	callers.Wait()
}

func TestABurstOfPaymentsSharesAConnection(t *testing.T) {
	for name, http2 := range map[string]bool{"to a replica": true, "but not to a proxy that lacks HTTP/2": false} {
		t.Run(name, func(t *testing.T) {
			b := newBurst(t, http2, func(w http.ResponseWriter, r *http.Request) {
				var payment api.Payment
				body, _ := io.ReadAll(r.Body)
				if proto.Unmarshal(body, &payment) == nil && r.Header.Get("Authorization") == "Bearer secret" && r.URL.Path == apiconnect.LedgerPayProcedure {
					body, _ = proto.Marshal(&api.Answer{Id: payment.Key})
					w.Header().Set("Content-Type", ContentType)
					w.Header().Set(HeaderLeader, "another")
					_, _ = w.Write(body)
				}
			})
			b.pay(t, nil, func(key string, answer *api.Answer, leader string, problem *Problem) {
				if problem != nil || answer.Id != key || leader != "another" {
					t.Errorf("call %s got %v from %q, with %v", key, answer, leader, problem)
				}
			})
			if http2 && b.handshakes.Load() > burstCalls/4 {
				t.Errorf("%d calls took %d handshakes", burstCalls, b.handshakes.Load())
			}
		})
	}
}

func TestSharedCallsThatAreCutOffOrGivenUpAreInDoubt(t *testing.T) {
	for name, cut := range map[string]bool{"cut off": true, "given up": false} {
		t.Run(name, func(t *testing.T) {
			b := newBurst(t, true, func(_ http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
			})
			var giveUp atomic.Bool
			go func() {
				if b.arrived.Wait(); cut {
					b.CloseClientConnections()
				}
				giveUp.Store(!cut)
			}()
			abandon := func() error { return map[bool]error{true: ErrOtherLeader}[giveUp.Load()] }
			b.pay(t, abandon, func(key string, _ *api.Answer, _ string, problem *Problem) {
				if problem == nil || problem.Reason != api.ReasonUnknown {
					t.Errorf("call %s got %v", key, problem)
				}
			})
			b.peer.Close()
			for end := time.Now().Add(time.Minute); b.open.Load() > 0; time.Sleep(time.Millisecond) {
				if time.Now().After(end) {
					t.Fatalf("%d connections were left open", b.open.Load())
				}
			}
		})
	}
}
