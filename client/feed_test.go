package client_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service/rpc"
)

func TestAHistoryThatChangesUnderAReaderIsAnError(t *testing.T) {
	first := &api.HistoryPage{Count: 3, LastPosition: 3, FinalPosition: 9, MarkBefore: 1, MarkAfter: 2}
	for name, c := range map[string]struct {
		second  *api.HistoryPage
		changed bool
	}{
		"it goes on":                       {&api.HistoryPage{Count: 6, LastPosition: 9, FinalPosition: 9, MarkBefore: 2, Complete: true}, false},
		"it goes on at an earlier release": {&api.HistoryPage{Count: 6, LastPosition: 9, FinalPosition: 9, Complete: true}, false},
		"other entries have the positions": {&api.HistoryPage{Count: 6, LastPosition: 9, FinalPosition: 9, MarkBefore: 7, Complete: true}, true},
		"it has become shorter":            {&api.HistoryPage{LastPosition: 3, FinalPosition: 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			var calls atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				page, _ := proto.Marshal([]*api.HistoryPage{first, c.second}[min(calls.Add(1)-1, 1)])
				w.Header().Set("Content-Type", rpc.ContentType)
				_, _ = w.Write(page)
			}))
			defer server.Close()
			outpost := rig.Must(client.New(client.Config{Addresses: []string{server.URL}, Pinned: true}))(t)
			defer outpost.Close()
			var entries uint32
			var failure error
			for page, err := range outpost.History(rig.Context(t), &api.HistoryRequest{}) {
				entries, failure = entries+page.GetCount(), err
			}
			if c.changed {
				wantError(t, failure, api.OutcomeInvalid, api.ReasonHistoryChanged)
			}
			if want := map[bool]uint32{true: 3, false: 9}[c.changed]; entries != want {
				t.Errorf("it gave %d entries and %v, want %d", entries, failure, want)
			}
		})
	}
}

// The server stands for a line that takes 3 ms for each entry.
func TestAFeedGetsThroughALineTooSlowForAWholePage(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request api.AccountFeedRequest
		body, _ := io.ReadAll(r.Body)
		if proto.Unmarshal(body, &request) != nil || !rpc.Pause(r.Context(), time.Duration(request.Limit)*3*time.Millisecond) {
			return
		}
		page, _ := proto.Marshal(&api.AccountFeedPage{Cursor: "next", Entries: []*api.Entry{{Id: "mars-1"}}})
		w.Header().Set("Content-Type", rpc.ContentType)
		_, _ = w.Write(page)
	}))
	defer server.Close()
	outpost := rig.Must(client.New(client.Config{Addresses: []string{server.URL}, Pinned: true, Timeout: 500 * time.Millisecond}))(t)
	defer outpost.Close()
	ctx, cancel := context.WithCancel(t.Context()) // a deadline would replace the client's own
	defer time.AfterFunc(20*time.Second, cancel).Stop()
	for page, err := range outpost.FollowAccount(ctx, &api.AccountFeedRequest{Limit: api.MaxPage}) {
		if err != nil || len(page.Entries) == 0 {
			t.Errorf("got %v and %v", page, err)
		}
		break
	}
}

func TestAFeedsPagesGrowAgainOnALineWithALongRoundTrip(t *testing.T) {
	const timeout = 400 * time.Millisecond
	var limit atomic.Uint32
	back := time.Now().Add(4 * timeout)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request api.AccountFeedRequest
		body, _ := io.ReadAll(r.Body)
		if proto.Unmarshal(body, &request) != nil || time.Now().Before(back) || !rpc.Pause(r.Context(), timeout/3) {
			panic(http.ErrAbortHandler)
		}
		limit.Store(request.Limit)
		page, _ := proto.Marshal(&api.AccountFeedPage{Cursor: "next", Entries: []*api.Entry{{Id: "mars-1"}}})
		w.Header().Set("Content-Type", rpc.ContentType)
		_, _ = w.Write(page)
	}))
	defer server.Close()
	outpost := rig.Must(client.New(client.Config{Addresses: []string{server.URL}, Pinned: true, Timeout: timeout}))(t)
	defer outpost.Close()
	pages := 0
	for _, err := range outpost.FollowAccount(t.Context(), &api.AccountFeedRequest{}) {
		if pages++; err != nil || pages > 30 {
			t.Fatalf("after %d pages it asks for %d entries: %v", pages, limit.Load(), err)
		} else if limit.Load() == api.FeedPage {
			break
		}
	}
}

// Some pages are short, as with long memos, and one call fails. Neither may disturb the order.
func TestPagesThatAreFetchedAheadSkipAndRepeatNothing(t *testing.T) {
	const end = 30*api.MaxPackedPage + 7
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request api.HistoryRequest
		body, _ := io.ReadAll(r.Body)
		call := calls.Add(1)
		if proto.Unmarshal(body, &request) != nil || call == 3 {
			panic(http.ErrAbortHandler)
		}
		before := max(request.Since.GetPosition(), 1) - 1
		last := min(before+api.MaxPackedPage, end)
		if call%7 == 0 {
			last = before + 1
		}
		page, _ := proto.Marshal(&api.HistoryPage{Count: uint32(last - before), LastPosition: last, FinalPosition: end, MarkBefore: before, MarkAfter: last})
		w.Header().Set("Content-Type", rpc.ContentType)
		_, _ = w.Write(page)
	}))
	defer server.Close()
	outpost := rig.Must(client.New(client.Config{Addresses: []string{server.URL}, Pinned: true}))(t)
	defer outpost.Close()
	var read uint64
	for page, err := range outpost.History(rig.Context(t), &api.HistoryRequest{Packed: true}) {
		if read += uint64(page.GetCount()); err != nil || page.LastPosition != read {
			t.Fatalf("after %d entries it gave %v, with the error %v", read, page, err)
		}
	}
	if read != end {
		t.Errorf("it gave %d entries of %d", read, end)
	}
}
