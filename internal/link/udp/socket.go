package udp

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/hosts"
	"meridian.example/meridian/internal/base/network"
)

// errorLasts is how long a failure to send is shown. It is longer than any pause between a link's
// datagrams.
const errorLasts = 15 * time.Second

// Socket is one replica's end of its outpost's links. The caller starts its links with Send and
// Flush, and runs Serve on a goroutine of its own.
type Socket struct {
	conn    *Conn
	home    entry.Outpost
	slot    network.Slot
	network atomic.Pointer[network.Network]
	// receiverHeard is when the last heartbeat came, or when a receiver was first expected.
	receiverHeard atomic.Pointer[time.Time]

	// These belong to the caller of Send and Flush.
	writer  *Writer
	queues  map[route]*queue
	waiting []*queue

	mu      sync.Mutex
	traffic map[entry.Outpost]Traffic
}

type route struct {
	link network.LinkID
	to   network.Destination
}

// queue is the datagrams that wait to go by one route.
type queue struct {
	route
	address     string
	headerBytes int
	datagrams   [][]byte
}

// Traffic is what a Socket has sent on one link.
type Traffic struct {
	Bytes    uint64 // that the kernel took, with their headers
	Errors   uint64 // datagrams that could not be sent
	Error    string // why, if that has happened lately
	failedAt time.Time
}

// Listen binds the link address of one replica.
func Listen(n *network.Network, home entry.Outpost, slot network.Slot, log *slog.Logger) (*Socket, error) {
	address := n.Outposts[home].Replicas[slot].Link
	conn, err := Open(address, log)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for links on %s: %w", address, err)
	}
	s := &Socket{conn: conn, home: home, slot: slot, queues: map[route]*queue{}, traffic: map[entry.Outpost]Traffic{}}
	s.writer = conn.NewWriter()
	s.writer.segments = false // a traffic shaper on the way to the link would queue or drop a whole run as one packet
	s.SetAddresses(n)
	return s, nil
}

// SetAddresses sends to the addresses in n from now on, as when a machine is replaced.
func (s *Socket) SetAddresses(n *network.Network) {
	for _, link := range n.Links {
		if link.From == s.home {
			hosts.Prepare(linkAddresses(n.Outposts[link.To])...)
		}
	}
	hosts.Prepare(linkAddresses(n.Outposts[s.home])...)
	if old := s.network.Load(); old == nil || !old.Outposts[s.home].HasReceiver() {
		s.receiverHeard.Store(new(time.Now()))
	}
	s.network.Store(n)
}

// Addresses is the network of the last call of SetAddresses.
func (s *Socket) Addresses() *network.Network { return s.network.Load() }

// linkAddresses lists an outpost's replicas by slot, and then its receivers.
func linkAddresses(o network.Outpost) (addresses []string) {
	for _, r := range o.Replicas {
		addresses = append(addresses, r.Link)
	}
	if o.Receiver != "" {
		addresses = append(addresses, o.Receiver)
	}
	for _, r := range o.Receivers {
		addresses = append(addresses, r.Address)
	}
	return addresses
}

func (s *Socket) addressOf(r route) string {
	n := s.network.Load()
	if link, _ := n.Link(r.link); link.Via != "" {
		return link.Via
	}
	return n.Outposts[r.link.To].AddressOf(r.to)
}

// Send queues one datagram for one address, and gives its size on the wire. Send and Flush take
// one caller at a time.
func (s *Socket) Send(link network.LinkID, to network.Destination, datagram []byte) (wireBytes int) {
	q := s.queues[route{link, to}]
	if q == nil {
		q = &queue{route: route{link, to}}
		s.queues[q.route] = q
	}
	if len(q.datagrams) == 0 {
		q.address, q.headerBytes = s.addressOf(q.route), network.HeaderBytes
		if address, _ := hosts.ForDatagrams(q.address); address.Addr().Is6() {
			q.headerBytes = network.IPv6HeaderBytes
		}
		s.waiting = append(s.waiting, q)
		s.askForDetour(q)
	}
	if q.datagrams = append(q.datagrams, datagram); len(q.datagrams) >= BatchSize {
		s.Flush()
	}
	return len(datagram) + q.headerBytes
}

