package emulator_test

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/link/udp"
	"meridian.example/meridian/internal/replica/folder"
)

// rig is an emulator in this process, with sockets in place of replicas.
type rig struct {
	t        testing.TB
	admin    *folder.Admin
	control  *emulator.Control
	replicas [][]*net.UDPConn // by outpost
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRig(t testing.TB, n *network.Network) *rig {
	n.Emulator = &network.Emulator{}
	if err := lab.Place(n, 0); err != nil {
		t.Fatal(err)
	}
	r := &rig{t: t, replicas: make([][]*net.UDPConn, len(n.Outposts))}
	for home, slot := range n.Slots() {
		conn := must(net.ListenPacket("udp", n.Outposts[home].Replicas[slot].Link)).(*net.UDPConn)
		t.Cleanup(func() { conn.Close() })
		r.replicas[home] = append(r.replicas[home], conn)
	}
	r.admin = must(folder.Create(t.TempDir(), n, network.Listed(nil)))
	r.control = must(emulator.Dial(r.admin))
	return r
}

// lossless is two outposts with the given light time between them, at 60x.
func lossless(delay time.Duration) *network.Network {
	n := network.Scaled(2, 3)
	for i := range n.Links {
		n.Links[i].Delay, n.Links[i].Jitter, n.Links[i].Loss = delay, 0, 0
	}
	return n
}

func (r *rig) start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	f := must(folder.LoadEmulator(folder.EmulatorDir(r.admin.Root())))
	go func() { done <- emulator.Run(ctx, f, 1, slog.New(slog.DiscardHandler)) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			r.t.Error(err)
		}
	})
	r.t.Cleanup(stop)
	r.awaitSent(0)
	return stop
}

func (r *rig) awaitSent(datagrams uint64) emulator.LinkState {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		links, err := r.control.Links(r.t.Context())
		if err == nil && links[0].Counters.Sent.Datagrams >= datagrams {
			return links[0]
		}
		if time.Now().After(deadline) {
			r.t.Fatalf("the emulator has not seen %d datagrams: %v %v", datagrams, links, err)
		}
	}
}

func (r *rig) send(text string) {
	conn := must(net.Dial("udp", r.admin.Network.Links[0].Via))
	defer conn.Close()
	must(conn.Write([]byte(text)))
}

// expect checks the next datagram at every replica of the far outpost.
func (r *rig) expect(text string) {
	r.t.Helper()
	buf := make([]byte, 2000)
	for slot, conn := range r.replicas[1] {
		_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
		if size, err := conn.Read(buf); err != nil || string(buf[:size]) != text {
			r.t.Fatalf("replica %d got %q, %v; want %q", slot+1, buf[:size], err, text)
		}
	}
}

func (r *rig) setDark(dark bool) {
	if err := r.control.Change(r.t.Context(), emulator.Change{Target: "earth-1>earth-2", Dark: &dark}); err != nil {
		r.t.Fatal(err)
	}
}

func TestBlackoutLosesOnlyWhatIsSentDuringIt(t *testing.T) {
	r := newRig(t, lossless(20*time.Second))
	r.start()
	r.send("before")
	r.awaitSent(1)
	r.setDark(true)
	r.send("during")
	r.awaitSent(2)
	r.expect("before")
	r.setDark(false)
	r.send(strings.Repeat("x", 3000))
	r.send("after")
	r.expect("after")
	if c := r.awaitSent(4).Counters; c.Dark != (emulator.Count{Datagrams: 1, Bytes: 6 + 28}) || c.Oversize.Datagrams != 1 || c.Carried.Datagrams != 2 {
		t.Errorf("%+v", c)
	}
}

