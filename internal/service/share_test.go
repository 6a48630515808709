package service_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/service/rpc"
)

// A test that moves megabytes must not be parallel. All tests' replicas share one
// process, and under the race detector such a test stalls them for seconds.

func holderToken(n *rig.Network, number uint32) string {
	return n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, number)})
}

// triesOnce is a client of the first replica that makes one attempt at each call.
func triesOnce(n *rig.Network, secret string) *client.Client {
	config := once
	config.Token = secret
	return n.Client(0, 0, config)
}

func batchFrom(from, prefix string, rows int, amount int64) *api.PayBatchRequest {
	batch := &api.PayBatchRequest{}
	for i := range rows {
		batch.Payments = append(batch.Payments, &api.Payment{Key: fmt.Sprint(prefix, "-", i), From: from, To: "earth-1:9", AmountMinor: amount})
	}
	return batch
}

// rawCall is a request on a connection of its own, whose caller does nothing more unless told to.
type rawCall struct {
	net.Conn
	t *testing.T
}

func startCall(t *testing.T, n *rig.Network, secret, procedure, contentType string, length int, body []byte) rawCall {
	t.Helper()
	conn := rig.Must(net.Dial("tcp", n.Address(0, 0)))(t)
	t.Cleanup(func() { conn.Close() })
	rig.Must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
		procedure, secret, contentType, length, body))(t)
	return rawCall{conn, t}
}

func startFeed(t *testing.T, n *rig.Network, secret, query string) rawCall {
	body := append([]byte{0, 0, 0, 0, byte(len(query))}, query...)
	return startCall(t, n, secret, apiconnect.LedgerFollowAccountProcedure, "application/connect+json", len(body), body)
}

// answer reads the whole response.
func (c rawCall) answer() string {
	c.t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(2 * time.Minute)) // only ends a test that hangs
	response, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	return string(rig.Must(io.ReadAll(response.Body))(c.t))
}

func (c rawCall) wantReason(reason string) {
	c.t.Helper()
	if body := c.answer(); !strings.Contains(body, `"message":"`+reason) {
		c.t.Errorf("got %.300s, want %s", body, reason)
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for ctx := rig.Context(t); !done(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

// logText gathers a log.
type logText struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *logText) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *logText) has(text string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Contains(l.text.String(), text)
}

func TestStalledUploadsBlockOnlyTheirToken(t *testing.T) {
	longtest.Slow(t)
	for name, sent := range map[string]int{"at the start": 0, "at the end": api.MaxBatchBytes - 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
			secret := holderToken(n, 1)
			careless, other := triesOnce(n, secret), triesOnce(n, holderToken(n, 2))
			first := startCall(t, n, secret, apiconnect.LedgerPayBatchProcedure, "application/proto", api.MaxBatchBytes, make([]byte, sent))
			eventually(t, "the token to be at its share", func() bool {
				_, err := careless.Pay(rig.Context(t), payment("k"))
				return client.Reason(err) == api.ReasonRateLimited && client.RetryAfter(err) > 0
			})
			for range 3 {
				startCall(t, n, secret, apiconnect.LedgerPayBatchProcedure, "application/proto", api.MaxBatchBytes, nil)
			}
			rig.Must(other.PayBatch(rig.Context(t), batchFrom("earth-1:2", "a", api.MaxBatch, 1)))(t)

			first.wantReason(api.ReasonRateLimited) // at its deadline
			eventually(t, "the share to be free again", func() bool {
				_, err := careless.Pay(rig.Context(t), payment("k"))
				return err == nil
			})
		})
	}
}

func TestAGatewayLeavesRoomForOthers(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	secret := n.Mint(token.Claims{Role: token.Gateway})
	for range 4 {
		startCall(t, n, secret, apiconnect.LedgerPayBatchProcedure, "application/proto", api.MaxBatchBytes, make([]byte, api.MaxBatchBytes-1))
	}
	_, err := triesOnce(n, secret).Pay(rig.Context(t), payment("k"))
	wantReason(t, err, api.ReasonOverloaded)
	rig.Must(triesOnce(n, holderToken(n, 2)).PayBatch(rig.Context(t), batchFrom("earth-1:2", "a", api.MaxBatch, 1)))(t)
}

