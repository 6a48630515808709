//go:build long

package flood

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/flood/literal"
	"meridian.example/meridian/internal/lab/labtest"
)

// craftedFrames is what a caller will send on an HTTP/2 connection. A Buffer takes every write.
type craftedFrames struct {
	*http2.Framer
	bytes.Buffer
	secret string
}

func newCraftedFrames(secret string) *craftedFrames {
	f := &craftedFrames{secret: secret}
	f.Framer = http2.NewFramer(&f.Buffer, nil)
	f.WriteString(http2.ClientPreface)
	_ = f.WriteSettings()
	_ = f.WriteWindowUpdate(0, 1<<30)
	return f
}

func (f *craftedFrames) feed(id uint32, more ...string) *craftedFrames {
	fields := append([]string{":scheme", "http"}, post(apiconnect.LedgerFollowAccountProcedure, streamType, "authorization", "Bearer "+f.secret)...)
	var block []byte
	for fields = append(fields, more...); len(fields) > 0; fields = fields[2:] {
		block = literal.Append(block, fields[0], fields[1])
	}
	first := min(len(block), 14000) // a long field is split
	if _ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block[:first], EndHeaders: first == len(block)}); first < len(block) {
		_ = f.WriteContinuation(id, true, block[first:])
	}
	_ = f.WriteData(id, true, enveloped(quietFeed))
	return f
}

// chunkedFeed is a feed over HTTP/1.
func chunkedFeed(secret, headers, trailers string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nTransfer-Encoding: chunked\r\n%s\r\n%x\r\n%s\r\n0\r\n%s\r\n",
		apiconnect.LedgerFollowAccountProcedure, secret, streamType, headers, len(enveloped(quietFeed)), enveloped(quietFeed), trailers)
}

var filler = strings.Repeat("x", 15000)

// crafts each leave one feed waiting, in a way that could have the replica keep more than it counts.
// The pipeline is last, since the replica can't see its caller leave.
var crafts = []struct {
	what string
	text func(secret string) string
}{
	{"trailers", func(secret string) string {
		var trailers strings.Builder
		for i := range 600 {
			fmt.Fprintf(&trailers, "%x:\r\n", i)
		}
		return chunkedFeed(secret, "", trailers.String())
	}},
	{"a dropped header", func(secret string) string { return chunkedFeed(secret, "Trailer: "+filler+"\r\n", "") }},
	{"a dropped field", func(secret string) string { return newCraftedFrames(secret).feed(1, "expect", filler).String() }},
	{"a full table and a split field", func(secret string) string {
		f, block := newCraftedFrames(secret).feed(1), new(bytes.Buffer)
		encoder := hpack.NewEncoder(block)
		for i := range 120 {
			_ = encoder.WriteField(hpack.HeaderField{Name: fmt.Sprintf("%x", i)})
		}
		block.Write(literal.Append(nil, "te", filler[:10000]))
		_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: block.Next(block.Len() - 1)})
		_ = f.WriteContinuation(3, true, block.Bytes())
		return f.String()
	}},
	{"a pipeline", func(secret string) string {
		return chunkedFeed(secret, "A:"+strings.Repeat(" ", 4500)+"\r\n", "") + filler
	}},
}

func TestACraftedConnectionTakesNoMoreThanItCountsAs(t *testing.T) {
	const holders = 300
	r := start(t, false, usual) // with TLS, a long record counts as more than any of these
	for _, craft := range crafts {
		var leave context.CancelFunc
		r.flooding, leave = context.WithCancel(t.Context())
		labtest.Await(t, "earlier feeds to end", func() bool { return r.waiting() == 0 })
		liveBefore, countedBefore := r.live(), r.counted()
		for i := range holders {
			text := craft.text(r.mint(token.Holder))
			r.connect("h2", func(conn net.Conn) { _, _ = io.WriteString(conn, text) }) // the count of feeds shows a failure
			if i%50 == 49 {
				labtest.Await(t, "the feeds to wait after "+craft.what, func() bool { return r.waiting() > i })
			}
		}
		takes, counts := (r.live()-liveBefore)/(holders<<10), (r.counted()-countedBefore)/(holders<<10)
		if t.Logf("after %s, a connection takes %.0f KiB and counts as %.0f", craft.what, takes, counts); takes > counts {
			t.Error("that is too much")
		}
		leave()
	}
}
