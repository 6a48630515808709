package front

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"meridian.example/meridian/internal/service/gate"
)

// pipes is a listener whose connections buffer nothing, so that synctest can tell when the server has stopped reading.
type pipes struct {
	net.Listener
	conns chan net.Conn
}

func (l pipes) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipes) Close() error { close(l.conns); return nil }

func (l pipes) dial(t *testing.T) net.Conn {
	ours, theirs := net.Pipe()
	t.Cleanup(func() { theirs.Close() })
	l.conns <- ours
	return theirs
}

// start serves until the test ends, and then checks that nothing stays taken.
func start(t *testing.T, listener net.Listener, secure *tls.Config, handle func(*Call, *http.Request)) {
	s := &Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w.(*Call), r) }),
		TLS:     secure, Connections: gate.NewConnections(nil, 1<<14), Log: slog.New(slog.DiscardHandler),
	}
	served := make(chan error)
	go func() { served <- s.Serve(t.Context(), listener, 0) }()
	t.Cleanup(func() {
		err := <-served
		taken := func() int64 {
			return s.arrivals.Held() + s.buffers.Held() + s.Connections.Used()
		}
		for patience := time.Now().Add(time.Minute); taken() != 0 && time.Now().Before(patience); {
			time.Sleep(time.Millisecond)
		}
		if err != nil || taken() != 0 {
			t.Errorf("%v; %d bytes of arrivals, %d of buffers and %d of connections stay taken", err, s.arrivals.Held(), s.buffers.Held(), s.Connections.Used())
		}
	})
}

func piped(t *testing.T, handle func(*Call, *http.Request)) pipes {
	listener := pipes{conns: make(chan net.Conn)}
	start(t, listener, nil, handle)
	return listener
}

// inEveryProtocol gives a test net/http's client for each version, with and without TLS.
func inEveryProtocol(t *testing.T, handle func(*Call, *http.Request), test func(_ *testing.T, _ *http.Client, url string)) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	for i, name := range []string{"HTTP1", "HTTP2", "HTTP1 with TLS", "HTTP2 with TLS"} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			transport := lender.Client().Transport.(*http.Transport).Clone()
			transport.Protocols, transport.ExpectContinueTimeout = new(http.Protocols), time.Hour
			transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerConnection: 1 << 16, MaxDecoderHeaderTableSize: 100}
			transport.Protocols.SetHTTP1(i%2 == 0)
			transport.Protocols.SetHTTP2(i%2 == 1)
			transport.Protocols.SetUnencryptedHTTP2(i%2 == 1)
			defer transport.CloseIdleConnections()
			scheme, secure := "http://", (*tls.Config)(nil)
			if i >= 2 {
				scheme, secure = "https://", &tls.Config{Certificates: lender.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}
			}
			start(t, listener, secure, handle)
			test(t, &http.Client{Transport: transport, Timeout: time.Minute}, scheme+listener.Addr().String())
		})
	}
}

func echo(c *Call, r *http.Request) {
	c.Cover()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		http.Error(c, err.Error(), http.StatusBadRequest)
		return
	}
	_, _ = c.Write(body[:len(body)/3])
	if r.Header.Get("Flushes") != "" {
		c.Flush()
		defer c.Header().Set(http.TrailerPrefix+"Length", fmt.Sprint(len(body)))
	}
	_, _ = c.Write(body[len(body)/3:])
}

func TestBodiesOfAnySizeComeBackWhole(t *testing.T) {
	inEveryProtocol(t, echo, func(t *testing.T, client *http.Client, url string) {
		var callers sync.WaitGroup
		defer callers.Wait()
		for seed := range byte(12) {
			callers.Go(func() {
				source := rand.NewChaCha8([32]byte{seed})
				for random, i := rand.New(source), 0; i < 24; i++ {
					sent := make([]byte, i&1+random.IntN(1<<random.IntN(21)))
					_, _ = source.Read(sent)
					r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(sent))
					if i&1 != 0 {
						r.ContentLength, r.Trailer = -1, http.Header{"After": {"all"}}
					}
					if i&2 != 0 {
						r.Header.Set("Flushes", "yes")
					}
					if i&4 != 0 {
						r.Header.Set("Expect", "100-continue")
					}
					response, err := client.Do(r)
					if err != nil {
						t.Error(err)
						return
					}
					got, err := io.ReadAll(response.Body)
					if response.Body.Close(); err != nil || !bytes.Equal(got, sent) || i&2 != 0 && response.Trailer.Get("Length") != fmt.Sprint(len(sent)) {
						t.Errorf("call %d sent %d bytes, and got %d, %v, %v", i, len(sent), len(got), response.Trailer, err)
					}
				}
			})
		}
	})
}