func TestRevocationEndsEveryCallAtOnce(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: rig.Real})
	operator := n.Client(0, 0, client.Config{})
	issued := rig.Must(operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:2"}))(t)
	const held = `{"payer":"earth-1:2","key":"never","wait_for":"final"}`
	calls := []rawCall{
		startCall(t, n, issued.Secret, apiconnect.LedgerPayBatchProcedure, "application/proto", api.MaxBatchBytes, nil),
		startCall(t, n, issued.Secret, apiconnect.LedgerGetPaymentProcedure, "application/json", len(held), []byte(held)),
		startFeed(t, n, issued.Secret, `{"account":"earth-1:2"}`),
	}
	awaitHeld(t, n, 2)
	rig.Must(operator.RevokeToken(rig.Context(t), &api.RevokeTokenRequest{Id: issued.Token.Id}))(t)
	for _, call := range calls {
		call.wantReason(api.ReasonTokenRevoked) // each deadline would give another
	}
}

func awaitHeld(t *testing.T, n *rig.Network, calls int) {
	t.Helper()
	eventually(t, fmt.Sprint(calls, " held calls"), func() bool {
		_, metrics := request(t, n, http.MethodGet, "/metrics", "", nil)
		return strings.Contains(metrics, fmt.Sprintf("meridian_held_calls{outpost=\"earth-1\"}%d\n", calls))
	})
}

func TestUnreadFeedsBlockOnlyTheirToken(t *testing.T) {
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	operator := n.Client(0, 0, client.Config{})
	for i := range 3 {
		batch := batchFrom("earth-1:1", fmt.Sprint(i), api.MaxBatch, 1)
		for _, p := range batch.Payments {
			p.Memo = strings.Repeat("水", entry.MaxMemoRunes)
		}
		rig.Must(operator.PayBatch(rig.Context(t), batch))(t)
	}
	for _, secret := range []string{holderToken(n, 1), n.Mint(token.Claims{Role: token.Auditor})} {
		for range 20 {
			startFeed(t, n, secret, `{"account":"earth-1:1","limit":10000,"since":{"position":"1"}}`)
		}
		careless := triesOnce(n, secret)
		eventually(t, "the token to be at its share", func() bool {
			_, err := careless.GetStatement(rig.Context(t), &api.GetStatementRequest{Account: "earth-1:1"})
			return client.Unsettled(err)
		})
		page := rig.Must(triesOnce(n, holderToken(n, 9)).GetStatement(rig.Context(t), &api.GetStatementRequest{Account: "earth-1:9", Limit: api.MaxPage}))(t)
		equal(t, "another's rows", len(page.Entries), api.MaxPage)
	}
}

// keepFeedsOpen opens feeds, and each again if it ends as unavailable, as it may on a busy host. It counts those ends.
func keepFeedsOpen(t *testing.T, n *rig.Network, secret, query string, feeds int) (ended *atomic.Int64) {
	ended = new(atomic.Int64)
	var keepers sync.WaitGroup
	t.Cleanup(keepers.Wait)
	follow := func() (string, error) {
		body := append([]byte{0, 0, 0, 0, byte(len(query))}, query...)
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+n.Address(0, 0)+apiconnect.LedgerFollowAccountProcedure, bytes.NewReader(body))
		if err != nil {
			return "", err
		}
		r.Header = http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {"application/connect+json"}}
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		all, err := io.ReadAll(response.Body)
		return string(all), err
	}
	for range feeds {
		keepers.Go(func() {
			for text, err := follow(); t.Context().Err() == nil; text, err = follow() {
				if ended.Add(1); !strings.Contains(text, `"code":"unavailable"`) {
					t.Errorf("a feed ended with %q, %v", text, err)
					return
				}
				rpc.Pause(t.Context(), 250*time.Millisecond)
			}
		})
	}
	return ended
}

