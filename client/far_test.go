package client_test

import (
	"crypto/tls"
	"net/http/httptest"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/rig"
)

// TCP and TLS take two round trips, so this is a line with a round trip of 1.1 s.
func TestAFarClientConnects(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	server := httptest.NewUnstartedServer(proxyTo(n))
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(2200 * time.Millisecond)
		return nil, nil
	}}
	server.StartTLS()
	rig.Must(connect(t, n, server, server.URL, client.Config{}).Pay(rig.Context(t), payment("far")))(t)
}
