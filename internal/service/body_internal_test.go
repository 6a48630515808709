package service

import (
	"io"
	"net/http/httputil"
	"strings"
	"testing"
	"time"
)

// slowLine carries 8 kbit/s, and notes the longest that its call has seemed to stall.
type slowLine struct {
	io.Reader
	who     *caller
	longest time.Duration
}

func (l *slowLine) Read(p []byte) (int, error) {
	time.Sleep(time.Second / 10)
	l.longest = max(l.longest, l.who.upload.waited(uptime()))
	return l.Reader.Read(p[:min(len(p), 100)])
}

func TestALargeChunkOnASlowLineIsNoStall(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		line := &slowLine{Reader: strings.NewReader("10000\r\n" + strings.Repeat("x", 1<<16) + "\r\n0\r\n"), who: new(caller)}
		wire := &upload{body: httputil.NewChunkedReader(line), who: line.who, chunked: true}
		if _, err := io.ReadFull(wire, make([]byte, 1<<16)); err != nil || line.longest > uploadStall {
			t.Errorf("it seemed to stall for %v: %v", line.longest, err)
		}
	})
}