func TestARunningCallNoticesItsCallerLeave(t *testing.T) {
	noticed := make(chan struct{})
	inEveryProtocol(t, func(c *Call, r *http.Request) {
		c.Flush()
		noticed <- <-r.Context().Done()
	}, func(t *testing.T, client *http.Client, url string) {
		response, err := client.Get(url)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		<-noticed
	})
}

func TestAnAnswerThatPanicsIsNotTakenForWhole(t *testing.T) {
	inEveryProtocol(t, func(c *Call, _ *http.Request) {
		fmt.Fprint(c, "half")
		c.Flush()
		panic("a bug")
	}, func(t *testing.T, client *http.Client, url string) {
		response, err := client.Get(url)
		if err == nil {
			defer response.Body.Close()
			_, err = io.ReadAll(response.Body)
		}
		if err == nil {
			t.Error("it came with no error")
		}
	})
}

// hear reads a connection in the background, and gives what has come so far.
func hear(conn net.Conn) func() string {
	var heard atomic.Value
	heard.Store("")
	go func() {
		for part := make([]byte, 1<<10); ; {
			n, err := conn.Read(part)
			if heard.Store(heard.Load().(string) + string(part[:n])); err != nil {
				heard.Store(heard.Load().(string) + "(closed)")
				return
			}
		}
	}()
	return func() string {
		synctest.Wait()
		return heard.Load().(string)
	}
}

const post = "POST / HTTP/1.1\r\nHost: x\r\n"

func manyNames() string {
	var names strings.Builder
	for i := range maxHeaderFields + 1 {
		fmt.Fprint(&names, i, ",")
	}
	return names.String()
}

func TestHTTP1RequestsAsTheyAreWritten(t *testing.T) {
	many := strings.Repeat("a:\n", 300)
	whole := fmt.Sprint(post, "Content-Length: ", len(many), "\r\n\r\n", many)
	for name, c := range map[string]struct{ text, want string }{
		"pipelined":               {whole + "\r\n" + whole + post + "\r\n", "200 200 200"},
		"the most headers":        {post + many[:3*99] + "\r\n" + whole, "200 200"},
		"the longest headers":     {post + "a: " + strings.Repeat("b", MaxHeaderBytes-40) + "\r\n\r\n" + whole, "200 200"},
		"too many headers":        {whole + post + many + "\r\n", "200 431 closed"},
		"too long a header":       {post + strings.Repeat("a", 2*MaxHeaderBytes), "431 closed"},
		"too many trailers":       {post + "Transfer-Encoding: chunked\r\nTrailer: " + manyNames() + "\r\n\r\n0\r\n\r\n", "431 closed"},
		"too long a query":        {"GET /?" + strings.Repeat("a&", maxHeaderFields+1) + " HTTP/1.1\r\nHost: x\r\n\r\n", "431 closed"},
		"no host":                 {"GET / HTTP/1.1\r\n\r\n", "400 closed"},
		"a space in a name":       {post + "Content-Length : 5\r\n\r\n" + whole, "400 closed"},
		"two lengths":             {post + "Content-Length: 5\r\nContent-Length: 6\r\n\r\n" + whole, "400 closed"},
		"an unknown coding":       {post + "Transfer-Encoding: gzip\r\n\r\n" + whole, "501 closed"},
		"a broken chunk":          {post + "Transfer-Encoding: chunked\r\n\r\nx\r\n" + whole, "400 closed"},
		"HTTP/1.0":                {"GET / HTTP/1.0\r\n\r\n" + whole, "200 closed"},
		"the last":                {post + "Connection: close\r\n\r\n" + whole, "200 closed"},
		"headers that never end":  {whole + post, "200 closed"},
		"a body that never ends":  {whole[:len(whole)-1], "400 closed"},
		"HTTP/2 after a request":  {whole + "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "200 200 closed"}, // it goes to the handler, and is the last
		"nothing but blank lines": {strings.Repeat("\r\n", MaxHeaderBytes), "400 closed"},
	} {
		for _, inPieces := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.OneByteReader} {
			synctest.Test(t, func(t *testing.T) {
				conn := piped(t, echo).dial(t)
				heard := hear(conn)
				go func() { _, _ = io.Copy(conn, inPieces(strings.NewReader(c.text))) }()
				time.Sleep(2 * headerTimeout)
				var got []string
				for _, answer := range strings.Split(heard(), "HTTP/1.")[1:] {
					got = append(got, answer[2:5])
				}
				if strings.HasSuffix(heard(), "(closed)") {
					got = append(got, "closed")
				}
				if strings.Join(got, " ") != c.want {
					t.Errorf("%s: got %v, want %s", name, got, c.want)
				}
			})
		}
	}
}

func TestALargeChunkOnASlowLineIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := piped(t, echo).dial(t)
		heard := hear(conn)
		fmt.Fprint(conn, post, "Transfer-Encoding: chunked\r\n\r\n10000\r\n")
		for range 512 { // 8 kbit/s
			time.Sleep(time.Second / 8)
			_, _ = conn.Write(make([]byte, 128))
		}
		if fmt.Fprint(conn, "\r\n0\r\n\r\n"); !strings.HasPrefix(heard(), "HTTP/1.1 200") {
			t.Errorf("got %.200s", heard())
		}
	})
}

func TestOnlyAConnectionWithNoCallTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := piped(t, func(*Call, *http.Request) { time.Sleep(time.Hour - time.Second) }).dial(t)
		heard := hear(conn)
		fmt.Fprint(conn, post, "\r\n")
		if time.Sleep(time.Hour + IdleTimeout/2); !strings.HasPrefix(heard(), "HTTP/1.1 200") || strings.Contains(heard(), "(closed)") {
			t.Errorf("after a long call: %s", heard())
		}
		if time.Sleep(IdleTimeout); !strings.Contains(heard(), "(closed)") {
			t.Error("it stays open")
		}
	})
}

func TestSlowHeadersOnNewConnectionsHoldUpNoOther(t *testing.T) {
	const slow, stay = 1536, 2 * time.Second / 3
	synctest.Test(t, func(t *testing.T) {
		listener := piped(t, func(*Call, *http.Request) {})
		var flood sync.WaitGroup
		defer flood.Wait()
		for i := range time.Duration(slow) {
			flood.Go(func() {
				time.Sleep(i * stay / slow)
				for range 2 {
					conn := listener.dial(t)
					fmt.Fprint(conn, "GET / HTTP/1.1\r\n")
					time.Sleep(stay)
					conn.Close()
				}
			})
		}
		time.Sleep(time.Second)
		began, conn := time.Now(), listener.dial(t)
		heard := hear(conn)
		if fmt.Fprint(conn, post, "\r\n"); !strings.HasPrefix(heard(), "HTTP/1.1 200") || time.Since(began) > 0 {
			t.Errorf("after %v, a new caller has heard %q", time.Since(began), heard())
		}
	})
}

func TestSlowHandshakesHoldUpNoOther(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	trusted := lender.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	synctest.Test(t, func(t *testing.T) {
		listener := pipes{conns: make(chan net.Conn)}
		start(t, listener, &tls.Config{Certificates: lender.TLS.Certificates, SessionTicketsDisabled: true}, func(*Call, *http.Request) {})
		for range 800 {
			fmt.Fprint(listener.dial(t), "\x16\x03\x01\x02\x00") // the start of a greeting
		}
		began, conn := time.Now(), tls.Client(listener.dial(t), &tls.Config{RootCAs: trusted, ServerName: "example.com"})
		if err := conn.HandshakeContext(t.Context()); err != nil || time.Since(began) > 0 {
			t.Errorf("after %v, a handshake ended with %v", time.Since(began), err)
		}
	})
}