// firstMessage reads the start of a Connect stream: a page, or the error that ends it.
func (c rawCall) firstMessage() (http.Header, string) {
	c.t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(2 * time.Minute))                // only ends a test that hangs
	response := rig.Must(http.ReadResponse(bufio.NewReader(c), nil))(c.t) //nolint:bodyclose // closing would wait for the stream's end
	var prefix [5]byte
	rig.Must(io.ReadFull(response.Body, prefix[:]))(c.t)
	message := make([]byte, binary.BigEndian.Uint32(prefix[1:]))
	rig.Must(io.ReadFull(response.Body, message))(c.t)
	return response.Header, string(message)
}

func TestAHolderHasSoManyFeeds(t *testing.T) {
	t.Parallel()
	const share = 128
	n := rig.Start(t, rig.Options{Node: rig.Real})
	rig.Must(n.Client(0, 0, client.Config{}).GetHistory(rig.Context(t), &api.HistoryRequest{Wait: wait}))(t)
	secret := holderToken(n, 1)
	const query = `{"account":"earth-1:1"}`
	ended := keepFeedsOpen(t, n, secret, query, share)
	for {
		before := ended.Load()
		awaitHeld(t, n, share)
		extra := startFeed(t, n, secret, query)
		header, body := extra.firstMessage()
		if extra.Close(); strings.Contains(body, api.ReasonRateLimited) && strings.Contains(body, "as many calls in progress") {
			equal(t, "Retry-After", header.Get("Retry-After"), "1")
			break
		}
		eventually(t, "a feed to have ended, since one more got "+body, func() bool { return ended.Load() > before })
	}

	// Its payments have a share of their own, and others' feeds work.
	payee := n.Client(0, 0, client.Config{Token: holderToken(n, 2)})
	start := rig.Must(payee.GetAccountFeed(rig.Context(t), &api.AccountFeedRequest{Account: "earth-1:2"}))(t)
	rig.Must(n.Client(0, 0, client.Config{Token: secret}).Pay(rig.Context(t), payment("k")))(t)
	page := rig.Must(payee.GetAccountFeed(rig.Context(t), &api.AccountFeedRequest{Account: "earth-1:2", Cursor: start.Cursor, Wait: wait}))(t)
	equal(t, "the payee has new entries", len(page.Entries) > 0, true)
}

// Unfreezing an account that is not frozen changes none of its totals, so only a full poll finds the entry.
func TestAFeedShowsEntriesThatMoveNoMoney(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: rig.Real})
	operator := n.Client(0, 0, client.Config{Pinned: true})
	rig.Must(operator.GetHistory(rig.Context(t), &api.HistoryRequest{Wait: wait}))(t)
	in := &api.AccountFeedRequest{Account: "earth-1:1"}
	in.Cursor, in.Wait = rig.Must(operator.GetAccountFeed(rig.Context(t), in))(t).Cursor, wait
	var feed sync.WaitGroup
	defer feed.Wait()
	feed.Go(func() {
		start := time.Now()
		if page, err := operator.GetAccountFeed(rig.Context(t), in); err != nil || len(page.Entries) == 0 || time.Since(start) >= api.MaxWait {
			t.Errorf("got %v, %v after %v", page, err, time.Since(start))
		}
	})
	awaitHeld(t, n, 1)
	rig.Must(operator.Unfreeze(rig.Context(t), &api.FreezeRequest{Account: "earth-1:1", Key: "k"}))(t)
}

