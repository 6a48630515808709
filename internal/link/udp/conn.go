// Package udp carries link datagrams. A Socket is a replica's end of its links, and a Receiver
// stands at an outpost's ground station and copies what arrives to the replicas. The emulator
// builds on the same Conn and Writer.
package udp

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/base/network"
)

const (
	// BatchSize is the most datagrams in one read.
	BatchSize = 64
	// bufferBytes is asked of the kernel, which may grant less (net.core.rmem_max). What overflows
	// counts as loss on the link.
	bufferBytes = 32 << 20
	// controlBytes has room for a timestamp.
	controlBytes = 64
)

// Conn is a bound UDP socket that can send to both IPv4 and IPv6 addresses.
type Conn struct {
	*net.UDPConn
	log      *slog.Logger
	batched  *ipv4.PacketConn // its batch calls serve IPv6 too
	bound    netip.Addr
	segments bool

	mu     sync.Mutex
	other  *Conn // for the IP version that the bound address can't reach; opened when first needed
	closed bool
}

// Open binds a socket in order to be reached at a host:port.
func Open(address string, log *slog.Logger) (*Conn, error) {
	return open("udp", network.ListenAddress(address), log)
}

func open(protocol, address string, log *slog.Logger) (*Conn, error) {
	packets, err := net.ListenPacket(protocol, address)
	if err != nil {
		return nil, err
	}
	c := &Conn{UDPConn: packets.(*net.UDPConn), log: log, batched: ipv4.NewPacketConn(packets)}
	c.bound = c.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
	if err := c.Configure(func(fd int) { growBuffers(fd); c.segments = canSegment(fd) }); err != nil {
		return nil, errors.Join(err, packets.Close())
	}
	return c, nil
}

// Configure gives set the socket's file descriptor.
func (c *Conn) Configure(set func(fd int)) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { set(int(fd)) })
}

// growBuffers halves the size that it asks for until one is granted, because macOS refuses a size
// that Linux would clamp.
func growBuffers(fd int) {
	for _, option := range bufferOptions {
		for size := bufferBytes; size >= 1<<18; size /= 2 {
			if unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, size) == nil {
				break
			}
		}
	}
}

// reaching gives the socket from which an address can be reached.
func (c *Conn) reaching(to netip.Addr) (_ *Conn, err error) {
	if c.bound.Is4() == to.Is4() || c.bound == netip.IPv6Unspecified() {
		return c, nil
	}
	protocol, version := "udp6", "IPv6"
	if to.Is4() {
		protocol, version = "udp4", "IPv4"
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, net.ErrClosed
	}
	if c.other == nil {
		if c.other, err = open(protocol, ":0", c.log); err != nil {
			return nil, fmt.Errorf("this machine has no %s: %w", version, err)
		}
	}
	return c.other, nil
}

// Datagram is one that has arrived.
type Datagram struct {
	// Bytes is cut off one byte beyond network.MaxDatagram, so that a longer one shows as such.
	Bytes   []byte
	From    netip.AddrPort
	Control []byte // its control messages
}

// Serve hands each batch of datagrams to take, which must not keep them, until Close.
func (c *Conn) Serve(take func([]Datagram)) {
	messages, batch := make([]ipv4.Message, BatchSize), make([]Datagram, BatchSize)
	for i := range messages {
		messages[i] = ipv4.Message{Buffers: [][]byte{make([]byte, network.MaxDatagram+1)}, OOB: make([]byte, controlBytes)}
	}
	for {
		n, err := c.batched.ReadBatch(messages, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			c.log.Warn("cannot read from the link socket", "err", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		for i, m := range messages[:n] {
			from, _ := m.Addr.(*net.UDPAddr)
			batch[i] = Datagram{m.Buffers[0][:m.N], plainAddress(from), m.OOB[:m.NN]}
		}
		take(batch[:n])
	}
}

// Close ends Serve and frees the port.
func (c *Conn) Close() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed = true; c.other != nil {
		err = c.other.Close()
	}
	return errors.Join(err, c.UDPConn.Close())
}

// plainAddress gives an IPv4 address in its own form, not mapped into IPv6.
func plainAddress(address *net.UDPAddr) netip.AddrPort {
	a := address.AddrPort()
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}