// Detour is what a sender tells the emulator to have a link's datagrams go round the far outpost's receiver.
// It never crosses the link.
const Detour = "\x01detour"

// askForDetour precedes a run of datagrams for a replica, if the emulator would hand them to a named receiver.
func (s *Socket) askForDetour(q *queue) {
	n := s.network.Load()
	if link, _ := n.Link(q.link); link.Via != "" && q.to != network.ToReceiver && n.Outposts[link.To].Receiver != "" {
		_, _ = s.writer.Write([][]byte{[]byte(Detour)}, q.address) // it is logged, and the datagrams will fail alike
	}
}

// Flush sends what is queued. A datagram that can't be sent is counted, and lost like any other.
func (s *Socket) Flush() {
	for _, q := range s.waiting {
		sent, err := s.writer.Write(q.datagrams, q.address)
		s.count(q, sent, err)
		clear(q.datagrams)
		q.datagrams = q.datagrams[:0]
	}
	s.waiting = s.waiting[:0]
}

func (s *Socket) count(q *queue, sent int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.traffic[q.link.To]
	for _, d := range q.datagrams[:sent] {
		t.Bytes += uint64(len(d) + q.headerBytes)
	}
	if err != nil {
		t.Errors += uint64(len(q.datagrams) - sent)
		t.Error, t.failedAt = fmt.Sprintf("cannot send to %s: %v", q.address, err), time.Now()
	}
	s.traffic[q.link.To] = t
}

// Traffic is what has been sent on the link to an outpost.
func (s *Socket) Traffic(to entry.Outpost) Traffic {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.traffic[to]
	if time.Since(t.failedAt) > errorLasts {
		t.Error = ""
	}
	return t
}

// ReceiverSilent reports whether this replica has a receiver that it doesn't hear.
func (s *Socket) ReceiverSilent() bool {
	return s.network.Load().Outposts[s.home].ReceiverOf(s.slot) != "" && time.Since(*s.receiverHeard.Load()) > silentAfter
}

// Serve hands each datagram to deliver, which must not keep it, until Close. If deliver finds it
// authentic and new, and it came straight from a link, the outpost's other replicas get a copy.
//
// A copy is known by its source address. If that is hidden, as by address translation, it is
// copied once more by each replica, and then dropped as a repeat.
func (s *Socket) Serve(deliver func(datagram []byte) (fresh bool)) {
	w := s.conn.NewWriter()
	var copies [][]byte
	var local []netip.AddrPort
	s.conn.Serve(func(batch []Datagram) {
		n := s.network.Load()
		addresses := linkAddresses(n.Outposts[s.home])
		copies, local = copies[:0], local[:0]
		for _, name := range addresses {
			address, _ := hosts.ForDatagrams(name)
			local = append(local, address)
		}
		for _, d := range batch {
			if isHeartbeat(d.Bytes) {
				// A receiver that has left the file may still run.
				if receiver := n.Outposts[s.home].ReceiverOf(s.slot); receiver != "" && (d.From == local[slices.Index(addresses, receiver)] || bytes.Equal(d.Bytes, heartbeatOf(receiver))) {
					s.receiverHeard.Store(new(time.Now()))
				}
			} else if deliver(d.Bytes) && !slices.Contains(local, d.From) {
				copies = append(copies, d.Bytes)
			}
		}
		if len(copies) == 0 || n.Emulator != nil { // the emulator always delivers through a receiver
			return
		}
		for slot := range n.Outposts[s.home].Listed().All() {
			if slot != s.slot {
				_, _ = w.Write(copies, addresses[slot]) // it is logged, and must not cost the others their copies
			}
		}
	})
}

// Close ends Serve and frees the port.
func (s *Socket) Close() error { return s.conn.Close() }

// Beside gives a function that sends single datagrams outside any link, for one caller at a time.
func (s *Socket) Beside() func(address string, datagram []byte) {
	w := s.conn.NewWriter()
	return func(address string, datagram []byte) { _, _ = w.Write([][]byte{datagram}, address) } // a failure is logged
}