func TestIdleConnectionsBeyondAShareAreClosed(t *testing.T) {
	t.Parallel()
	const share, extra = 128, 50
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	idle := func(secret string) rawCall {
		call := startCall(t, n, secret, apiconnect.LedgerLocateProcedure, "application/json", 2, []byte("{}"))
		call.answer()
		return call
	}
	closed := func(call rawCall) bool {
		_ = call.SetReadDeadline(time.Now().Add(time.Millisecond))
		_, err := call.Read(make([]byte, 1))
		return !errors.Is(err, os.ErrDeadlineExceeded)
	}
	others, secret := idle(holderToken(n, 2)), holderToken(n, 1)
	var calls []rawCall
	for range share + extra {
		calls = append(calls, idle(secret))
	}
	seen := map[int]bool{} // a read whose deadline passes before it begins misses a closing that an earlier one saw
	count := func() int {
		for i, call := range calls {
			if closed(call) {
				seen[i] = true
			}
		}
		return len(seen)
	}
	eventually(t, "the surplus to be closed", func() bool { return count() >= extra })
	equal(t, "closed", count(), extra)
	equal(t, "another token's is closed", closed(others), false)
}

func gzipped(t *testing.T, text string) []byte {
	var out bytes.Buffer
	z := gzip.NewWriter(&out)
	rig.Must(io.WriteString(z, text))(t)
	if err := z.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func http2Client(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// stockClients speak every protocol over both versions of HTTP, plain and with gzip. None announces its length in gRPC.
func stockClients(t *testing.T, n *rig.Network) map[string]apiconnect.LedgerClient {
	clients := map[string]apiconnect.LedgerClient{}
	add := func(name string, c *http.Client, options ...connecthttp.Option) {
		for suffix, more := range map[string][]connecthttp.Option{"plain": nil, "gzip": {connecthttp.WithSendGzip()}} {
			clients[name+", "+suffix] = apiconnect.NewLedgerClient(connect.NewClient(connecthttp.NewTransport(c, "http://"+n.Address(0, 0), append(more, options...)...)))
		}
	}
	add("Connect over HTTP/1", http.DefaultClient)
	add("Connect over HTTP/2", http2Client(t))
	add("gRPC", http2Client(t), connecthttp.WithGRPC())
	add("gRPC-Web", http.DefaultClient, connecthttp.WithGRPCWeb())
	return clients
}

func heavyBatch(bytes int) *api.PayBatchRequest {
	batch := batchFrom("earth-1:1", "k", 10, 1)
	batch.Payments[0].Memo = strings.Repeat("x", bytes)
	return batch
}

func TestBodiesAreChargedByTheirRealSize(t *testing.T) {
	arrived, release := make(chan struct{}), make(chan struct{})
	script := &rig.Script{OnSubmit: func(_ network.Slot, b *ledger.Batch) error {
		if len(b.Requests[0].Memo) > 0 {
			arrived <- struct{}{}
			<-release
		}
		return nil
	}}
	n := rig.Start(t, rig.Options{Node: script.Node})
	for name, c := range stockClients(t, n) {
		secret := holderToken(n, 1)
		var held sync.WaitGroup
		held.Go(func() {
			if _, err := c.PayBatch(bearing(rig.Context(t), secret), heavyBatch(3<<20)); err != nil {
				t.Errorf("%s: %v", name, err)
				arrived <- struct{}{}
				<-release
			}
		})
		<-arrived
		_, err := c.Pay(bearing(rig.Context(t), secret), payment("k"))
		equal(t, name+", the same token", reasonOf(err), api.ReasonRateLimited)
		_, err = c.Pay(bearing(rig.Context(t), holderToken(n, 1)), payment("k"))
		equal(t, name+", another token", reasonOf(err), "")
		release <- struct{}{}
		held.Wait()
	}
}

func TestAnOversizeBatchIsToldSo(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	for _, size := range []int{api.MaxBatchBytes, 3 * api.MaxBatchBytes} {
		batch := heavyBatch(size)
		for name, c := range stockClients(t, n) {
			_, err := c.PayBatch(bearing(rig.Context(t), holderToken(n, 1)), batch)
			equal(t, name, reasonOf(err), api.ReasonTooLarge)
		}
		// Most clients send the whole request before they read.
		startCall(t, n, holderToken(n, 1), apiconnect.LedgerPayBatchProcedure, "application/json", size+1, make([]byte, size+1)).wantReason(api.ReasonTooLarge)
		status, body := request(t, n, http.MethodPost, apiconnect.LedgerPayBatchProcedure, holderToken(n, 1), io.MultiReader(bytes.NewReader(make([]byte, size+1))))
		equal(t, "of unknown length", status == http.StatusBadRequest && strings.Contains(body, api.ReasonTooLarge), true)
	}
}

func TestBadGzipIsMalformed(t *testing.T) {
	t.Parallel()
	script := &rig.Script{}
	n := rig.Start(t, rig.Options{Node: script.Node})
	whole := gzipped(t, `{"key":"k","from":"earth-1:1","to":"earth-1:2","amount_minor":"1"}`)
	for name, body := range map[string][]byte{"not gzip": []byte("{} and more than a header"), "cut short": whole[:len(whole)-4], "empty": nil} {
		r := rig.Must(http.NewRequestWithContext(rig.Context(t), http.MethodPost, "http://"+n.Address(0, 0)+apiconnect.LedgerPayProcedure, bytes.NewReader(body)))(t)
		r.Header = http.Header{"Authorization": {"Bearer " + holderToken(n, 1)}, "Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		equal(t, name, response.StatusCode, http.StatusBadRequest)
	}
	equal(t, "payments made", script.Accepted(), 0)
}

// Only the leader remembers the share of a token that has no record, so a round with an election in it shows nothing, and is made again.
func TestCallsToAnyReplicaUseOneShare(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: rig.Real})
	term := func() (newest uint64) {
		for slot := range network.Slot(3) {
			c := n.Client(0, slot, client.Config{Pinned: true})
			newest = max(newest, rig.Must(c.Locate(rig.Context(t), &api.LocateRequest{}))(t).Term)
		}
		return newest
	}
	eventually(t, "a round under one leader", func() bool {
		const rows = 200
		secret := n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, 1), Share: token.Share{Burst: 3 * rows, PerSecond: 1}})
		pay := func(slot network.Slot) error {
			config := once
			config.Token = secret
			_, err := n.Client(0, slot, config).PayBatch(rig.Context(t), batchFrom("earth-1:1", client.NewKey(), rows, rig.Balance+1))
			return err
		}
		before := term()
		if pay(0) != nil || pay(1) != nil || pay(2) != nil {
			return false
		}
		limited := 0
		for slot := range network.Slot(3) {
			err := pay(slot)
			if err == nil && term() == before {
				t.Fatalf("replica %d answered beyond the share", slot)
			}
			if failed, ok := errors.AsType[*client.Error](err); ok && failed.Reason == api.ReasonRateLimited {
				limited++
			}
		}
		return limited == 3
	})
}

