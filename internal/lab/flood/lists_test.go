//go:build long

package flood

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// Each item of these lists is a few bytes as it is sent, and a hundred once it is parsed.
func TestStalledRequestsWithLongListsStayWithinMemory(t *testing.T) {
	var names strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&names, "%x,", i)
	}
	const stalls = " HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n"
	withEachSetting(t, func(t *testing.T, s setting) {
		r := start(t, false, s)
		for _, request := range []string{
			"POST /healthz" + stalls + "Trailer: " + names.String() + "\r\n\r\n",
			"POST /grpc.health.v1.Health/Check?" + strings.ReplaceAll(names.String(), ",", "&") + stalls + "\r\n",
		} {
			for range 4000 {
				r.connect("http/1.1", func(conn net.Conn) { _, _ = io.WriteString(conn, request) }) // it may be closed
			}
		}
		time.Sleep(3 * time.Second)
		r.wantServed()
		r.wantPeakWithinMemory()
	})
}
