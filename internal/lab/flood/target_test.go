//go:build long

package flood

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os/exec"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
)

// target is an outpost of one replica, in a process of its own.
type target struct {
	setting
	admin   *folder.Admin
	pid     int
	t       *testing.T
	address string
	tls     *tls.Config // nil without TLS
	// flooding ends the callers, which callers waits for.
	flooding context.Context
	callers  sync.WaitGroup
}

// A setting is a replica's memory, with what the manual promises of it.
type setting struct {
	name string
	// memory is 0 for the default.
	memory, mib int64
	// So many holders may wait, however they connect.
	feeds int
}

var (
	usual = setting{"the default memory", 0, 1536, 10_000}
	least = setting{"the least memory", network.LeastMemory, 512, 2000}
)

// withEachSetting runs a test with the least memory, and its twin with the default.
func withEachSetting(t *testing.T, test func(*testing.T, setting)) {
	for _, s := range []setting{least, usual} {
		t.Run(s.name, func(t *testing.T) { test(t, s) })
	}
}

// withAndWithoutTLS runs a test against two targets, one after the other.
func withAndWithoutTLS(t *testing.T, s setting, test func(*testing.T, *target)) {
	t.Run("plain", func(t *testing.T) { test(t, start(t, false, s)) })
	t.Run("TLS", func(t *testing.T) { test(t, start(t, true, s)) })
}

// everyWay runs a test against four.
func everyWay(t *testing.T, test func(*testing.T, *target)) {
	withEachSetting(t, func(t *testing.T, s setting) { withAndWithoutTLS(t, s, test) })
}

func start(t *testing.T, secure bool, s setting) *target {
	dir, plan := t.TempDir(), network.Scaled(1, 1)
	plan.Speed = 1 // there is no emulator
	plan.Outposts[0].Memory = s.memory
	address := &plan.Outposts[0].Replicas[0].API
	if secure {
		*address = lab.SecureLoopback
	}
	if err := lab.Place(plan, 0); err != nil {
		t.Fatal(err)
	}
	admin := rig.Must(folder.Create(dir, plan, network.Listed(labtest.Openings(1, 100))))(t)
	node := exec.CommandContext(t.Context(), labtest.Binary(t), "node", "--dir", folder.ReplicaDir(admin.Root(), plan, 0, 0))
	var log bytes.Buffer
	if node.Stderr = &log; node.Start() != nil {
		t.Fatal("the replica can't be started")
	}
	t.Cleanup(func() {
		if _ = node.Wait(); t.Failed() { // it has been killed
			t.Logf("the end of its log:\n%s", log.Bytes()[max(log.Len()-2000, 0):])
		}
	})
	r := &target{setting: s, admin: admin, pid: node.Process.Pid, t: t, address: *address, flooding: t.Context()}
	if secure {
		r.tls = &tls.Config{RootCAs: rig.Must(admin.CA())(t)}
	}
	first := r.client(token.Gateway)
	labtest.Await(t, "the replica to take payments", func() bool {
		_, err := first.Pay(t.Context(), &api.Payment{Key: "first", From: "earth-1:98", To: "earth-1:97", AmountMinor: 1})
		return err == nil
	})
	t.Cleanup(r.callers.Wait)
	return r
}

func (r *target) mint(role token.Role) string {
	claims := token.Claims{Role: role, Expires: time.Now().Add(time.Hour)}
	if role == token.Holder {
		claims.Account = entry.NewAccount(0, 1)
	}
	return rig.Must(r.admin.IssueToken(claims))(r.t)
}

// client has a token and a connection of its own, and makes one attempt at each call.
func (r *target) client(role token.Role) *client.Client {
	config := client.Config{Addresses: []string{r.address}, Token: r.mint(role), TLS: r.tls, Pinned: true, MaxAttempts: 1, NoBatching: true, Timeout: time.Minute}
	c := rig.Must(client.New(config))(r.t)
	r.t.Cleanup(c.Close)
	return c
}

func (r *target) url(path string) string { return network.Origin(r.address) + path }

// wantPeakWithinMemory checks the most memory that the replica has had.
func (r *target) wantPeakWithinMemory() {
	r.t.Helper()
	usage, alive := lab.UsageOf(r.pid)
	if r.t.Logf("the replica's peak was %d MiB", usage.PeakRSS>>20); !alive || usage.PeakRSS>>20 > r.mib {
		r.t.Errorf("the replica is alive: %v; it may have %d MiB", alive, r.mib)
	}
}

