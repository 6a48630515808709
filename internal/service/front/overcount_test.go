package front

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// A connection may close others to have what it counts as, so a caller with no token must not be able to raise that.
func TestNoRequestMakesAnHTTP1ConnectionCountAsMuchMore(t *testing.T) {
	const most = LeastBytes + http2Bytes + streamBytes + 3*maxFrame // as an HTTP/2 connection can with one request
	lines := strings.Repeat("\n", 200_000)
	for name, text := range map[string]string{
		"requests for the server's options": strings.Repeat("OPTIONS * HTTP/1.1\r\nHost: x\r\n"+strings.Repeat("a:\n", 90)+"\r\n", 1000),
		"a body that no handler reads":      fmt.Sprint(post, "Content-Length: ", len(lines), "\r\n\r\n", lines),
		"the same in chunks":                fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", post, len(lines), lines),
		"a short body":                      fmt.Sprint(post, "Content-Length: 4000\r\n\r\n", lines[:4000]),
		"thousands of unfinished headers":   post + strings.Repeat("a:\n", 6000),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var server atomic.Pointer[Server]
				conn := piped(t, func(c *Call, _ *http.Request) { server.Store(c.conn.server) }).dial(t)
				heard := hear(conn)
				fmt.Fprint(conn, post, "\r\n")
				heard()
				go fmt.Fprint(conn, text)
				heard()
				if counted := server.Load().Connections.Used() + server.Load().arrivals.Held(); counted > most {
					t.Errorf("it counts as %d KiB", counted>>10)
				}
			})
		})
	}
}
