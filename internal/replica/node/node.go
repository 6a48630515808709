// Package node runs a replica.Replica in a real process. It adds the threads, sockets and disks, the faults that an
// emulated network acts out, the process's memory setting, and blocking calls for the API.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/restoring"
	"meridian.example/meridian/internal/link/udp"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/tcp"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// Node is a Replica running in a real process. It owns the threads, sockets and
// disks that the Replica is given, and turns its callbacks into blocking calls.
type Node struct {
	*replica.Replica
	host      *host
	runtime   *loop.Real
	transport *tcp.Transport
	memory    *memory.Budget
	// resources are closed in reverse order.
	resources []io.Closer

	failure chan error
	// stopVault ends the calls to the vault, which may hang.
	stopVault func()
	// givingUp is on while calls that wait for this replica should be sent to another. It is fixed once the replica answers no more.
	givingUp *latch
}

// Open starts the replica that f describes. replica.Config describes onGivenUp, which may be nil.
func Open(f *folder.Replica, version string, log *slog.Logger, onGivenUp func(restoring.GivenUp)) (_ *Node, err error) {
	n := &Node{runtime: loop.NewReal(), failure: make(chan error, 1), givingUp: newLatch()}
	n.memory = budgetFor(f.Network.Outposts[f.Home].Memory)
	stopping := make(chan struct{})
	n.stopVault = sync.OnceFunc(func() { close(stopping) })
	defer func() {
		if err != nil {
			n.stopVault()
			n.runtime.Stop()
			err = errors.Join(err, n.release())
		}
	}()
	if err := f.ClaimData(); err != nil {
		return nil, err
	}
	if err := f.CheckNotACopy(); err != nil {
		return nil, err
	}
	if n.host, err = newHost(f, version); err != nil {
		return nil, err
	}
	seen, err := n.openWitness(f, log)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", network.ListenAddress(f.Self().Raft))
	if err != nil {
		return nil, fmt.Errorf("listen for the outpost's other replicas: %w", err)
	}
	n.transport = tcp.New(tcp.Config{Slot: f.Slot, Listener: listener, Addresses: raftAddresses(f.Peers()), Credentials: f.TLS, Memory: n.memory, Log: log})
	n.resources = append(n.resources, n.transport)
	socket, err := udp.Listen(f.Network, f.Home, f.Slot, log)
	if err != nil {
		return nil, err
	}
	n.host.socket, n.resources = socket, append(n.resources, socket)
	n.impairTransport()
	joined, err := f.Newcomers()
	if err != nil {
		log.Warn("the folder's list of outposts that have joined is damaged, and will be made again from the ledger", "err", err)
	}
	n.Replica, err = replica.Start(replica.Config{
		Runtime: n.runtime, Host: n.host, FS: n.host.fs(), Dir: f.DataDir, Newcomers: joined, SaveNewcomers: f.SaveNewcomers, OnGivenUp: onGivenUp,
		Network: f.Network, Home: f.Home, Slot: f.Slot, Openings: f.Openings, Keys: f.Keys, SaveKeys: f.SaveKnown, AllUpgraded: f.AllUpgraded,
		Transport: n.transport, Witness: seen, SendDatagram: socket.Send, FlushDatagrams: socket.Flush, SendTo: socket.Beside(), Addresses: socket.Addresses, OnAddresses: socket.SetAddresses,
		Vault: n.host.vault(stopping), Archive: n.host.archive(stopping), NeedsVault: f.Network.Emulator == nil, Log: log, OnFatal: n.halt, OnGiveUp: n.givingUp.set, Options: sized(replica.Options{Memory: n.memory}, f.Network),
	})
	if err != nil {
		return nil, err
	}
	var noted *network.Network
	loop.Every(n.runtime.NewLoop("folder"), watchFolderEvery, func() {
		if used := n.Addresses(); used != noted && f.NoteOverridden(used) == nil { // a bad file or a full disk has its own alarm
			noted = used
		}
		n.host.scrubFolder(log)
		n.dialMembers()
	})
	n.indexReferences(log)
	n.transport.Serve(n.Group())
	go socket.Serve(n.DeliverDatagram)
	return n, nil
}

