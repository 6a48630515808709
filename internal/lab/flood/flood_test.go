//go:build long

package flood

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

const (
	streamType = "application/connect+json"
	quietFeed  = `{"account":"earth-1:1"}`
)

func enveloped(message string) []byte {
	return append([]byte{0, 0, 0, 0, byte(len(message))}, message...)
}

func (r *target) head(role token.Role, procedure, contentType string, length int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", procedure, r.mint(role), contentType, length)
}

// abandon sends the start of an HTTP/1 call on a new connection, and does no more.
func (r *target) abandon(role token.Role, procedure, contentType string, length int, body []byte) {
	head := r.head(role, procedure, contentType, length)
	r.connect("http/1.1", func(conn net.Conn) { _, _ = (&net.Buffers{[]byte(head), body}).WriteTo(conn) }) // it may be closed
}

func (r *target) follow(query string) {
	r.abandon(token.Holder, apiconnect.LedgerFollowAccountProcedure, streamType, len(enveloped(query)), enveloped(query))
}

func (r *target) bearing(role token.Role, procedure, contentType string, body []byte) habit {
	return habit{fields: post(procedure, contentType, "authorization", "Bearer "+r.mint(role)), body: body}
}

// longMemos is a full batch of the longest memos, which don't compress.
func longMemos(from, to string) *api.PayBatchRequest {
	batch := &api.PayBatchRequest{}
	for range api.MaxBatch {
		var runes [entry.MaxMemoRunes]rune
		for i := range runes {
			runes[i] = '一' + rand.N[rune](3000)
		}
		batch.Payments = append(batch.Payments, &api.Payment{Key: client.NewKey(), From: from, To: to, AmountMinor: 1, Memo: string(runes[:])})
	}
	return batch
}

// numbers adds up the figures that a pattern finds at a path.
func (r *target) numbers(path string, pattern *regexp.Regexp) (sum float64) {
	request := rig.Must(http.NewRequestWithContext(r.t.Context(), http.MethodGet, r.url(path), nil))(r.t)
	request.Header.Set("Authorization", "Bearer "+r.mint(token.Operator))
	response, err := r.web(1).Do(request)
	if err != nil {
		r.t.Fatal(err)
	}
	defer response.Body.Close()
	for _, match := range pattern.FindAllSubmatch(rig.Must(io.ReadAll(response.Body))(r.t), -1) {
		sum += rig.Must(strconv.ParseFloat(string(match[1]), 64))(r.t)
	}
	return sum
}

func (r *target) waiting() int {
	return int(r.numbers("/metrics", regexp.MustCompile(`(?m)^meridian_held_calls.* (\S+)$`)))
}

func TestEveryLaneFullAtOnceStaysWithinMemory(t *testing.T) {
	everyWay(t, func(t *testing.T, r *target) {
		rig.Must(r.client(token.Gateway).PayBatch(t.Context(), longMemos("earth-1:1", "earth-1:2")))(t)
		r.bringHolders(r.feeds-100, 1, token.Auditor, `{"account":"earth-1:7"}`)
		for range 2 {
			feeds := r.bearing(token.Gateway, apiconnect.LedgerFollowAccountProcedure, streamType, enveloped(`{"account":"earth-1:7"}`))
			feeds.open = true
			r.keepUp(feeds, 2500)
		}
		labtest.Await(t, "feeds to fill their lane", func() bool { return r.waiting() >= r.feeds })

		for _, h := range tokenlessHabits {
			for range 6 {
				r.keepUp(h, 2000)
			}
		}
		const wholeStatement, payment = `{"account":"earth-1:1","limit":10000}`, `{"key":"k","from":"earth-1:1","to":"earth-1:2","amount_minor":"1"}`
		almostAll := make([]byte, api.MaxBatchBytes-1)
		for range 6 {
			r.abandon(token.Holder, apiconnect.LedgerPayBatchProcedure, "application/proto", api.MaxBatchBytes, almostAll)
			r.keepUp(r.bearing(token.Holder, apiconnect.LedgerGetStatementProcedure, "application/json", []byte(wholeStatement)), 4)
			r.keepUp(r.bearing(token.Holder, apiconnect.LedgerPayProcedure, "application/json", []byte(payment)), 600)
		}
		for i := range 4 {
			gateway, batch := r.client(token.Gateway), longMemos(fmt.Sprint("earth-1:", 10+i), "earth-1:20")
			r.callers.Go(func() {
				for r.flooding.Err() == nil {
					for _, p := range batch.Payments {
						p.Key = client.NewKey()
					}
					_, _ = gateway.PayBatch(r.flooding, batch) // many are refused
				}
			})
		}
		for range 4 {
			time.Sleep(2 * time.Second)
			r.wantServed()
		}
		gateway, sheet := r.client(token.Gateway), longMemos("earth-1:30", "earth-1:31")
		labtest.Await(t, "another gateway's batch to be paid", func() bool {
			_, err := gateway.PayBatch(t.Context(), sheet)
			return err == nil
		})
		r.wantPeakWithinMemory()
		live, spare := r.live(), r.numbers("/metrics", regexp.MustCompile(`(?m)^meridian_memory_spare_bytes.* (\S+)$`))
		if t.Logf("%.0f MiB are live, %.0f of the budget are spare, and %d reads wait", live/memory.MiB, spare/memory.MiB, r.waiting()); int64(live) > memory.ForParts+r.mib<<20-network.LeastMemory {
			t.Error("the heap has outgrown the budget")
		}
	})
}