func TestOnlyRecordedAnswersUseAShare(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	c := n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Gateway, Share: token.Share{Burst: 2000, PerSecond: 1}})})
	for range 5 {
		rig.Must(c.PayBatch(rig.Context(t), batchFrom("earth-1:1", "replayed", 1000, 1)))(t)
		rig.Must(c.PayBatch(rig.Context(t), batchFrom("earth-1:1", "invalid", 1000, -1)))(t)
	}
	rig.Must(c.PayBatch(rig.Context(t), batchFrom("earth-1:1", "last", 1000, 1)))(t)
	_, err := c.PayBatch(rig.Context(t), batchFrom("earth-1:1", "over", 1000, 1))
	wantReason(t, err, api.ReasonRateLimited)
}

// Rows that record nothing are free of the share of answers, so they must not be free of all limits.
func TestAHoldersWorkIsPaced(t *testing.T) {
	t.Parallel()
	var rows atomic.Int64
	script := &rig.Script{OnSubmit: func(_ network.Slot, b *ledger.Batch) error {
		rows.Add(int64(len(b.Requests)))
		return ledger.ErrBadBatch
	}}
	n := rig.Start(t, rig.Options{Node: script.Node})
	c, batch, start := triesOnce(n, holderToken(n, 1)), batchFrom("earth-1:1", "k", api.MaxBatch, 1), time.Now()
	batch.Atomic = true // so that it reaches the script whole
	for range 10 {
		_, _ = c.PayBatch(rig.Context(t), batch) // each fails one way or the other
	}
	const burst, perSecond = 25_000, 5000
	if most := burst + perSecond*time.Since(start).Seconds(); float64(rows.Load()) > most {
		t.Errorf("%d rows reached the ledger, want at most %.0f", rows.Load(), most)
	}
}

