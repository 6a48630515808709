package udp

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/hosts"
	"meridian.example/meridian/internal/base/network"
)

// These are in wall time. Replicas take their receiver for dead after ten missed heartbeats.
const (
	heartbeatEvery = 200 * time.Millisecond
	silentAfter    = 10 * heartbeatEvery
)

// heartbeat begins what a receiver tells its replicas to show that it runs.
var heartbeat = []byte("\x01receiver")

// heartbeatOf is a heartbeat that names the receiver's address in the network file, which address translation
// may hide. It is shorter than any datagram of a link.
func heartbeatOf(address string) []byte {
	return binary.LittleEndian.AppendUint64(slices.Clip(heartbeat), xxh3.HashString(address))
}

func isHeartbeat(datagram []byte) bool {
	rest, ok := bytes.CutPrefix(datagram, heartbeat)
	return ok && len(rest) == 8
}

// Receiver copies each datagram that reaches an outpost to all its replicas. It has no keys and
// keeps nothing, and the replicas authenticate what it passes on.
type Receiver struct {
	*Conn
	address  string
	replicas atomic.Pointer[[]network.Replica]
}

// NewReceiver binds a receiver's address.
func NewReceiver(address string, replicas []network.Replica, log *slog.Logger) (*Receiver, error) {
	conn, err := Open(address, log)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for links on %s: %w", address, err)
	}
	r := &Receiver{Conn: conn, address: address}
	r.SetReplicas(replicas)
	return r, nil
}

// SetReplicas copies to these replicas from now on.
func (r *Receiver) SetReplicas(replicas []network.Replica) {
	replicas = network.Outpost{Replicas: replicas}.Present()
	for _, replica := range replicas {
		hosts.Prepare(replica.Link)
	}
	r.replicas.Store(&replicas)
}

// Copy passes datagrams on until Close.
func (r *Receiver) Copy() {
	w := r.NewWriter()
	var datagrams [][]byte
	r.Serve(func(batch []Datagram) {
		datagrams = datagrams[:0]
		for _, d := range batch {
			if len(d.Bytes) <= network.MaxDatagram && !isHeartbeat(d.Bytes) {
				datagrams = append(datagrams, d.Bytes)
			}
		}
		r.tell(w, datagrams)
	})
}

// SendHeartbeats tells the replicas that their receiver runs, until ctx ends.
func (r *Receiver) SendHeartbeats(ctx context.Context) {
	w := r.NewWriter()
	for {
		r.tell(w, [][]byte{heartbeatOf(r.address)})
		select {
		case <-ctx.Done():
			return
		case <-time.After(heartbeatEvery):
		}
	}
}

func (r *Receiver) tell(w *Writer, datagrams [][]byte) {
	for _, replica := range *r.replicas.Load() {
		_, _ = w.Write(datagrams, replica.Link) // it is logged, and must not cost the others their copies
	}
}
