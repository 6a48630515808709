package replica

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
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/restoring"
	"meridian.example/meridian/internal/link/udp"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/tcp"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// Node is a Replica running in a real process. It owns the threads, sockets and
// disks that the Replica is given, and turns its callbacks into blocking calls.
type Node struct {
	*Replica
	host      *host
	runtime   *loop.Real
	transport *tcp.Transport
	memory    *memory.Budget
	// resources are closed in reverse order.
	resources []io.Closer

	failure chan error
	// stopVault ends the calls to the vault, which may hang.
	stopVault func()
	// givingUp is the Replica's, which can halt before Start has returned it. It is fixed once the replica answers no more.
	givingUp *latch
}

// Open starts the replica that f describes. Config describes onGivenUp, which may be nil.
func Open(f *folder.Replica, version string, log *slog.Logger, onGivenUp func(restoring.GivenUp)) (_ *Node, err error) {
	n := &Node{runtime: loop.NewReal(), failure: make(chan error, 1), givingUp: newLatch()}
	n.memory = memory.New(surplusOf(f.Network.Outposts[f.Home].Memory))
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
	n.SetFaults(*n.host.faults.Load())
	socket, err := udp.Listen(f.Network, f.Home, f.Slot, log)
	if err != nil {
		return nil, err
	}
	n.host.socket, n.resources = socket, append(n.resources, socket)
	joined, err := f.Newcomers()
	if err != nil {
		log.Warn("the folder's list of outposts that have joined is damaged, and will be made again from the ledger", "err", err)
	}
	n.Replica, err = start(Config{
		Runtime: n.runtime, Host: n.host, FS: n.host.fs(), Dir: f.DataDir, Newcomers: joined, SaveNewcomers: f.SaveNewcomers, OnGivenUp: onGivenUp,
		Network: f.Network, Home: f.Home, Slot: f.Slot, Openings: f.Openings, Keys: f.Keys, SaveKeys: f.SaveKnown, AllUpgraded: f.AllUpgraded,
		Transport: n.transport, Witness: seen, SendDatagram: socket.Send, FlushDatagrams: socket.Flush, SendTo: socket.Beside(), Addresses: socket.Addresses, OnAddresses: socket.SetAddresses,
		Vault: n.host.vault(stopping), NeedsVault: f.Network.Emulator == nil, Log: log, OnFatal: n.halt, Options: Options{Memory: n.memory},
	}, n.givingUp)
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
	n.atlas.setFile(moved)
	n.dialMembers()
	return nil
}

