//go:build long

package flood

import (
	"bytes"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
)

// holders counts, as they see it themselves, those who have asked for a feed and had any answer, and those whose feed is open.
type holders struct{ answered, waiting atomic.Int64 }

// hear follows one holder's connection. A feed's first page has a cursor, and its end has an error.
func (h *holders) hear(conn net.Conn) {
	answered := false
	for text := make([]byte, 2<<10); ; {
		n, err := conn.Read(text)
		over, page := err != nil || bytes.Contains(text[:n], []byte(`"error"`)), bytes.Contains(text[:n], []byte(`"cursor"`))
		if !answered && (over || page) {
			answered = true
			h.waiting.Add(1)
			h.answered.Add(1)
		}
		if over {
			h.waiting.Add(-1)
			return
		}
	}
}

// bringHolders has so many follow an account, each with a token and a connection of its own, a hundred at a time.
func (r *target) bringHolders(count, version int, role token.Role, query string) *holders {
	h, body := new(holders), enveloped(query)
	for i := range count {
		if version == 2 {
			feed := r.bearing(role, apiconnect.LedgerFollowAccountProcedure, streamType, body)
			feed.open, feed.hear = true, h.hear
			r.keepUp(feed, 1)
		} else {
			request := r.head(role, apiconnect.LedgerFollowAccountProcedure, streamType, len(body))
			r.connect("http/1.1", func(conn net.Conn) {
				_, _ = fmt.Fprintf(conn, "%s%s", request, body) // it may be closed
				h.hear(conn)
			})
		}
		for patience := time.Now().Add(time.Second); i%100 == 99 && h.answered.Load() <= int64(i) && time.Now().Before(patience); {
			time.Sleep(time.Millisecond)
		}
	}
	return h
}

// These are the figures of docs/api.md. The payment among the other calls is news to every holder.
func TestAFullHouseOfHoldersIsKeptAndLeavesRoom(t *testing.T) { withEachSetting(t, wantAFullHouse) }

func wantAFullHouse(t *testing.T, s setting) {
	for _, c := range []struct {
		version int
		secure  bool
	}{{1, false}, {1, true}, {2, false}, {2, true}} {
		t.Run(fmt.Sprint("HTTP", c.version, " with TLS ", c.secure), func(t *testing.T) {
			r := start(t, c.secure, s)
			h := r.bringHolders(usual.feeds+1000, c.version, token.Holder, quietFeed)
			r.wantServed()
			time.Sleep(2 * time.Second)
			if t.Logf("%d wait", h.waiting.Load()); h.waiting.Load() < int64(s.feeds) {
				t.Errorf("want %d", s.feeds)
			}
			r.wantPeakWithinMemory()
		})
	}
}
