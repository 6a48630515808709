package tcp

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/replica/raftgroup"
)

// maxQueued bounds a lane's queue. It is above what Raft has in flight, so
// only a peer that has stopped reading loses messages.
const (
	maxQueued       = 12 << 20
	messageOverhead = 256
)

// sender is one lane to one peer.
type sender struct {
	transport *Transport
	slot      int
	lane      raftgroup.Lane
	wake      chan struct{}
	socket    atomic.Pointer[net.TCPConn]

	mu      sync.Mutex
	address string
	hangUp  context.CancelFunc
	queue   [][]byte
	queued  int
}

func (s *sender) enqueue(msg []byte) {
	s.mu.Lock()
	if s.queued < maxQueued {
		s.queue = append(s.queue, msg)
		s.queued += len(msg) + messageOverhead
	}
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// take removes and returns the queued messages. The queue reuses the memory of spent.
func (s *sender) take(spent [][]byte) [][]byte {
	clear(spent)
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := s.queue
	s.queue, s.queued = spent[:0], 0
	return batch
}

func (s *sender) moveTo(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.address != address && s.hangUp != nil {
		s.hangUp()
	}
	s.address = address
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
		dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout}, Config: t.config.Credentials.PeerClient(s.slot)}
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			err = s.write(ctx, conn.(*tls.Conn))
		}
		hangUp()
		if s.lane == raftgroup.LaneControl && t.ctx.Err() == nil && cause(err) != logged {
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

// write sends the queue until the connection fails, and then closes it.
func (s *sender) write(ctx context.Context, conn *tls.Conn) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s.socket.Store(conn.NetConn().(*net.TCPConn))
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	s.transport.running.Go(func() { fail(awaitKeepAlives(conn)) })

	// A bufio.Writer keeps its first error for Flush.
	out := bufio.NewWriterSize(conn, bufferSize)
	_ = out.WriteByte(version)
	var batch [][]byte
	for {
		batch = s.take(batch)
		for _, msg := range batch {
			_, _ = out.Write(binary.LittleEndian.AppendUint32(out.AvailableBuffer(), uint32(len(msg))))
			_, _ = out.Write(msg)
		}
		clear(batch)
		if err := out.Flush(); err != nil {
			return err
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func awaitKeepAlives(conn net.Conn) error {
	buf := make([]byte, 16)
	for {
		if err := conn.SetReadDeadline(time.Now().Add(deadAfter)); err != nil {
			return err
		}
		if _, err := conn.Read(buf); err != nil {
			return err
		}
	}
}
