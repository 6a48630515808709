//go:build long

package console_test

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// through puts a proxy before the first replica, and gives its address. meddle has each request, and the handler that passes it on.
func through(t *testing.T, l *lab.Lab, meddle func(http.ResponseWriter, *http.Request, http.Handler)) string {
	replica := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: l.Replica(network.Earth1, 0).API})
	replica.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { meddle(w, r, replica) }))
	t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().String()
}

func TestASlowConnectionShowsTheAccount(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	slow := through(t, l, func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if !strings.HasPrefix(r.URL.Path, console.Path) {
			time.Sleep(2 * time.Second)
		}
		replica.ServeHTTP(w, r)
	})
	p := newPage(t)
	p.do(chromedp.Navigate(console.Link(slow, holderToken(t, l, &api.IssueTokenRequest{Account: "earth-1:1", Link: true}).Secret)))
	p.await("body:not(.stale) #holder:not(.old) #balance", "1,000.00available")
}

func TestASlowReloadStaysSignedIn(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	var slow atomic.Bool
	p := newPage(t)
	p.open(through(t, l, func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if slow.Load() && r.URL.Path == console.Path+"main.js" {
			time.Sleep(21 * time.Second) // longer than a tab may be away
		}
		replica.ServeHTTP(w, r)
	}), holderToken(t, l, &api.IssueTokenRequest{Account: "earth-1:1"}).Secret)
	p.await("#balance", "Holder 1")
	slow.Store(true)
	p.do(chromedp.Reload())
	p.await("#balance", "Holder 1")
}

func TestAConnectionThatIsResetDuringPay(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	var resets atomic.Int64
	var delivers atomic.Bool
	h := holder{page: newPage(t), lab: l, account: "earth-1:1"}
	h.open(through(t, l, func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if !strings.HasSuffix(r.URL.Path, "/Pay") || resets.Add(-1) < 0 {
			replica.ServeHTTP(w, r)
			return
		}
		if delivers.Load() {
			replica.ServeHTTP(httptest.NewRecorder(), r)
		}
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_ = conn.(*net.TCPConn).SetLinger(0) // so that closing it resets it
			conn.Close()
		}
	}), holderToken(t, l, &api.IssueTokenRequest{Account: h.account}).Secret)

	const every = 1000
	resets.Store(every)
	h.payTen("rent")
	h.await("#paid", inDoubt)
	h.paid(0)
	delivers.Store(true)
	h.click("#retry")
	h.await("#paid", "Accepted. 10.00")
	h.paid(1)

	resets.Store(1) // the browser's own second copy may get through
	h.submit("#pay", "to", "earth-1:2", "amount", "10")
	h.await("#paid", "Accepted. 10.00 from earth-1:1 to earth-1:2")
	h.paid(2)
}

func TestTheConsoleOverTLS(t *testing.T) {
	t.Parallel()
	var keys []string
	n := rig.Start(t, rig.Options{TLS: true, Node: rig.Real, Configure: func(c *service.Config) {
		c.Console = console.New(c.Replica, nil, slog.New(slog.DiscardHandler))
		keys = append(keys, publicKeyHash(t, c.Replica))
	}})
	// The browser trusts just these replicas, which spares the test a store of certificates.
	p := newPage(t, chromedp.Flag("ignore-certificate-errors-spki-list", strings.Join(keys, ",")))
	p.do(chromedp.Navigate(console.Link(n.Address(0, 0), rig.Must(n.LinkCode(network.Earth1))(t))))
	p.submit("#look-up", "what", "earth-1:1")
	p.await("#found", "Available1,000.00")
	if got := p.eval("location.protocol"); got != "https:" {
		t.Fatalf("the page came by %s", got)
	}
	p.submit("#pay", "from", "earth-1:1", "to", "earth-1:2", "amount", "10")
	p.await("#found", "Available990.00")
	// The page is left with the other replicas, which are other origins.
	p.intercept(`if (url.startsWith(location.origin)) throw new TypeError();`)
	p.submit("#pay", "from", "earth-1:1", "to", "earth-1:3", "amount", "10")
	p.await("#found", "Available980.00")
}

func publicKeyHash(t *testing.T, r *folder.Replica) string {
	sum := sha256.Sum256(rig.Must(r.TLS.Server().GetCertificate(&tls.ClientHelloInfo{}))(t).Leaf.RawSubjectPublicKeyInfo)
	return base64.StdEncoding.EncodeToString(sum[:])
}
