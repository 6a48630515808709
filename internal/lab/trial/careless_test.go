//go:build long

package trial

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// carelessVar holds a habit's name, an address and a token. It makes the test program
// that careless client, so that its garbage doesn't pause the client that is being timed.
const carelessVar = "MERIDIAN_CARELESS_CLIENT"

func TestMain(m *testing.M) {
	if args := strings.Fields(os.Getenv(carelessVar)); len(args) == 3 {
		habits[args[0]](&careless{address: args[1], secret: args[2], http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 10_000}}})
		_, _ = io.Copy(io.Discard, os.Stdin) // until the benchmark ends
		return
	}
	os.Exit(m.Run())
}

// careless is a client with one token, for the account earth-1:1. It ignores every error and retries at once.
type careless struct {
	address, secret string
	http            *http.Client
}

const statementQuery = `{"account":"earth-1:1","limit":10000}`

var habits = map[string]func(*careless){
	"nothing": func(*careless) {},
	"stalled-uploads": func(c *careless) {
		c.abandon(20, "PayBatch", "application/proto", api.MaxBatchBytes, make([]byte, api.MaxBatchBytes-1))
	},
	"unread-feeds": func(c *careless) {
		query := enveloped(`{"account":"earth-1:1","limit":10000,"since":{"position":"1"}}`)
		c.abandon(100, "FollowAccount", "application/connect+json", len(query), query)
	},
	"idle-connections": func(c *careless) { c.abandon(10_000, "Locate", "application/json", 2, []byte("{}")) },
	"idle-feeds": func(c *careless) {
		query := enveloped(`{"account":"earth-1:1"}`)
		c.abandon(7000, "FollowAccount", "application/connect+json", len(query), query)
	},
	"gzip": func(c *careless) {
		var small bytes.Buffer
		z := gzip.NewWriter(&small)
		_, _ = z.Write(bytes.Repeat([]byte(" "), api.MaxBatchBytes-1)) // a Buffer never fails
		_ = z.Close()
		c.repeat(200, "PayBatch", func() io.Reader { return bytes.NewReader(small.Bytes()) }, "Content-Encoding", "gzip")
	},
	"unknown-length": func(c *careless) {
		protocols := new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		c.http.Transport = &http.Transport{Protocols: protocols}
		body := bytes.Repeat([]byte(" "), api.MaxBatchBytes-1)
		c.repeat(200, "PayBatch", func() io.Reader { return io.MultiReader(bytes.NewReader(body)) })
	},
	"refused-batches": func(c *careless) { c.repeatBatch(8, func() []byte { return batchOf(api.MaxBatch, "") }) },
	"long-memos": func(c *careless) {
		c.repeatBatch(8, func() []byte { return batchOf(api.MaxBatch, strings.Repeat("水", 140)) })
	},
	"replayed-batches": func(c *careless) {
		same := batchOf(api.MaxBatch, "")
		c.repeatBatch(8, func() []byte { return same })
	},
	"single-payments": func(c *careless) { c.repeatBatch(1000, func() []byte { return batchOf(1, "") }) },
	"balances": func(c *careless) {
		c.repeat(1000, "GetBalance", func() io.Reader { return strings.NewReader(`{"account":"earth-1:1"}`) })
	},
	"whole-feeds": func(c *careless) {
		c.repeat(100, "GetAccountFeed", func() io.Reader {
			return strings.NewReader(`{"all_accounts":true,"limit":10000,"since":{"position":"1"}}`)
		})
	},
	"statements": func(c *careless) {
		c.repeat(100, "GetStatement", func() io.Reader { return strings.NewReader(statementQuery) })
	},
}

func enveloped(message string) []byte {
	return append([]byte{0, 0, 0, 0, byte(len(message))}, message...)
}

func payments(rows int, amount int64, memo string) *api.PayBatchRequest {
	batch, prefix := &api.PayBatchRequest{}, client.NewKey()
	for i := range rows {
		batch.Payments = append(batch.Payments, &api.Payment{Key: fmt.Sprint(prefix, i), From: "earth-1:1", To: "earth-1:2", AmountMinor: amount, Memo: memo})
	}
	return batch
}

// batchOf is payments that will be refused.
func batchOf(rows int, memo string) []byte {
	data, _ := proto.Marshal(payments(rows, 1<<50, memo)) // the strings are valid
	return data
}

// abandoned keeps sockets from being closed by the collector.
var abandoned sync.Map

// abandon sends a request on each of n connections, and never reads from them or closes them.
func (c *careless) abandon(n int, method, contentType string, length int, body []byte) {
	for range n {
		conn, err := net.DialTimeout("tcp", c.address, time.Second)
		if err != nil {
			continue
		}
		abandoned.Store(conn, nil)
		go func() {
			fmt.Fprintf(conn, "POST /meridian.v1.Ledger/%s HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", method, c.secret, contentType, length)
			_, _ = conn.Write(body)
		}()
	}
}