// live is the replica's heap and stacks after two collections, the second of which empties its pools of buffers.
func (r *target) live() (bytes float64) {
	for range 2 {
		labtest.Await(r.t, "a profile of the heap", func() bool { // a flooded replica may refuse it
			bytes = r.numbers("/debug/pprof/heap?gc=1&debug=1", regexp.MustCompile(`(?m)^# (?:HeapAlloc|Stack) = (\d+)`))
			return bytes > 0
		})
	}
	return bytes
}

// counted is what the replica's budget counts for connections and for the reads that wait.
func (r *target) counted() float64 {
	return r.numbers("/metrics", regexp.MustCompile(`(?m)^meridian_memory_held_bytes.*"(?:connections|waiting|arrivals|buffers)".* (\S+)$`))
}

// The sizes in service/lobby.go and service/front are measured ones, and a new release of Go or Connect can change them.
func TestAWaitingHolderTakesNoMoreThanItsSlots(t *testing.T) {
	const holders = 1000
	withAndWithoutTLS(t, usual, func(t *testing.T, r *target) {
		for version := 1; version <= 2; version++ {
			before, countedBefore := r.live(), r.counted()
			var leave context.CancelFunc
			r.flooding, leave = context.WithCancel(t.Context())
			for i := range holders {
				if version == 1 {
					r.follow(quietFeed)
				} else {
					feed := r.bearing(token.Holder, apiconnect.LedgerFollowAccountProcedure, streamType, enveloped(quietFeed))
					feed.open = true
					r.keepUp(feed, 1)
				}
				if i%100 == 99 {
					labtest.Await(t, "the holders to wait", func() bool { return r.waiting() > i })
				}
			}
			if each, kib := (r.live()-before)/holders/1024, (r.counted()-countedBefore)/holders/1024; each > kib {
				t.Errorf("over HTTP/%d each takes %.0f KiB, and counts as %.0f", version, each, kib)
			} else {
				t.Logf("over HTTP/%d each takes %.0f KiB, and counts as %.0f", version, each, kib)
			}
			leave()
			labtest.Await(t, "the holders to leave", func() bool { return r.waiting() == 0 })
		}
	})
}

func TestAFeedOnAGatewaysConnectionTakesNoMoreThanItsPlace(t *testing.T) {
	const feeds = 4000
	r := start(t, false, usual)
	before, countedBefore := r.live(), r.counted()
	h := r.bearing(token.Gateway, apiconnect.LedgerFollowAccountProcedure, streamType, enveloped(quietFeed))
	h.open = true
	r.keepUp(h, feeds)
	labtest.Await(t, "the feeds to wait", func() bool { return r.waiting() == feeds })
	each, kib := (r.live()-before)/feeds/1024, (r.counted()-countedBefore)/feeds/1024
	if t.Logf("each takes %.0f KiB, and counts as %.0f", each, kib); each > kib {
		t.Error("that is too much")
	}
}

func TestMoreMemoryHoldsMoreFeeds(t *testing.T) {
	const gateways, each = 7, 4000
	r := start(t, false, setting{memory: 4 << 30, mib: 2 << 10})
	for i := range gateways {
		feeds := r.bearing(token.Gateway, apiconnect.LedgerFollowAccountProcedure, streamType, enveloped(quietFeed))
		feeds.open = true
		r.keepUp(feeds, each)
		labtest.Await(t, "a gateway's feeds to wait", func() bool { return r.waiting() == (i+1)*each })
	}
	r.wantServed()
	r.wantPeakWithinMemory()
}
