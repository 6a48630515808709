package client_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service/rpc"
)

func TestStaysWithAFollowerUntilTheLeaderAnswersAProbe(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node, TLS: true})
	leader := n.Address(0, 0)
	insecure := &tls.Config{InsecureSkipVerify: true} //nolint:gosec // it only tells the replicas apart
	conn := rig.Must(tls.Dial("tcp", leader, insecure))(t)
	leaderCert := conn.ConnectionState().PeerCertificates[0]
	conn.Close()

	// Only this client is cut off from the leader. The followers still reach it.
	var healed atomic.Bool
	var refused atomic.Int64
	insecure.VerifyConnection = func(s tls.ConnectionState) error {
		if healed.Load() || !s.PeerCertificates[0].Equal(leaderCert) {
			return nil
		}
		refused.Add(1)
		return errors.New("cut off")
	}
	seen, ctx := &attempts{}, rig.Context(t)
	c := n.Client(0, 0, client.Config{TLS: insecure, OnAttempt: seen.add, Addresses: []string{leader, n.Address(0, 1)}})
	for i := 0; refused.Load() < 5; i++ {
		rig.Must(c.Pay(ctx, payment(fmt.Sprint(i))))(t)
	}
	if again := slices.Index(seen.list[1:], leader+" "+api.OutcomeUnavailable); again >= 0 {
		t.Fatalf("attempt %d went back to a leader that had answered no probe", again+2)
	}
	healed.Store(true)
	for i := 0; seen.last() != leader+" answered"; i++ {
		rig.Must(c.Pay(ctx, payment(fmt.Sprint("healed", i))))(t)
	}
}

func TestLeavesASilentLeaderThatTheOthersStillName(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	c := n.Client(0, 0, client.Config{MaxAttempts: 1, Addresses: []string{n.Address(0, 0), n.Address(0, 1)}})
	n.Listener(0, 0).Pause()
	_, err := c.Pay(rig.Context(t), payment("k"))
	if wantError(t, err, api.OutcomeUnknown, api.ReasonUnknown); strings.Contains(err.Error(), context.DeadlineExceeded.Error()) {
		t.Fatalf("the attempt was waited out: %v", err)
	}
}

// stalling serves as a replica does that answers one probe during a call, and then none until the client has given two up.
func stalling(n *rig.Network) *httptest.Server {
	var paying atomic.Bool
	var probes atomic.Int64
	resumed := make(chan struct{})
	proxy := proxyTo(n)
	server := httptest.NewUnstartedServer(nil)
	self := server.Listener.Addr().String()
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // only then is the caller's leaving noticed
		r.Body = io.NopCloser(bytes.NewReader(body))
		switch {
		case r.URL.Path != apiconnect.LedgerLocateProcedure:
			paying.Store(true)
			select {
			case <-resumed:
				proxy.ServeHTTP(w, r)
			case <-r.Context().Done():
			}
		case !paying.Load() || probes.Add(1) <= 2:
			location, _ := proto.Marshal(&api.Location{Leader: self})
			w.Header().Set("Content-Type", rpc.ContentType)
			_, _ = w.Write(location)
		default:
			if probes.Load() == 5 {
				close(resumed)
			}
			<-r.Context().Done()
		}
	})
	server.Start()
	return server
}

func TestWaitsForAnOnlyReplicaThatStalls(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	server := stalling(n)
	rig.Must(connect(t, n, server, server.URL, client.Config{MaxAttempts: 1}).Pay(rig.Context(t), payment("k")))(t)
}

func TestLeavesAnAddressThatIsNoLongerAReplicas(t *testing.T) {
	longtest.Slow(t)
	other := rig.Start(t, rig.Options{Replicas: 1, Node: new(rig.Script).Node})
	missing, untrusted := httptest.NewServer(http.NotFoundHandler()), httptest.NewTLSServer(http.NotFoundHandler())
	defer missing.Close()
	defer untrusted.Close()
	for name, bad := range map[string]string{"another service": missing.URL, "a bad certificate": untrusted.URL, "another outpost": other.Address(0, 0)} {
		t.Run(name, func(t *testing.T) {
			script := &rig.Script{}
			n := rig.Start(t, rig.Options{Node: script.Node})
			rig.Must(n.Client(0, 0, client.Config{Pinned: true, Addresses: []string{bad}}).Pay(rig.Context(t), payment("bad first")))(t)

			c := n.Client(0, 1, client.Config{Pinned: true, MaxAttempts: 4, Addresses: []string{n.Address(0, 0), bad}})
			rig.Must(c.Pay(rig.Context(t), payment("before")))(t)
			n.Listener(0, 0).Kill()
			script.Elect(1)
			rig.Must(c.Pay(rig.Context(t), payment("after a failover")))(t)

			n.Listener(0, 1).Kill()
			for range 3 { // each ends at another address
				if _, err := c.Pay(rig.Context(t), payment("in an outage")); !client.Unsettled(err) {
					t.Errorf("in an outage the request was blamed: %v", err)
				}
			}
		})
	}
}

func TestABadTokenIsNamedThoughAReplicaIsDown(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	n.Listener(0, 1).Kill()
	seen := &attempts{}
	_, err := n.Client(0, 2, client.Config{Token: "wrong", OnAttempt: seen.add, Addresses: []string{n.Address(0, 0), n.Address(0, 1)}}).Pay(rig.Context(t), payment("k"))
	if wantError(t, err, api.OutcomeInvalid, api.ReasonBadToken); len(seen.list) != 3 {
		t.Errorf("attempts %q, want one at each replica", seen.list)
	}
}

// The answer takes longer than an attempt may be silent, so this test takes that long too.
func TestASlowAnswerThatKeepsComingIsWaitedFor(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const length, pause = 60, 100 * time.Millisecond
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	answer := rig.Must(proto.Marshal(&api.GetHashResponse{Hash: strings.Repeat("a", length)}))(t)
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", rpc.ContentType)
		for i := range answer {
			_, _ = w.Write(answer[i : i+1])
			_ = http.NewResponseController(w).Flush()
			time.Sleep(pause)
		}
	}))
	defer slow.Close()
	c := n.Client(0, 0, client.Config{Pinned: true, MaxAttempts: 1, Addresses: []string{slow.URL}})
	rig.Must(c.GetHash(rig.Context(t), &api.GetHashRequest{}))(t)
}