// openWitness first makes sure that no other process uses the data. If one runs the same slot from other data, as one
// that hangs on a dead disk may, this replica does without a witness, and starts as it would on another machine.
// So it does if there is no room for one.
func (n *Node) openWitness(f *folder.Replica, log *slog.Logger) (raftgroup.Witness, error) {
	lock, err := f.LockData()
	if err != nil {
		return nil, err
	}
	n.resources = append(n.resources, lock)
	seen, err := f.OpenWitness()
	if errors.Is(err, witness.ErrInUse) || disk.NoRoom(err) {
		log.Warn("this start and the next count as reboots", "cause", err)
		return &witness.Memory{}, nil
	} else if err != nil {
		return nil, err
	}
	n.resources = append(n.resources, seen)
	return seen, nil
}

// SetAddresses reaches other replicas at their addresses in moved from now on.
func (n *Node) SetAddresses(moved *network.Network) error {
	if err := moved.CheckSlotsOf(n.host.socket.Addresses()); err != nil {
		return err
	}
	n.FollowFile(moved)
	n.dialMembers()
	n.impairTransport()
	return nil
}

// dialMembers stops calling a removed replica only once it has left, since its vote may be needed for that.
func (n *Node) dialMembers() {
	own := n.host.socket.Addresses().Outposts[n.host.folder.Home]
	addresses := raftAddresses(own.Replicas)
	for slot := range (own.Removed() &^ n.Standing().Members).All() {
		addresses[slot] = ""
	}
	n.transport.SetAddresses(addresses)
}

// Status is Replica.Status with what only the socket knows: which datagrams really left.
func (n *Node) Status() *api.Status {
	s := n.Replica.Status()
	for _, l := range s.Links {
		to, _ := n.Network().Outpost(l.To)
		sent := n.host.socket.Traffic(to)
		l.SentBytes, l.SendErrors, l.SendError = sent.Bytes, sent.Errors, sent.Error
	}
	return s
}

func raftAddresses(peers []network.Replica) (addresses []string) {
	for _, peer := range peers {
		addresses = append(addresses, peer.Raft)
	}
	return addresses
}

func (n *Node) halt(err error) {
	select {
	case n.failure <- err:
	default:
	}
	n.givingUp.fix()
}

// Memory is the budget that the replica's parts share with its callers.
func (n *Node) Memory() *memory.Budget { return n.memory }

// Done gives the error that halted the replica. The process should then exit.
func (n *Node) Done() <-chan error { return n.failure }

// SetFaults changes the emulated faults that the replica acts out.
func (n *Node) SetFaults(f folder.Faults) {
	n.host.faults.Store(&f)
	n.impairTransport()
}

// impairTransport follows the faults and the buildings. A replica that names no building has one to itself.
func (n *Node) impairTransport() {
	f, own := n.host.faults.Load(), n.host.socket.Addresses().Outposts[n.host.folder.Home]
	all := network.FirstSlots(network.MaxReplicas)
	impaired, cut := tcp.Faults{Distant: all, Delay: f.Distance / 2}, all
	if building := own.Replicas[n.host.folder.Slot].Building; building != "" {
		impaired.Distant &^= own.In(building)
	}
	if f.IsolateBuilding {
		cut = impaired.Distant
	}
	if f.IsolateIn {
		impaired.Deaf = cut
	}
	if f.IsolateOut {
		impaired.Mute = cut
	}
	n.transport.SetFaults(impaired)
}

// TokenTime is the Replica's, except that an emulated network's tokens expire in real time, whatever its clocks show.
func (n *Node) TokenTime() time.Time {
	if n.host.folder.Anchor.Wall.IsZero() {
		return n.Replica.TokenTime()
	}
	return max(entry.TimeOf(time.Now()), n.TokenFloor()).UTC()
}

// TokenDisputed is the Replica's, with the same exception.
func (n *Node) TokenDisputed(expires time.Time) bool {
	return n.host.folder.Anchor.Wall.IsZero() && n.Replica.TokenDisputed(expires)
}

// HandOver hands over leadership, if this replica has it, ahead of a planned stop.
func (n *Node) HandOver() {
	_, _ = await(context.Background(), n, nil, func(done func(struct{}, error)) {
		n.Group().HandOver(func() { done(struct{}{}, nil) })
	})
}

// Close hands over leadership and stops.
func (n *Node) Close() error {
	n.HandOver()
	n.StopLinks()
	n.stopVault()
	n.runtime.Stop()
	n.Group().Stop()
	n.givingUp.fix()
	return errors.Join(n.CloseLedger(), n.release())
}

func (n *Node) release() (err error) {
	for _, resource := range slices.Backward(n.resources) {
		err = errors.Join(err, resource.Close())
	}
	return err
}
