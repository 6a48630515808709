//go:build long

package flood

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
)

// tokenlessHabits leave answers unread on every path that a caller with no token can reach.
var tokenlessHabits = []habit{
	{fields: get("/readyz")},
	{fields: get("/healthz")},
	{fields: get("/metrics")},
	{fields: get("/console/pay.js")},
	{fields: get("/console/missing")},
	{fields: get("/console//redirected")},
	{fields: get("/debug/pprof/")},
	{fields: get("/readyz", "connection", "illegal")},
	{fields: get("/readyz", slices.Repeat([]string{"a", "b"}, 400)...)},
	{fields: get("/readyz", slices.Repeat([]string{"a", "b"}, 600)...)},
	{fields: post("/grpc.health.v1.Health/Check", "application/grpc"), withholds: true},
	{fields: post("/grpc.health.v1.Health/Check", "application/json"), body: []byte("{}")},
	{fields: post("/grpc.health.v1.Health/Watch", "application/grpc"), body: make([]byte, 5)},
	{fields: post("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", "application/connect+json"), withholds: true},
	{fields: post(apiconnect.LedgerPayProcedure, "application/json"), body: []byte("{}")},
	{fields: post(apiconnect.LedgerPayProcedure, "application/grpc"), deaf: true, pings: true},
	{fields: get("/console/pay.js"), deaf: true},
	{fields: get("/metrics"), resets: true},
}

func TestUnreadAnswersStayWithinMemory(t *testing.T) {
	everyWay(t, func(_ *testing.T, r *target) {
		status := post(apiconnect.LedgerGetStatusProcedure, "application/proto", "authorization", "Bearer "+r.mint(token.Gateway))
		for _, h := range append(tokenlessHabits, habit{fields: status}) {
			for range 12 {
				r.keepUp(h, 8000)
			}
		}
		var fields strings.Builder
		for i := range 2500 {
			fmt.Fprintf(&fields, "%x:\n", i)
		}
		const ready = "GET /readyz HTTP/1.1\r\nHost: x\r\n"
		for text, connections := range map[string]int{
			ready + fields.String():                                         1000, // headers that never end
			ready + "\r\n" + ready + fields.String()[:3900]:                 1000, // the same, behind a whole request
			strings.Repeat("GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n", 500): 20,   // answers that fill the socket
		} {
			for range connections {
				r.connect("http/1.1", func(conn net.Conn) { _, _ = io.WriteString(conn, text) }) // it may be closed
			}
		}
		for range 3 {
			time.Sleep(2 * time.Second)
			r.wantServed()
		}
		r.wantPeakWithinMemory()
	})
}

// A gateway that reads every answer must get every answer, however far the replica falls behind. Node's window is the smaller one.
func TestNoHonestBurstIsLeftInDoubt(t *testing.T) {
	const gateways, inProgress, rounds = 6, 4000, 2
	everyWay(t, func(t *testing.T, r *target) {
		var paid, refused atomic.Int64
		var doubt atomic.Pointer[error]
		var calls sync.WaitGroup
		for g := range gateways {
			web, secret := r.web(2), r.mint(token.Gateway)
			transport := web.Transport.(*http.Transport)
			transport.MaxConnsPerHost, transport.HTTP2 = 1, &http.HTTP2Config{StrictMaxConcurrentRequests: true}
			if g%2 == 0 {
				transport.HTTP2.MaxReceiveBufferPerConnection, transport.HTTP2.MaxReceiveBufferPerStream = 1<<16, 1<<16
			}
			pay := func(key string) error {
				body := fmt.Sprintf(`{"key":%q,"from":"earth-1:%d","to":"earth-1:50","amount_minor":"1"}`, key, g+1)
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, r.url(apiconnect.LedgerPayProcedure), strings.NewReader(body)) // the URL is valid
				request.Header, request.GetBody = http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {"application/json"}}, nil
				response, err := web.Do(request)
				if err != nil {
					return err
				}
				defer response.Body.Close()
				answer, err := io.ReadAll(response.Body)
				switch {
				case err == nil && strings.Contains(string(answer), `"accepted"`):
					paid.Add(1)
				case err == nil && response.StatusCode == http.StatusServiceUnavailable:
					refused.Add(1)
				default:
					return fmt.Errorf("status %d, %s: %w", response.StatusCode, answer, err)
				}
				return nil
			}
			if err := pay("first"); err != nil { // the client learns the server's limits
				t.Fatal(err)
			}
			for i := range inProgress {
				calls.Go(func() {
					for round := range rounds {
						if err := pay(fmt.Sprint(i, "-", round)); err != nil {
							doubt.Store(&err)
						}
					}
				})
			}
		}
		calls.Wait()
		if t.Logf("%d were paid, and %d refused", paid.Load(), refused.Load()); paid.Load() < inProgress {
			t.Error("too few were paid")
		}
		if doubt.Load() != nil {
			t.Errorf("%d calls have no answer, such as: %v", gateways*(inProgress*rounds+1)-paid.Load()-refused.Load(), *doubt.Load())
		}
		r.wantPeakWithinMemory()
	})
}

func TestStrangersThatKeepConnectingLeaveRoomForOthers(t *testing.T) {
	withEachSetting(t, wantRoomBesideStrangers)
}

func wantRoomBesideStrangers(t *testing.T, s setting) {
	r := start(t, false, s)
	var again func(net.Conn)
	again = func(conn net.Conn) {
		_, _ = io.WriteString(conn, http2.ClientPreface+"\x00\x00\x00\x04\x00\x00\x00\x00\x00") // and empty settings
		_, _ = io.Copy(io.Discard, conn)                                                        // until it is closed
		conn.Close()
		r.connect("h2", again)
	}
	for range 2000 {
		r.connect("h2", again)
	}
	time.Sleep(2 * time.Second)
	began := time.Now()
	r.wantServed()
	t.Logf("11 calls on new connections took %v", time.Since(began))
	r.wantPeakWithinMemory()
}