func TestANamedReceiverGetsTheOnlyCopy(t *testing.T) {
	n := lossless(time.Second)
	n.Outposts[1].Receiver, n.Links[0].MTU = "to be placed", 600
	r := newRig(t, n)
	receiver := must(net.ListenPacket("udp", n.Outposts[1].Receiver)).(*net.UDPConn)
	defer receiver.Close()
	r.start()
	replicas := r.replicas[1]
	r.replicas[1] = []*net.UDPConn{receiver}
	for _, text := range []string{"first", strings.Repeat("x", 600-28)} {
		r.send(strings.Repeat("y", 600-27)) // over the MTU
		r.send(text)
		r.expect(text)
	}
	for _, replica := range replicas {
		must(receiver.WriteTo([]byte("by the receiver"), replica.LocalAddr()))
	}
	r.replicas[1] = replicas
	r.expect("by the receiver")
}

func TestASenderCanGoRoundANamedReceiver(t *testing.T) {
	n := lossless(time.Second)
	n.Outposts[1].Receiver = "to be placed"
	r := newRig(t, n)
	r.start()
	n = n.Clone()
	n.Outposts[0].Replicas[0].Link = "127.0.0.1:0" // the rig has the replica's own port
	socket := must(udp.Listen(n, 0, 0, slog.New(slog.DiscardHandler)))
	defer socket.Close()
	socket.Send(n.Links[0].ID(), 0, []byte("round the receiver"))
	socket.Flush()
	r.expect("round the receiver")
}

func TestDatagramsSentTogetherArriveApart(t *testing.T) {
	r := newRig(t, lossless(time.Second))
	r.start()
	var sent []string
	conn := must(net.Dial("udp", r.admin.Network.Links[0].Via))
	defer conn.Close()
	for i, size := range []int{1400, 1400, 1400, 7, 1400, 7, 7, 0, 0, 300, 300} {
		sent = append(sent, strings.Repeat(string(rune('a'+i)), size))
		must(conn.Write([]byte(sent[i])))
	}
	for _, text := range sent {
		r.expect(text)
	}
}

func TestFlightsAndWeatherOutlastAStop(t *testing.T) {
	r := newRig(t, lossless(time.Minute))
	stop := r.start()
	r.send("in flight")
	r.awaitSent(1)
	r.setDark(true)
	stop()
	r.start()
	if link := r.awaitSent(0); !link.Dark {
		t.Errorf("after a restart: %+v", link)
	}
	r.expect("in flight")
}

func TestATrueDelayAndRateOutlastAStopAndCanBeUndone(t *testing.T) {
	r := newRig(t, lossless(500*time.Hour))
	stop := r.start()
	change := func(delay time.Duration, rate int64) {
		if err := r.control.Change(t.Context(), emulator.Change{Target: "earth-1", Delay: &delay, Rate: &rate}); err != nil {
			t.Fatal(err)
		}
	}
	change(time.Second, 50_000)
	stop()
	r.start()
	r.send("far sooner than the file says")
	r.expect("far sooner than the file says")
	if now := r.awaitSent(1).Now; now != (emulator.Conditions{Lit: true, Delay: time.Second, Rate: 50_000}) {
		t.Errorf("after a restart: %+v", now)
	}
	change(0, 0)
	if l, now := r.admin.Network.Links[0], r.awaitSent(1).Now; now.Delay != l.Delay || now.Rate != l.Rate {
		t.Errorf("once undone: %+v", now)
	}
}

func TestActualContactsKeepMissionTimeAcrossAStop(t *testing.T) {
	r := newRig(t, lossless(time.Second))
	stop := r.start()
	const day = 24 * time.Hour
	anchor := must(folder.ReadAnchor(r.admin.Dir))
	pass := contacts.Contact{Link: r.admin.Network.Links[0].ID(), Start: anchor.Mission.Add(10 * day), End: anchor.Mission.Add(20 * day), Rate: 64_000}
	if err := r.control.Follow(t.Context(), must(contacts.New(anchor.Mission, []contacts.Contact{pass})), anchor); err != nil {
		t.Fatal(err)
	}
	r.send("before the pass")
	if link := r.awaitSent(1); link.Now.Lit || link.Counters.Dark.Datagrams != 1 {
		t.Errorf("before the pass: %+v", link)
	}
	stop()
	if err := folder.WriteAnchor(folder.EmulatorDir(r.admin.Root()), folder.Anchor{Mission: pass.Start, Wall: time.Now()}); err != nil {
		t.Fatal(err)
	}
	r.start()
	r.send("in the pass")
	r.expect("in the pass")
	if now, plan := r.awaitSent(1).Now, must(r.control.ActualContacts(t.Context())); now.Rate != pass.Rate || plan.Len() != 1 {
		t.Errorf("in the pass: %+v, with %d contacts", now, plan.Len())
	}
}

