package tcp

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// maxHandshakes bounds the connections that have not yet shown a certificate.
const maxHandshakes = 64

// arrivals counts, by lane, the reads that left a message unfinished.
type arrivals [raftgroup.Lanes]atomic.Uint64

var _ raftgroup.ArrivalCounter = (*Transport)(nil)

// Arriving implements raftgroup.ArrivalCounter.
func (t *Transport) Arriving(from network.Slot, lane raftgroup.Lane) uint64 {
	return t.arriving[from][lane].Load()
}

// Serve passes what arrives to r, in the background, until Close.
func (t *Transport) Serve(r Receiver) {
	handshakes := make(chan struct{}, maxHandshakes)
	t.running.Go(func() {
		for {
			conn, err := t.config.Listener.Accept()
			if err != nil {
				if errors.Is(err, net.ErrClosed) || !sleep(t.ctx, redialAfter) {
					return
				}
				continue
			}
			if len(handshakes) == maxHandshakes {
				t.filled.Add(1)
			}
			handshakes <- struct{}{}
			filled := t.filled.Load()
			t.running.Go(func() { t.serve(conn, r, handshakes, filled) })
		}
	})
}

func (t *Transport) serve(raw net.Conn, r Receiver, handshakes <-chan struct{}, filled uint64) {
	ctx, hangUp := context.WithCancel(t.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn := tls.Server(raw, t.config.Credentials.PeerServer())
	from, err := t.identify(ctx, conn, filled)
	<-handshakes
	if err != nil {
		t.config.Log.Debug("refused a connection", "from", raw.RemoteAddr(), "error", err)
		return
	}
	t.running.Go(func() {
		for sleep(ctx, loop.OnBeat(keepAliveEvery)) {
			if t.ended(conn) {
				hangUp()
			}
			if _, err := conn.Write([]byte{t.keepAliveFor(from, r)}); err != nil {
				return
			}
		}
	})
	line := delayLine{deliver: func(msg []byte) { r.Deliver(from, msg) }}
	err = readFrames(bufio.NewReaderSize(conn, bufferSize), func(begun []byte) {
		if !t.faults.Load().Deaf.Has(from) {
			t.arriving[from][raftgroup.LaneOfLong(begun)].Add(1)
		}
	}, func(msg []byte) {
		if f := t.faults.Load(); !f.Deaf.Has(from) {
			line.pass(msg, f.delay(from))
		}
	})
	line.drain()
	if errors.Is(err, disk.ErrVersion) {
		t.config.Log.Error("refused another replica", "slot", from, "error", err)
		sleep(ctx, deadAfter) // or its next try would fill the log
	}
	if !t.faults.Load().Deaf.Has(from) && !t.ended(conn) { // a peer that has a new certificate dials again, so there is no call for an election
		r.PeerDown(from)
	}
}

// ended reports whether a rotation of keys has ended the far end's certificate since the handshake.
func (t *Transport) ended(conn *tls.Conn) bool {
	_, err := t.config.Credentials.PeerSlot(conn.ConnectionState())
	return err != nil
}

// identify lets a handshake outlast connectTimeout only until another connection has had to wait.
func (t *Transport) identify(ctx context.Context, conn *tls.Conn, filled uint64) (network.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, slowestHandshake)
	defer cancel()
	t.running.Go(func() {
		for wait := connectTimeout; sleep(ctx, wait); wait = keepAliveEvery {
			if t.filled.Load() != filled {
				cancel()
			}
		}
	})
	if err := conn.HandshakeContext(ctx); err != nil {
		return 0, err
	}
	return t.config.Credentials.PeerSlot(conn.ConnectionState())
}

// readFrames reads one connection to its end. Each message is a new slice. While one comes in parts, it calls arriving with what it has.
func readFrames(in io.Reader, arriving, deliver func([]byte)) error {
	var header [4]byte
	if _, err := io.ReadFull(in, header[:1]); err != nil {
		return err
	}
	if err := disk.CheckVersion("the connection", header[0], version); err != nil {
		return err
	}
	for {
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return err
		}
		size := binary.LittleEndian.Uint32(header[:])
		if size > raftgroup.MaxMessage {
			return fmt.Errorf("a message of %d bytes is too long", size)
		}
		msg := make([]byte, size)
		for have := 0; have < len(msg); {
			if have > 0 {
				arriving(msg[:have])
			}
			n, err := io.ReadAtLeast(in, msg[have:], 1)
			if have += n; err != nil {
				return err
			}
		}
		deliver(msg)
	}
}

// cause leaves out the port numbers, so that a repeated failure reads the same.
func cause(err error) string {
	if op, ok := errors.AsType[*net.OpError](err); ok {
		err = op.Err
	}
	return err.Error()
}