// web is a client of one version of HTTP, with connections of its own.
func (r *target) web(version int) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: r.tls.Clone(), DisableCompression: true}
	transport.Protocols.SetHTTP1(version == 1)
	transport.Protocols.SetHTTP2(version == 2)
	transport.Protocols.SetUnencryptedHTTP2(version == 2)
	r.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: time.Minute} // only ends a test that hangs
}

// wantServed makes the calls that must always have room, each on a new connection, and with no second attempt.
func (r *target) wantServed() {
	r.t.Helper()
	for version := 1; version <= 2; version++ {
		for _, path := range []string{"/metrics", "/readyz", "/console/", "/console/main.js"} {
			response, err := r.web(version).Get(r.url(path))
			if err == nil {
				_, err = io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
			if err != nil || response.StatusCode != http.StatusOK {
				r.t.Errorf("%s over HTTP/%d: %v, %v", path, version, response, err)
			}
		}
	}
	ctx := r.t.Context()
	if _, err := r.client(token.Holder).Pay(ctx, &api.Payment{Key: client.NewKey(), From: "earth-1:1", To: "earth-1:2", AmountMinor: 1}); err != nil {
		r.t.Errorf("a payment: %v", err)
	}
	if _, err := r.client(token.Operator).Freeze(ctx, &api.FreezeRequest{Key: client.NewKey(), Account: "earth-1:99"}); err != nil {
		r.t.Errorf("a freeze: %v", err)
	}
	if _, err := r.client(token.Operator).RevokeToken(ctx, &api.RevokeTokenRequest{Id: "0123456789abcdef"}); err != nil {
		r.t.Errorf("a revocation: %v", err)
	}
}

// connect runs f on a new connection, which stays open until the flood ends. The replica may close it at any time.
func (r *target) connect(protocol string, f func(net.Conn)) {
	ctx := r.flooding
	r.callers.Go(func() {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", r.address)
		if err != nil {
			return
		}
		socket := conn
		context.AfterFunc(ctx, func() { socket.Close() })
		if r.tls != nil {
			conn = tls.Client(conn, &tls.Config{RootCAs: r.tls.RootCAs, ServerName: "LOCALHOST", NextProtos: []string{protocol}, CurvePreferences: []tls.CurveID{tls.X25519}})
		}
		f(conn)
	})
}

// habit is what a caller does on an HTTP/2 connection.
type habit struct {
	// fields are names and values in turn, and come after the scheme and the authority.
	fields []string
	// body is sent with each call. With withholds, the request never ends.
	body      []byte
	withholds bool
	// A caller reads its socket, but gives no window for an answer's body. With open it gives one, and with deaf it gives one and reads nothing.
	open, deaf bool
	// resets cancels each call at once, and pings follows each with a ping.
	resets, pings bool
	// hear, if it is set, is what reads the socket.
	hear func(net.Conn)
}

func get(path string, more ...string) []string {
	return append([]string{":method", "GET", ":path", path}, more...)
}

func post(path, contentType string, more ...string) []string {
	return append([]string{":method", "POST", ":path", path, "content-type", contentType}, more...)
}

// keepUp makes so many calls on a new connection, as fast as the replica reads them.
func (r *target) keepUp(h habit, calls int) {
	r.connect("h2", func(conn net.Conn) {
		var frames, block bytes.Buffer
		frames.WriteString(http2.ClientPreface)
		framer, encoder, window := http2.NewFramer(&frames, nil), hpack.NewEncoder(&block), uint32(1<<30)
		if !h.deaf && !h.open {
			window = 0
		}
		if h.hear != nil {
			r.callers.Go(func() { h.hear(conn) })
		} else if !h.deaf {
			r.callers.Go(func() { _, _ = io.Copy(io.Discard, conn) })
		}
		// A Buffer takes every write.
		_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
		_ = framer.WriteWindowUpdate(0, 1<<30)
		_ = framer.WriteSettingsAck()
		fields := append([]string{":scheme", "http", ":authority", "x"}, h.fields...)
		for i := range calls {
			block.Reset()
			for f := 0; f < len(fields); f += 2 {
				_ = encoder.WriteField(hpack.HeaderField{Name: fields[f], Value: fields[f+1]})
			}
			id := uint32(2*i + 1)
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: h.body == nil && !h.withholds})
			if h.body != nil {
				_ = framer.WriteData(id, !h.withholds, h.body)
			}
			if h.resets {
				_ = framer.WriteRSTStream(id, http2.ErrCodeCancel)
			}
			if h.pings {
				_ = framer.WritePing(false, [8]byte{})
			}
			if frames.Len() > 16<<10 || i == calls-1 {
				if _, err := frames.WriteTo(conn); err != nil {
					return
				}
			}
		}
	})
}
