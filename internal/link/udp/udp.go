// Package udp carries a replica's link datagrams over one UDP socket.
//
// The caller opens a Socket, starts its links with the socket's Send and Flush,
// and runs Serve on a goroutine of its own.
package udp

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

const (
	batchSize = 64
	// bufferBytes is asked of the kernel, which may grant less
	// (net.core.rmem_max). What overflows counts as loss on the link.
	bufferBytes = 16 << 20
	// resolveEvery is how often host names are looked up again.
	resolveEvery = 10 * time.Second
)

// Socket is one replica's end of its outpost's links.
type Socket struct {
	conn    *net.UDPConn
	batched *ipv4.PacketConn // its batch calls serve IPv6 too
	log     *slog.Logger
	home    entry.Outpost
	moves   chan map[network.LinkID][]string // each link's addresses by name
	targets atomic.Pointer[map[network.LinkID][]*net.UDPAddr]
	queue   []ipv4.Message
	closed  chan struct{}
	close   sync.Once
}

// Listen binds the link address of one replica.
func Listen(n *network.Network, home entry.Outpost, slot int, log *slog.Logger) (*Socket, error) {
	address := n.Outposts[home].Replicas[slot].Link
	packets, err := net.ListenPacket("udp", network.ListenAddress(address))
	if err != nil {
		return nil, fmt.Errorf("cannot listen for links on %s: %w", address, err)
	}
	conn := packets.(*net.UDPConn)
	for size := bufferBytes; size >= 1<<18; size /= 2 { // some systems refuse a size that others would cap
		if conn.SetReadBuffer(size) == nil && conn.SetWriteBuffer(size) == nil {
			break
		}
	}
	s := &Socket{
		conn: conn, batched: ipv4.NewPacketConn(conn), log: log,
		home: home, moves: make(chan map[network.LinkID][]string), closed: make(chan struct{}),
	}
	s.targets.Store(&map[network.LinkID][]*net.UDPAddr{})
	go s.keepResolving(s.namesIn(n))
	return s, nil
}

func (s *Socket) namesIn(n *network.Network) map[network.LinkID][]string {
	names := map[network.LinkID][]string{}
	for _, link := range n.Links {
		switch {
		case link.From != s.home:
		case link.Via != "":
			names[link.ID()] = []string{link.Via}
		default:
			for _, r := range n.Outposts[link.To].Replicas {
				names[link.ID()] = append(names[link.ID()], r.Link)
			}
		}
	}
	return names
}

// SetAddresses sends to the addresses in n from now on, as when a machine is replaced.
func (s *Socket) SetAddresses(n *network.Network) {
	select {
	case s.moves <- s.namesIn(n):
	case <-s.closed:
	}
}

// keepResolving runs apart from sending, so that a name server that is down
// stops neither a start nor the other links.
func (s *Socket) keepResolving(addresses map[network.LinkID][]string) {
	known := map[string]*net.UDPAddr{}
	for {
		targets := map[network.LinkID][]*net.UDPAddr{}
		for id, names := range addresses {
			for _, name := range names {
				if address, err := net.ResolveUDPAddr("udp", name); err == nil {
					known[name] = address
				} else if known[name] == nil {
					s.log.Warn("cannot resolve a link's address", "address", name, "err", err)
					continue
				}
				targets[id] = append(targets[id], known[name])
			}
		}
		s.targets.Store(&targets)
		select {
		case <-s.closed:
			return
		case addresses = <-s.moves:
		case <-time.After(resolveEvery):
		}
	}
}

// Send queues a datagram for the link's emulator, or else for every replica at
// its far end. Send and Flush take one caller at a time.
func (s *Socket) Send(link network.LinkID, datagram []byte) {
	buffers := [][]byte{datagram}
	for _, to := range (*s.targets.Load())[link] {
		s.queue = append(s.queue, ipv4.Message{Buffers: buffers, Addr: to})
	}
	if len(s.queue) >= batchSize {
		s.Flush()
	}
}

// Flush sends what is queued. A datagram that can't be sent is lost like any other.
func (s *Socket) Flush() {
	for rest := s.queue; len(rest) > 0; {
		n, _ := s.batched.WriteBatch(rest, 0)
		rest = rest[max(n, 1):]
	}
	clear(s.queue)
	s.queue = s.queue[:0]
}

// Serve hands each datagram to deliver, which must not keep it, until Close.
func (s *Socket) Serve(deliver func(datagram []byte)) {
	messages := make([]ipv4.Message, batchSize)
	for i := range messages {
		// One byte more than is allowed, so that a longer datagram shows as such.
		messages[i].Buffers = [][]byte{make([]byte, network.MaxDatagram+1)}
	}
	for {
		n, err := s.batched.ReadBatch(messages, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.log.Warn("cannot read from the link socket", "err", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		for _, m := range messages[:n] {
			deliver(m.Buffers[0][:m.N])
		}
	}
}

// Close ends Serve and frees the port.
func (s *Socket) Close() error {
	s.close.Do(func() { close(s.closed) })
	return s.conn.Close()
}
