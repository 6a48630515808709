package udp

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"meridian.example/meridian/internal/base/hosts"
)

const (
	// maxSegments keeps a run of full datagrams under the 64 kB of one UDP write.
	maxSegments = 44
	// warnEvery is the least time between two warnings about one address.
	warnEvery = 10 * time.Second
)

// Writer sends datagrams in batches, and logs failures. It takes one caller at a time.
type Writer struct {
	conn *Conn
	// segments says that the kernel takes a run of datagrams of one size as
	// one write, and cuts it up again itself.
	segments bool
	batch    []ipv4.Message
	warned   map[string]time.Time
}

// NewWriter makes a Writer for a local network. It makes as few trips through the kernel's network
// stack as it can.
func (c *Conn) NewWriter() *Writer {
	return &Writer{conn: c, segments: c.segments, warned: map[string]time.Time{}}
}

// Write sends datagrams to a host:port. It stops at the first failure, and says how many were sent.
func (w *Writer) Write(datagrams [][]byte, address string) (sent int, err error) {
	to, err := hosts.ForDatagrams(address)
	if err == nil {
		sent, err = w.write(datagrams, to)
	}
	if err != nil && !errors.Is(err, net.ErrClosed) && time.Since(w.warned[address]) >= warnEvery {
		w.warned[address] = time.Now()
		w.conn.log.Warn("cannot send datagrams", "to", address, "err", err)
	}
	return sent, err
}

func (w *Writer) write(datagrams [][]byte, to netip.AddrPort) (sent int, err error) {
	conn, err := w.conn.reaching(to.Addr())
	if err != nil {
		return 0, err
	}
	w.pack(datagrams, net.UDPAddrFromAddrPort(to))
	for rest := w.batch; len(rest) > 0; {
		n, err := conn.batched.WriteBatch(rest, 0)
		if err != nil && len(rest[0].Buffers) > 1 && cannotSegment(err) {
			w.segments = false
			more, err := w.write(datagrams[sent:], to)
			return sent + more, err
		}
		if err != nil {
			return sent, err
		}
		for _, m := range rest[:n] {
			sent += len(m.Buffers)
		}
		rest = rest[n:]
	}
	return sent, nil
}

// cannotSegment recognizes a small MTU and a device without checksum offload.
func cannotSegment(err error) bool {
	return errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EMSGSIZE) || errors.Is(err, syscall.EIO)
}

func (w *Writer) pack(datagrams [][]byte, to net.Addr) {
	w.batch = w.batch[:0]
	for len(datagrams) > 0 {
		size, run := len(datagrams[0]), 1
		for w.segments && size > 0 && run < min(len(datagrams), maxSegments) && len(datagrams[run]) == size {
			run++
		}
		m := ipv4.Message{Buffers: datagrams[:run], Addr: to}
		if run > 1 {
			m.OOB = segmentControl(size)
		}
		w.batch, datagrams = append(w.batch, m), datagrams[run:]
	}
}
