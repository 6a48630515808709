// Package tcp carries a Raft group's messages over mutual TLS. Each lane to
// each peer has a connection of its own, so that entries and snapshots never
// delay a heartbeat.
package tcp

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
)

const (
	version    = 1
	bufferSize = 32 << 10
	// connectTimeout bounds a dial, and at first a handshake. One that runs out gives the next twice as long, up to
	// slowestHandshake, or machines that are short of CPU would spend it on handshakes that never finish.
	connectTimeout   = 2 * time.Second
	slowestHandshake = 16 * time.Second
	redialAfter      = 40 * time.Millisecond
	// The receiver writes a keep-alive byte at this interval. A sender that hears none for
	// deadAfter dials again, because after a partition TCP's own retries take minutes.
	keepAliveEvery = 500 * time.Millisecond
	deadAfter      = 3 * time.Second
	// A keep-alive is unlisted if the receiver has dropped the sender's address, and so can tell it nothing else.
	// The tenure of the replica that was removed is added to that.
	// A receiver whose network file ends before the sender's slot is only out of date.
	alive, unlisted = 1, 2
)

// Credentials prove which slot each end holds. *folder.TLS has these methods.
type Credentials interface {
	PeerServer() *tls.Config
	PeerClient(slot network.Slot) *tls.Config
	PeerSlot(tls.ConnectionState) (network.Slot, error)
}

// Receiver is where messages go. *raftgroup.Group has these methods.
type Receiver interface {
	Deliver(from network.Slot, msg []byte)
	PeerDown(slot network.Slot)
	Tenure(slot network.Slot) raftgroup.Tenure
}

// Config is what a Transport needs.
type Config struct {
	Slot network.Slot
	// Listener takes the peers' connections. Close closes it.
	Listener net.Listener
	// Addresses has the host:port of every slot, or "" for one that has no replica.
	Addresses   []string
	Credentials Credentials
	// Memory is the budget that each lane's queue takes its share from.
	Memory *memory.Budget
	Log    *slog.Logger
}

// Transport is a raftgroup.Transport. All its methods are safe for concurrent use.
type Transport struct {
	config  Config
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// senders is indexed by slot and lane. This replica's own slot has none.
	senders [][]*sender
	// arriving is indexed by slot.
	arriving []arrivals
	faults   atomic.Pointer[Faults]
	// filled counts the connections that found maxHandshakes under way.
	filled atomic.Uint64
}

// New makes a transport that can send at once. It receives once Serve is called.
func New(c Config) *Transport {
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	t := &Transport{config: c, senders: make([][]*sender, network.MaxReplicas), arriving: make([]arrivals, network.MaxReplicas)}
	t.SetFaults(Faults{})
	t.ctx, t.cancel = context.WithCancel(context.Background())
	for slot := range network.Slotted(t.senders) {
		if slot == c.Slot {
			continue
		}
		for lane := range raftgroup.Lane(raftgroup.Lanes) {
			s := &sender{transport: t, slot: slot, lane: lane, wake: make(chan struct{}, 1)}
			t.senders[slot] = append(t.senders[slot], s)
		}
	}
	t.SetAddresses(c.Addresses)
	return t
}

// Send implements raftgroup.Transport.
func (t *Transport) Send(to network.Slot, lane raftgroup.Lane, msg []byte) {
	if !t.faults.Load().Mute.Has(to) {
		t.senders[to][lane].enqueue(msg)
	}
}

// SetAddresses moves peers to new addresses, as when a machine is replaced, added or removed.
func (t *Transport) SetAddresses(addresses []string) {
	for slot, address := range addresses {
		for _, s := range t.senders[slot] {
			s.moveTo(address)
		}
	}
}

var _ raftgroup.Delister = (*Transport)(nil)

// DelistedBy implements raftgroup.Delister.
func (t *Transport) DelistedBy(peer network.Slot) (_ raftgroup.Tenure, delisted bool) {
	if last := t.senders[peer][raftgroup.LaneControl].keepAlive.Load(); last >= unlisted {
		return raftgroup.Tenure(last - unlisted), true
	}
	return 0, false
}

func (t *Transport) keepAliveFor(peer network.Slot, r Receiver) byte {
	if int(peer) < len(t.senders) && t.senders[peer] != nil && t.senders[peer][raftgroup.LaneControl].dropped.Load() {
		return unlisted + byte(r.Tenure(peer))
	}
	return alive
}

// Close closes every connection, and waits until the Receiver gets no more calls.
func (t *Transport) Close() error {
	t.cancel()
	err := t.config.Listener.Close()
	t.running.Wait()
	return err
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