func TestPlainHTTPIsToldThatTheAddressNeedsTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := pipes{conns: make(chan net.Conn)}
		start(t, listener, new(tls.Config), nil)
		conn := listener.dial(t)
		heard := hear(conn)
		if fmt.Fprint(conn, post, "\r\n"); !strings.HasSuffix(heard(), "needs https://\n(closed)") {
			t.Errorf("got %q", heard())
		}
	})
}

func TestAnInterruptedCallStopsWaitingForItsCaller(t *testing.T) {
	why, failures := errors.New("revoked"), make(chan error)
	inEveryProtocol(t, func(c *Call, r *http.Request) {
		c.Cover()
		go func() {
			for r.Context().Err() == nil {
				if _, now := c.Waited(); now {
					c.Interrupt(why, 100*time.Millisecond)
				}
				time.Sleep(time.Millisecond)
			}
		}()
		var err error
		if r.Method == http.MethodPost {
			_, err = io.ReadAll(r.Body)
		}
		for err == nil {
			_, err = c.Write(make([]byte, 1<<20))
		}
		failures <- err
	}, func(t *testing.T, client *http.Client, url string) {
		withheld, never := io.Pipe()
		defer never.Close()
		go func() {
			if response, err := client.Post(url, "text/plain", withheld); err == nil {
				response.Body.Close()
			}
		}()
		if err := <-failures; !errors.Is(err, why) {
			t.Errorf("a read failed with %v", err)
		}
		if response, err := client.Get(url); err == nil {
			defer response.Body.Close()
		}
		if err := <-failures; errors.Is(err, ErrStalled) {
			t.Error("a write waited until it stalled")
		}
	})
}

func TestProbesThatWantNoBody(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	inEveryProtocol(t, func(c *Call, r *http.Request) { mux.ServeHTTP(c, r) }, func(t *testing.T, client *http.Client, url string) {
		for _, c := range []struct{ method, target, want string }{
			{http.MethodHead, "/", "200 3 text/plain; charset=utf-8"},
			{http.MethodOptions, "*", "200 0 "},
		} {
			r, _ := http.NewRequestWithContext(t.Context(), c.method, url, nil)
			r.URL.Path = c.target
			answer, err := client.Do(r)
			if err != nil {
				t.Fatal(err)
			}
			answer.Body.Close()
			if got := fmt.Sprintf("%d %d %s", answer.StatusCode, answer.ContentLength, answer.Header.Get("Content-Type")); got != c.want {
				t.Errorf("%s got %q, want %q", c.method, got, c.want)
			}
		}
	})
}

// Protobuf that is cut between two fields still reads well, and a refund that has lost its amount pays back all.
func TestABodyThatIsCutShortNeverReadsAsWhole(t *testing.T) {
	overHTTP1 := func(rest string) func(net.Conn) {
		return func(conn net.Conn) { hear(conn); fmt.Fprint(conn, post, rest) }
	}
	overHTTP2 := func(then func(*caller) error, fields ...string) func(net.Conn) {
		return func(conn net.Conn) {
			c := newCaller(conn)
			_, _, _ = c.call(1, false, fields...), c.WriteData(1, false, []byte("a")), then(c) // the handler shows what came
		}
	}
	for name, send := range map[string]func(net.Conn){
		"less than its length":         overHTTP1("Content-Length: 2\r\n\r\na"),
		"no last chunk":                overHTTP1("Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n"),
		"a stream that is reset":       overHTTP2(func(c *caller) error { return c.WriteRSTStream(1, http2.ErrCodeNo) }),
		"a stream that never ends":     overHTTP2(func(*caller) error { return nil }),
		"a stream short of its length": overHTTP2(func(c *caller) error { return c.WriteData(1, true, nil) }, "content-length", "2"),
		"a stream beyond its length":   overHTTP2(func(c *caller) error { return c.WriteData(1, true, []byte("b")) }, "content-length", "1"),
	} {
		synctest.Test(t, func(t *testing.T) {
			read := make(chan error)
			conn := piped(t, func(c *Call, r *http.Request) {
				c.Cover()
				_, err := io.ReadAll(r.Body)
				read <- err
			}).dial(t)
			send(conn)
			synctest.Wait()
			if conn.Close(); <-read == nil {
				t.Errorf("the handler took %s for a whole request", name)
			}
		})
	}
}