// dialMembers stops calling a removed replica only once it has left, since its vote may be needed for that.
func (n *Node) dialMembers() {
	own := n.host.socket.Addresses().Outposts[n.home]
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

// Done gives the error that halted the replica. The process should then exit.
func (n *Node) Done() <-chan error { return n.failure }

// SetFaults changes the emulated faults that the replica acts out.
func (n *Node) SetFaults(f folder.Faults) {
	n.host.faults.Store(&f)
	n.transport.Isolate(f.IsolateIn, f.IsolateOut)
}

// TokenTime is the time by which tokens expire.
func (n *Node) TokenTime() time.Time {
	now := n.time.wall()
	if n.time.alone() { // TokenDisputed has the caller try again
		now = 0
	}
	if !n.host.folder.Anchor.Wall.IsZero() {
		now = entry.TimeOf(time.Now()) // an emulated network's tokens expire in real time, whatever its clocks show
	}
	if l := n.ledger.Load(); l != nil {
		now = max(now, l.TokenFloor())
	}
	return now.UTC()
}

// TokenDisputed reports whether a token that TokenTime lets through may have expired, since the machines disagree on the time or have yet to be heard.
func (n *Node) TokenDisputed(expires time.Time) bool {
	return n.host.folder.Anchor.Wall.IsZero() && n.time.disputed(expires)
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
	n.links.Stop()
	n.stopVault()
	n.runtime.Stop()
	n.Group().Stop()
	n.givingUp.fix()
	var err error
	if l := n.ledger.Swap(nil); l != nil {
		err = l.Close()
	}
	n.watches.WakeAll()
	return errors.Join(err, n.release())
}

func (n *Node) release() (err error) {
	for _, resource := range slices.Backward(n.resources) {
		err = errors.Join(err, resource.Close())
	}
	return err
}

// await makes a call and blocks until its callback runs. If ctx ends, or the
// replica stops or gives up first, it returns the error given as unsettled.
func await[T any](ctx context.Context, n *Node, unsettled error, call func(done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	var zero T
	givenUp := n.givingUp.raised()
	select {
	case <-givenUp:
		return zero, unsettled
	default:
	}
	results := make(chan result, 1)
	call(func(value T, err error) { results <- result{value, err} })
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		return zero, errors.Join(unsettled, ctx.Err())
	case <-givenUp:
		return zero, unsettled
	}
}

func awaitError(ctx context.Context, n *Node, call func(done func(error))) error {
	_, err := await(ctx, n, ErrUnknown, func(done func(struct{}, error)) {
		call(func(err error) { done(struct{}{}, err) })
	})
	return err
}

// Submit is SubmitAsync, blocking.
func (n *Node) Submit(ctx context.Context, b *ledger.Batch) (ledger.Receipt, error) {
	return await(ctx, n, ErrUnknown, func(done func(ledger.Receipt, error)) { n.SubmitAsync(b, done) })
}

// Read is ReadAsync, blocking.
func (n *Node) Read(ctx context.Context) (*ledger.Ledger, error) {
	return n.readBy(ctx, n.ReadAsync)
}

// Inspect is InspectAsync, blocking.
func (n *Node) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	return n.readBy(ctx, n.InspectAsync)
}

// readBy also waits until TokenTime can be trusted, since the caller will judge a token by both.
func (n *Node) readBy(ctx context.Context, barrier func(done func(*ledger.Ledger, error))) (*ledger.Ledger, error) {
	l, err := await(ctx, n, ErrUnavailable, barrier)
	if err == nil {
		err = n.time.awaitMajority(ctx)
	}
	return l, err
}

// Confirm is ConfirmAsync, blocking.
func (n *Node) Confirm(ctx context.Context, l *ledger.Ledger) error {
	_, err := await(ctx, n, ErrUnavailable, func(done func(struct{}, error)) {
		n.ConfirmAsync(l, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// Control is ControlAsync, blocking.
func (n *Node) Control(ctx context.Context, c ledger.Control) error {
	return awaitError(ctx, n, func(done func(error)) { n.ControlAsync(c, done) })
}

// Vouch is how an operator declares that this replica's disk is current (R10).
// Unlike other calls it outwaits a stuck loop, since no other replica could take it.
func (n *Node) Vouch(ctx context.Context, discardVault bool) error {
	result := make(chan error, 1)
	n.VouchAsync(discardVault, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errors.Join(ErrUnknown, ctx.Err())
	}
}

// AwaitVault is AwaitVaultAsync, blocking. It gives api.VaultStored, api.VaultPending, or "" if the outpost has no vault.
func (n *Node) AwaitVault(ctx context.Context) string {
	if n.vault.keeper == nil {
		return ""
	}
	if stored, _ := await(ctx, n, ErrUnknown, func(done func(bool, error)) { n.AwaitVaultAsync(func(stored bool) { done(stored, nil) }) }); stored {
		return api.VaultStored
	}
	return api.VaultPending
}

// AcceptClock is AcceptClockAsync, blocking.
func (n *Node) AcceptClock(ctx context.Context, by ledger.Control) (entry.Time, error) {
	return await(ctx, n, ErrUnknown, func(done func(entry.Time, error)) { n.AcceptClockAsync(by, done) })
}