func TestAnOperatorSetsAShare(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	operator := n.Client(0, 0, client.Config{})
	issue := func(share *api.Share) (*api.IssueTokenResponse, error) {
		return operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1", Key: "same", Share: share})
	}
	var raised *api.IssueTokenResponse
	eventually(t, "a new outpost to reach format 2", func() bool {
		raised, _ = issue(&api.Share{Burst: 220_000})
		return raised != nil
	})
	plain := rig.Must(issue(nil))(t)
	_, err := issue(&api.Share{PerSecond: token.MaxShare + 1})
	wantReason(t, err, api.ReasonMalformed)
	shares := map[string]string{}
	for _, listed := range rig.Must(operator.ListTokens(rig.Context(t), &api.ListTokensRequest{}))(t).Tokens {
		shares[listed.Id] = fmt.Sprint(listed.Share.GetBurst(), listed.Share.GetPerSecond())
	}
	equal(t, "the raised share", shares[raised.Token.Id], "220000 100")
	equal(t, "the default", shares[plain.Token.Id], "200000 100")

	// At the default rate, a slow machine earns another batch while it spends the burst.
	slow := rig.Must(issue(&api.Share{Burst: 220_000, PerSecond: 1}))(t)
	c := n.Client(0, 0, client.Config{Token: slow.Secret, MaxAttempts: 1})
	for i := range 22 {
		rig.Must(c.PayBatch(rig.Context(t), batchFrom("earth-1:1", fmt.Sprint(i), api.MaxBatch, 1)))(t)
	}
	_, err = c.PayBatch(rig.Context(t), batchFrom("earth-1:1", "over", api.MaxBatch, 1))
	wantReason(t, err, api.ReasonRateLimited)
}

func TestAHoldersBatchGoesInParts(t *testing.T) {
	t.Parallel()
	var parts, failAt, largest atomic.Int64
	script := &rig.Script{OnSubmit: func(_ network.Slot, b *ledger.Batch) error {
		if largest.Store(max(largest.Load(), int64(len(b.Requests)))); parts.Add(1) == failAt.Load() {
			return replica.ErrNoMajority
		}
		return nil
	}}
	n := rig.Start(t, rig.Options{Node: script.Node})
	c, batch := triesOnce(n, holderToken(n, 1)), batchFrom("earth-1:1", "k", 1000, 1)
	for i, answer := range rig.Must(c.PayBatch(rig.Context(t), batch))(t).Answers {
		equal(t, "the id", answer.Id, fmt.Sprint("earth-1-", i+1))
	}
	equal(t, "rows accepted", script.Accepted(), 1000)
	equal(t, "the largest part", largest.Load(), 256)

	// "Unavailable" would promise that the attempt had no effect.
	failAt.Store(parts.Load() + 2)
	_, err := c.PayBatch(rig.Context(t), batch)
	wantReason(t, err, api.ReasonUnknown)

	batch.Atomic = true
	rig.Must(c.PayBatch(rig.Context(t), batch))(t)
	equal(t, "an atomic batch", largest.Load(), 1000)
}
