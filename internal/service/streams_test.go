package service_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

// A gRPC channel is one connection. When that has no stream left, a call waits for one.
func TestAPaymentPassesAllItsTokensFeedsOnOneConnection(t *testing.T) {
	const feeds, query = 5000, `{"account":"earth-1:3"}`
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	secret, base, channel := n.Mint(token.Claims{Role: token.Operator}), "http://"+n.Address(0, 0), http2Client(t)
	transport := channel.Transport.(*http.Transport)
	transport.MaxConnsPerHost, transport.HTTP2 = 1, &http.HTTP2Config{StrictMaxConcurrentRequests: true}
	c := apiconnect.NewLedgerClient(connect.NewClient(connecthttp.NewTransport(channel, base, connecthttp.WithGRPC())))
	eventually(t, "a leader", func() bool {
		_, err := c.Pay(bearing(rig.Context(t), secret), payment("first"))
		return err == nil
	})
	var opening sync.WaitGroup
	for range feeds {
		opening.Go(func() {
			body := strings.NewReader(string([]byte{0, 0, 0, 0, byte(len(query))}) + query)
			r, _ := http.NewRequestWithContext(rig.Context(t), http.MethodPost, base+apiconnect.LedgerFollowAccountProcedure, body) // the URL is valid
			r.Header = http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {"application/connect+json"}}
			if response, err := channel.Do(r); err == nil {
				t.Cleanup(func() { response.Body.Close() })
			}
		})
	}
	opening.Wait()
	awaitHeld(t, n, feeds)
	rig.Must(c.Pay(bearing(rig.Context(t), secret), payment("k")))(t)
}
