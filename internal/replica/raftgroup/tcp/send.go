package tcp

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/hosts"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
)

const messageOverhead = 256

// sender is one lane to one peer.
type sender struct {
	transport *Transport
	slot      network.Slot
	lane      raftgroup.Lane
	wake      chan struct{}
	socket    atomic.Pointer[net.TCPConn]
	// keepAlive is the last that came, or 0 while there is no connection.
	keepAlive atomic.Uint32
	// dropped says that the slot was last given an empty address.
	dropped atomic.Bool
	// share has the queue and the batch that is being written.
	share *memory.Share
	// ranOut is how long the last handshake was given, if that was too short. Only the lane's goroutine uses it.
	ranOut time.Duration

	mu      sync.Mutex
	address string
	// started is set once the slot has had an address. Until then it costs nothing.
	started bool
	hangUp  context.CancelFunc
	queue   [][]byte
	queued  int64
	// idle is set while the connection is open and its goroutine is not writing.
	idle *writer
}

// A message of up to maxDirect bytes is written by its caller if the lane is idle. Waking the lane's
// goroutine would take longer than that (journal/wake-ups.md).
const maxDirect = 8 << 10

func (s *sender) enqueue(msg []byte) {
	s.mu.Lock()
	if s.address == "" {
		s.mu.Unlock()
		return
	}
	if s.idle != nil && len(s.queue) == 0 && len(msg) <= maxDirect {
		if s.idle.sendNow(msg) {
			s.mu.Unlock()
			return
		}
		s.idle = nil
	} else if len(s.queue) == 0 || !s.share.Over() {
		s.queue = append(s.queue, msg)
		s.queued += int64(len(msg) + messageOverhead)
		s.share.Add(int64(len(msg) + messageOverhead))
	}
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// take removes and returns the queued messages, and takes the writer back. The queue reuses the memory of spent.
func (s *sender) take(spent [][]byte) [][]byte {
	clear(spent)
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := s.queue
	s.share.Hold(s.queued)
	s.queue, s.queued, s.idle = spent[:0], 0, nil
	return batch
}

func (s *sender) moveTo(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped.Store(address == "")
	if s.address != address && s.hangUp != nil {
		s.hangUp()
	}
	if s.address = address; address != "" && !s.started {
		s.started, s.share = true, s.transport.config.Memory.Share(memory.Outbound)
		s.transport.running.Go(s.run)
	}
}

// run keeps a connection open even while it is idle, so that a new leader
// doesn't have to wait for one.
func (s *sender) run() {
	t := s.transport
	var logged string
	for {
		ctx, hangUp := context.WithCancel(t.ctx)
		s.mu.Lock()
		address := s.address
		s.hangUp = hangUp
		s.mu.Unlock()
		err := s.connect(ctx, address)
		hangUp()
		if s.lane == raftgroup.LaneControl && address != "" && t.ctx.Err() == nil && cause(err) != logged {
			logged = cause(err)
			t.config.Log.Warn("no connection to another replica", "slot", s.slot, "address", address, "error", err)
		}
		s.take(nil) // stale by the time there is a connection
		// Dial again when there is something to send, so a dead peer costs little.
		if !sleep(t.ctx, redialAfter) {
			return
		}
		select {
		case <-s.wake:
		case <-time.After(keepAliveEvery):
		case <-t.ctx.Done():
			return
		}
	}
}

// connect sends on one connection until that fails.
func (s *sender) connect(ctx context.Context, address string) error {
	if address == "" {
		return net.ErrClosed
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	conn, err := hosts.Within(connectTimeout)(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	socket := &socket{TCPConn: conn.(*net.TCPConn)}
	secure := tls.Client(socket, s.transport.config.Credentials.PeerClient(s.slot))
	if err := s.handshake(ctx, secure); err != nil {
		return err
	}
	if err := socket.stopWaiting(); err != nil {
		return err
	}
	s.socket.Store(socket.TCPConn)
	s.transport.running.Go(func() { fail(s.awaitKeepAlives(secure)) })
	return s.write(ctx, &writer{bufio.NewWriterSize(secure, bufferSize), socket})
}

func (s *sender) handshake(ctx context.Context, conn *tls.Conn) error {
	patience := min(max(2*s.ranOut, connectTimeout), slowestHandshake)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := conn.HandshakeContext(ctx)
	if s.ranOut = 0; errors.Is(err, context.DeadlineExceeded) {
		s.ranOut = patience
	}
	return err
}

// write sends what is queued, and lends w to enqueue whenever it has sent all of that.
func (s *sender) write(ctx context.Context, w *writer) error {
	_ = w.WriteByte(version)
	var batch [][]byte
	for {
		batch = s.take(batch)
		if err := w.send(batch); err != nil {
			return err
		}
		clear(batch)
		s.mu.Lock()
		s.idle = w
		s.share.Hold(s.queued)
		s.mu.Unlock()
		select {
		case <-s.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// writer frames messages for one connection. A bufio.Writer keeps its first error for Flush.
type writer struct {
	*bufio.Writer
	socket *socket
}

func (w *writer) begin(msg []byte) {
	_, _ = w.Write(binary.LittleEndian.AppendUint32(w.AvailableBuffer(), uint32(len(msg))))
}

// send waits until the kernel has taken the messages.
func (w *writer) send(batch [][]byte) error {
	for _, msg := range batch {
		w.begin(msg)
		for part := range slices.Chunk(msg, bufferSize) {
			_, _ = w.Write(part)
			if err := w.socket.drain(); err != nil {
				return err
			}
		}
	}
	return errors.Join(w.Flush(), w.socket.drain())
}

// sendNow never waits, and reports whether it has left nothing for send to do.
func (w *writer) sendNow(msg []byte) bool {
	w.begin(msg)
	_, _ = w.Write(msg)
	return w.Flush() == nil && len(w.socket.unsent) == 0
}

// awaitKeepAlives stops counting them once the far end's certificate has ended. That leaves a true peer
// time to hang up first, since it would take our hanging up for a crash.
func (s *sender) awaitKeepAlives(conn *tls.Conn) error {
	defer s.keepAlive.Store(0)
	buf := make([]byte, 16)
	for heard := time.Now(); ; {
		if !s.transport.ended(conn) {
			heard = time.Now()
		}
		if err := conn.SetReadDeadline(heard.Add(deadAfter)); err != nil {
			return err
		}
		n, err := conn.Read(buf)
		if err != nil {
			return err
		}
		s.keepAlive.Store(uint32(buf[n-1]))
	}
}
