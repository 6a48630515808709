package udp

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
)

var (
	quiet = slog.New(slog.DiscardHandler)
	there = network.LinkID{From: 0, To: 1}
)

// pair is two outposts of three replicas, with real sockets.
type pair struct {
	t       *testing.T
	net     *network.Network
	sockets []*Socket
	heard   [3]chan string // at the far outpost, by slot
}

// newPair gives the near replicas ports at one host, and the far ones at another. A datagram that
// begins with "forged" is not authentic.
func newPair(t *testing.T, near, far string, log *slog.Logger) *pair {
	p := &pair{t: t, net: network.Scaled(2, 3)}
	for home, slot := range p.net.Slots() {
		n := network.Scaled(2, 3)
		for home, slot := range n.Slots() {
			n.Outposts[home].Replicas[slot].Link = net.JoinHostPort([]string{near, far}[home], "0")
		}
		s, err := Listen(n, home, slot, log)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.Close() })
		p.sockets, p.net.Outposts[home].Replicas[slot].Link = append(p.sockets, s), s.conn.LocalAddr().String()
	}
	p.share()
	for slot, s := range p.sockets[3:] {
		p.heard[slot] = make(chan string, 100)
		go s.Serve(func(d []byte) bool {
			p.heard[slot] <- string(d)
			return !bytes.HasPrefix(d, []byte("forged"))
		})
	}
	return p
}

func (p *pair) share() {
	for _, s := range p.sockets {
		s.SetAddresses(p.net.Clone())
	}
}

func (p *pair) send(to network.Destination, text string) int {
	defer p.sockets[0].Flush()
	return p.sockets[0].Send(there, to, []byte(text))
}

// expect checks the next datagram at some of the far replicas.
func (p *pair) expect(text string, slots ...int) {
	p.t.Helper()
	for _, slot := range slots {
		select {
		case got := <-p.heard[slot]:
			if got != text {
				p.t.Fatalf("replica %d heard %q, want %q", slot+1, got, text)
			}
		case <-time.After(time.Minute):
			p.t.Fatalf("replica %d did not hear %q", slot+1, text)
		}
	}
}

func (p *pair) addReceiver() *Receiver {
	const home = 1
	r, err := NewReceiver("127.0.0.1:0", p.net.Outposts[home].Replicas, quiet)
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { r.Close() })
	go r.Copy()
	p.net.Outposts[home].Receiver = r.LocalAddr().String()
	p.share()
	return r
}

func TestEveryReplicaGetsOneCopyOfOneDatagram(t *testing.T) {
	p := newPair(t, "127.0.0.1", "127.0.0.1", quiet)
	p.send(1, "forged")
	p.send(1, "straight")
	p.expect("forged", 1)
	p.expect("straight", 0, 1, 2)
	p.addReceiver()
	for _, text := range []string{"by the receiver", "and no copy of that"} {
		p.send(network.ToReceiver, text)
		p.expect(text, 0, 1, 2)
	}
	if got, want := p.sockets[0].Traffic(1), uint64(6+8+15+19+4*28); got != (Traffic{Bytes: want}) {
		t.Errorf("sent %+v, want %d bytes", got, want)
	}
	if _, err := Listen(p.net, 0, 0, quiet); err == nil || !strings.Contains(err.Error(), p.net.Outposts[0].Replicas[0].Link) {
		t.Errorf("a busy port gave %v", err)
	}
}

func TestALinkWithAViaAddressSendsOnlyThere(t *testing.T) {
	p := newPair(t, "127.0.0.1", "127.0.0.1", quiet)
	p.net.Emulator, p.net.Links[0].Via = &network.Emulator{}, p.net.Outposts[1].Replicas[2].Link // this socket stands in for the emulator's
	p.share()
	for _, to := range []network.Destination{network.ToReceiver, 0, 1} {
		p.send(to, "emulated")
		p.expect("emulated", 2)
	}
	p.net.Links[0].Via = ""
	p.share()
	for slot := range 3 {
		p.send(network.Destination(slot), "direct")
		p.expect("direct", slot)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func TestReplicasKnowWhetherTheirReceiverRuns(t *testing.T) {
	t.Parallel()
	p := newPair(t, "127.0.0.1", "127.0.0.1", quiet)
	r, far := p.addReceiver(), p.sockets[3]
	await(t, "silence", far.ReceiverSilent)
	if p.sockets[0].ReceiverSilent() {
		t.Error("an outpost without a receiver misses one")
	}
	go r.SendHeartbeats(t.Context())
	await(t, "a heartbeat", func() bool { return !far.ReceiverSilent() })
	p.send(network.ToReceiver, "no heartbeat reaches the links")
	p.expect("no heartbeat reaches the links", 0, 1, 2)
}

func TestOnlyTheReceiverInTheFileCountsAsRunning(t *testing.T) {
	t.Parallel()
	p := newPair(t, "127.0.0.1", "127.0.0.1", quiet)
	old, far := p.addReceiver(), p.sockets[3]
	go old.SendHeartbeats(t.Context())
	current := p.addReceiver()
	await(t, "silence", far.ReceiverSilent)

	// Its heartbeats count though they come from another address, as they do through address translation.
	current.address, p.net.Outposts[1].Receiver = "127.0.0.1:1", "127.0.0.1:1"
	p.share()
	go current.SendHeartbeats(t.Context())
	await(t, "a heartbeat", func() bool { return !far.ReceiverSilent() })
}

func TestIPv4AndIPv6ReachEachOther(t *testing.T) {
	probe, err := net.ListenPacket("udp", "[::1]:0")
	if err != nil {
		t.Skip("this machine has no IPv6")
	}
	probe.Close()
	for _, c := range []struct {
		near, far string
		header    int
	}{{"127.0.0.1", "::1", 48}, {"::1", "127.0.0.1", 28}, {"::1", "::1", 48}} {
		p := newPair(t, c.near, c.far, quiet)
		if got := p.send(0, "hello"); got != 5+c.header {
			t.Errorf("%+v: charged %d bytes", c, got)
		}
		p.expect("hello", 0, 1, 2)
	}
}

func TestSendErrorsAreCountedAndLogged(t *testing.T) {
	var log bytes.Buffer
	p := newPair(t, "127.0.0.1", "127.0.0.1", slog.New(slog.NewTextHandler(&log, nil)))
	for range 2 {
		p.send(0, strings.Repeat("x", 1<<16)) // no UDP datagram is this long
	}
	address, got := p.net.Outposts[1].Replicas[0].Link, p.sockets[0].Traffic(1)
	if got.Bytes != 0 || got.Errors != 2 || !strings.Contains(got.Error, "cannot send to "+address) || !strings.Contains(got.Error, "too long") {
		t.Errorf("%+v", got)
	}
	if strings.Count(log.String(), address+" ") != 1 {
		t.Errorf("the log has: %s", &log)
	}
}