// repeat makes the same call for ever, n at a time.
func (c *careless) repeat(n int, method string, body func() io.Reader, header ...string) {
	for range n {
		go func() {
			for {
				r, _ := http.NewRequestWithContext(context.Background(), http.MethodPost, "http://"+c.address+"/meridian.v1.Ledger/"+method, body()) // the URL is valid
				r.Header.Set("Authorization", "Bearer "+c.secret)
				r.Header.Set("Content-Type", "application/json")
				for pair := range slices.Chunk(header, 2) {
					r.Header.Set(pair[0], pair[1])
				}
				if response, err := c.http.Do(r); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			}
		}()
	}
}

func (c *careless) repeatBatch(n int, batch func() []byte) {
	c.repeat(n, "PayBatch", func() io.Reader { return bytes.NewReader(batch()) }, "Content-Type", "application/proto")
}

// BenchmarkCarelessToken times another holder's payments and statements, first alone and
// then beside one token with a bad habit, and gives the replicas' peak memory.
func BenchmarkCarelessToken(b *testing.B) {
	for _, role := range []token.Role{token.Holder, token.Gateway} {
		for _, habit := range slices.Sorted(maps.Keys(habits)) {
			b.Run(string(role)+"/"+habit, func(b *testing.B) { benchmarkHabit(b, role, habit) })
		}
	}
}

func benchmarkHabit(b *testing.B, role token.Role, habit string) {
	const aloneFor, besideFor = 5 * time.Second, 15 * time.Second
	l := labtest.Start(b, lab.Options{Outposts: 1})
	mint := func(role token.Role, number uint32) string {
		claims := token.Claims{Role: role, Expires: time.Now().Add(time.Hour)}
		if role == token.Holder {
			claims.Account = entry.NewAccount(0, number)
		}
		return orFail(l.Admin.IssueToken(claims))(b)
	}
	operator := orFail(l.Client(0))(b)
	for range 5 { // so that statements and feeds have full pages
		orFail(operator.PayBatch(b.Context(), payments(api.MaxBatch, 1, strings.Repeat("m", 140))))(b)
	}
	address := l.Network.Outposts[0].Replicas[orFail(l.Leader(b.Context(), 0))(b).Slot].API
	other := orFail(client.New(client.Config{Addresses: []string{address}, Token: mint(token.Holder, 3), NoBatching: true}))(b)
	defer other.Close()

	payAlone, readAlone, _ := timeCalls(b.Context(), other, aloneFor)
	process := exec.CommandContext(b.Context(), orFail(os.Executable())(b))
	process.Env = append(os.Environ(), fmt.Sprint(carelessVar, "=", habit, " ", address, " ", mint(role, 1)))
	orFail(process.StdinPipe())(b)
	orFail(0, process.Start())(b)
	pay, read, failed := timeCalls(b.Context(), other, besideFor)
	orFail(0, process.Process.Kill())(b)
	_ = process.Wait() // reports the kill

	for unit, value := range map[string]float64{
		"ns/op": 0, "pay-p99-ms-alone": payAlone, "pay-p99-ms": pay, "statement-p99-ms-alone": readAlone, "statement-p99-ms": read,
		"failed": float64(failed), "peak-MiB": peakMiB(b, l, 0),
	} {
		b.ReportMetric(value, unit)
	}
}

// timeCalls makes 200 payments and reads 50 statements a second, whatever became of the last. It gives the p99 of each in ms.
func timeCalls(ctx context.Context, c *client.Client, span time.Duration) (pay, read float64, failed int) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	var pays, reads []time.Duration
	timed := func(times *[]time.Duration, call func() error) {
		start := time.Now()
		calls.Go(func() {
			err := call()
			mu.Lock()
			defer mu.Unlock()
			if *times = append(*times, time.Since(start)); err != nil {
				failed++
			}
		})
	}
	tick := time.NewTicker(5 * time.Millisecond)
	defer tick.Stop()
	for n, end := 0, time.Now().Add(span); (<-tick.C).Before(end); n++ {
		timed(&pays, func() error {
			_, err := c.Pay(ctx, &api.Payment{Key: client.NewKey(), From: "earth-1:3", To: "earth-1:4", AmountMinor: 1})
			return err
		})
		if n%4 == 0 {
			timed(&reads, func() error {
				_, err := c.GetStatement(ctx, &api.GetStatementRequest{Account: "earth-1:3"})
				return err
			})
		}
	}
	calls.Wait()
	p99 := func(times []time.Duration) float64 {
		slices.Sort(times)
		return times[len(times)*99/100].Seconds() * 1000
	}
	return p99(pays), p99(reads), failed
}