func TestControlRefusesStrangersAndNonsense(t *testing.T) {
	r := newRig(t, lossless(0))
	r.start()
	for _, token := range []string{"", must(r.admin.Token(0))} {
		request := must(http.NewRequest(http.MethodPost, "http://"+r.admin.Network.Emulator.Control+"/v1/links", strings.NewReader(`{"target":"earth-1","dark":true}`)))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != http.StatusUnauthorized {
			t.Errorf("with the token %q: %s", token, response.Status)
		}
	}
	for _, c := range []emulator.Change{{Target: "pluto", Dark: new(true)}, {Target: "earth-1", Dark: new(true), Loss: new(1.5)}, {Target: "earth-1", Dark: new(true), Rate: new(int64(-1))}} {
		if err := r.control.Change(t.Context(), c); err == nil {
			t.Errorf("%+v was accepted", c)
		}
	}
	if link := r.awaitSent(0); link.Dark {
		t.Error("a refused change took effect")
	}
}

// BenchmarkFullLinks fills the six slow links of the reference network for b.N
// wall milliseconds. Give it 30000x or more to have a whole light time in flight.
func BenchmarkFullLinks(b *testing.B) {
	r := newRig(b, network.Reference())
	r.start()
	n := r.admin.Network
	var received atomic.Uint64
	var mu sync.Mutex
	var delays []time.Duration // of earth-1>mars beyond light time, at one replica
	start := time.Now()
	for home, slot := range n.Slots() {
		conn := r.replicas[home][slot]
		_ = conn.SetReadBuffer(4 << 20)
		go func() {
			for buf := make([]byte, 2000); ; received.Add(1) {
				if _, err := conn.Read(buf); err != nil {
					return
				}
				if home == network.Mars && slot == 0 && buf[8] == byte(network.Earth1) {
					mu.Lock()
					delays = append(delays, n.Mission(time.Since(start)-time.Duration(binary.BigEndian.Uint64(buf)))-22*time.Minute)
					mu.Unlock()
				}
			}
		}()
	}
	var senders sync.WaitGroup
	for _, link := range n.Links[6:] {
		senders.Go(func() {
			conn := must(net.Dial("udp", link.Via))
			defer conn.Close()
			datagram := make([]byte, network.MaxDatagram)
			datagram[8] = byte(link.From)
			for sent := 0.0; time.Since(start) < time.Duration(b.N)*time.Millisecond; time.Sleep(5 * time.Millisecond) {
				for ; sent*1428*8 < n.Mission(time.Since(start)).Seconds()*float64(link.Rate); sent++ {
					binary.BigEndian.PutUint64(datagram, uint64(time.Since(start)))
					must(conn.Write(datagram))
				}
			}
		})
	}
	senders.Wait()
	var sent, carried, overflow, inFlight float64
	for _, l := range must(r.control.Links(b.Context())) {
		c := l.Counters
		sent, carried, overflow, inFlight = sent+float64(c.Sent.Datagrams), carried+float64(c.Carried.Datagrams), overflow+float64(c.Overflow.Datagrams), inFlight+float64(l.InFlightBytes)
	}
	b.ReportMetric(sent/time.Since(start).Seconds(), "in/s")
	b.ReportMetric(100*overflow/sent, "%overflow")
	b.ReportMetric(inFlight/1e6, "MB-in-flight")
	mu.Lock()
	defer mu.Unlock()
	if slices.Sort(delays); len(delays) > 0 {
		b.ReportMetric(100*float64(received.Load())/3/(carried-inFlight/network.MaxDatagram), "%delivered")
		b.ReportMetric(delays[len(delays)*99/100].Seconds(), "p99-excess-mission-s")
	}
}
