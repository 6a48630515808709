//go:build long

package front

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

// The kernel wakes a writer only once a third of its buffer is free, and that buffer grows to megabytes.
func TestASlowButSteadyReaderGetsItsWholeAnswer(t *testing.T) {
	t.Parallel()
	const size, perSecond = 16 << 20, 8 * downloadChunk / int64(DownloadStall/time.Second)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	start(t, listener, nil, func(c *Call, _ *http.Request) { _, _ = c.Write(make([]byte, size)) })
	answer, err := http.Get("http://" + listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	var read int64
	for began := time.Now(); time.Since(began) < 2*DownloadStall+5*time.Second; time.Sleep(time.Second) {
		n, _ := io.CopyN(io.Discard, answer.Body, perSecond) // the rest then fails too
		read += n
	}
	if rest, err := io.Copy(io.Discard, answer.Body); err != nil || read+rest != size {
		t.Errorf("got %d bytes of %d, with error %v", read+rest, size, err)
	}
}
