package front

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallerThatComesAfterACrowdWaitsForFewOfItsHandshakes(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	synctest.Test(t, func(t *testing.T) {
		listener, began := pipes{conns: make(chan net.Conn)}, time.Now()
		t.Cleanup(func() { time.Sleep(safeLag) }) // for the server to stop
		start(t, listener, &tls.Config{Certificates: lender.TLS.Certificates}, func(*Call, *http.Request) {})
		for range 5 * maxLaggards {
			listener.dial(t)
		}
		trusted := lender.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
		err := tls.Client(listener.dial(t), &tls.Config{RootCAs: trusted, ServerName: "example.com"}).HandshakeContext(t.Context())
		if took := time.Since(began); err != nil || took > safeLag/10 {
			t.Errorf("its handshake took %v: %v", took, err)
		}
	})
}
