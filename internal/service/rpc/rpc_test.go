package rpc

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
)

// FuzzDecodeBatch holds our decoder of batches to the library's.
func FuzzDecodeBatch(f *testing.F) {
	seed, _ := proto.Marshal(&api.PayBatchRequest{Atomic: true, Key: "k", Payments: []*api.Payment{{Key: "a", AmountMinor: -1}, {}, {Memo: "é"}}})
	f.Add(seed)
	f.Add([]byte(`{"payments":[{"memo":"{\"{"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var ours, theirs api.PayBatchRequest
		if decodeBinary(data, &ours) == nil && proto.Unmarshal(data, &theirs) == nil {
			if ours.Key != theirs.Key || ours.Atomic != theirs.Atomic || len(ours.Payments) != len(theirs.Payments) {
				t.Fatalf("got %v, want %v", &ours, &theirs)
			}
			for i, p := range ours.Payments {
				if q := theirs.Payments[i]; p.Key != q.Key || p.From != q.From || p.To != q.To || p.AmountMinor != q.AmountMinor || p.Memo != q.Memo {
					t.Fatalf("row %d: got %v, want %v", i, p, q)
				}
			}
		}
		if protojson.Unmarshal(data, &theirs) == nil && len(theirs.Payments) <= api.MaxBatch {
			if err := decodeJSON(data, &ours); err != nil && !strings.Contains(err.Error(), "minor units") {
				t.Fatalf("refused a batch for something other than an amount: %v", err)
			}
		}
	})
}

func TestOversizedBatchIsRefusedBeforeItIsBuilt(t *testing.T) {
	for name, decode := range map[string]func(rows int, m proto.Message) error{
		"binary": func(rows int, m proto.Message) error { return decodeBinary(bytes.Repeat([]byte{0x0a, 0}, rows), m) },
		"json": func(rows int, m proto.Message) error {
			return readJSON(`{"payments":[{}`+strings.Repeat(`,{"memo":"{"}`, rows-1)+`]}`, m)
		},
	} {
		var full, over api.PayBatchRequest
		if err := decode(api.MaxBatch, &full); err != nil || len(full.Payments) != api.MaxBatch {
			t.Errorf("%s: a full batch gave %d rows, %v", name, len(full.Payments), err)
		}
		if err := decode(api.MaxBatch+1, &over); !errors.Is(err, errTooManyRows) || over.Payments != nil {
			t.Errorf("%s: one row more gave %d rows, %v", name, len(over.Payments), err)
		}
	}
}

func FuzzReadResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Type: application/proto\r\nContent-Length: 2\r\n\r\n\x0a\x00"))
	f.Add([]byte("HTTP/1.1 503 No\r\nTransfer-Encoding: chunked\r\n\r\n16\r\n{\"code\":\"unavailable\"}\r\n0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		answer, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(data)), nil)
		if err != nil {
			return
		}
		defer answer.Body.Close()
		r, err := readResponse(answer)
		if err == nil && r.decode(&api.PayBatchResponse{}) == nil && r.status != http.StatusOK {
			t.Fatalf("status %d was taken for an answer", r.status)
		}
	})
}

func callTo(ctx context.Context, p *Peer, request *api.PayBatchRequest) *Problem {
	_, problem := p.Do(ctx, &Call{
		Procedure: apiconnect.LedgerPayBatchProcedure, Request: request, Response: &api.PayBatchResponse{},
		Deadline: time.Now().Add(time.Hour), Patience: time.Millisecond, Abandon: func() error { return nil },
	})
	return problem
}

func TestAForeignResponseIsUnknown(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusBadRequest, http.StatusServiceUnavailable} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"code":"unavailable","message":"says a proxy"}`, status)
		}))
		if problem := callTo(t.Context(), peerOf(t, server), &api.PayBatchRequest{}); problem == nil || problem.Outcome() != api.OutcomeUnknown {
			t.Errorf("status %d: %v", status, problem)
		}
		server.Close()
	}
}

func TestSlowServerGetsTheWholeRequest(t *testing.T) {
	request := &api.PayBatchRequest{Key: strings.Repeat("0123456789", 1_500_000)} // more than sockets buffer
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(3 * promptly)
		var got api.PayBatchRequest
		if body, _ := io.ReadAll(r.Body); proto.Unmarshal(body, &got) == nil && got.Key == request.Key {
			w.Header().Set("Content-Type", ContentType)
		}
	}))
	defer server.Close()
	if problem := callTo(t.Context(), peerOf(t, server), request); problem != nil {
		t.Fatal(problem)
	}
}

func TestContextEndsACall(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		cancel()
		<-r.Context().Done()
	}))
	defer server.Close()
	if problem := callTo(ctx, peerOf(t, server), &api.PayBatchRequest{}); problem == nil || problem.Reason != api.ReasonUnknown {
		t.Fatalf("got %v", problem)
	}
}

func TestCallToAReplicaThatDiedEarlierIsNotInDoubt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Type", ContentType) }))
	p := peerOf(t, server)
	if problem := callTo(t.Context(), p, &api.PayBatchRequest{}); problem != nil {
		t.Fatal(problem)
	}
	server.Close()
	time.Sleep(2 * trustIdle)
	if problem := callTo(t.Context(), p, &api.PayBatchRequest{}); problem == nil || problem.Reason != api.ReasonUnreachable {
		t.Fatalf("got %v", problem)
	}
}

func peerOf(t *testing.T, server *httptest.Server) *Peer {
	p := NewPeer(EndpointAt(server.Listener.Addr().String()), nil)
	t.Cleanup(p.Close)
	return p
}
