package node

import (
	"context"
	"errors"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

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
	_, err := await(ctx, n, replica.ErrUnknown, func(done func(struct{}, error)) {
		call(func(err error) { done(struct{}{}, err) })
	})
	return err
}

// Submit is SubmitAsync, blocking.
func (n *Node) Submit(ctx context.Context, b *ledger.Batch) (ledger.Receipt, error) {
	return await(ctx, n, replica.ErrUnknown, func(done func(ledger.Receipt, error)) { n.SubmitAsync(b, done) })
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
	l, err := await(ctx, n, replica.ErrUnavailable, barrier)
	if err == nil {
		err = n.AwaitWall(ctx)
	}
	return l, err
}

// Confirm is ConfirmAsync, blocking.
func (n *Node) Confirm(ctx context.Context, l *ledger.Ledger) error {
	_, err := await(ctx, n, replica.ErrUnavailable, func(done func(struct{}, error)) {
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
	return outwait(ctx, func(done func(error)) { n.VouchAsync(discardVault, done) })
}

// TakeOver gives this replica an operator's order to take over, or to abort that (R27). It waits as Vouch does.
func (n *Node) TakeOver(ctx context.Context, in *api.TakeOverRequest) error {
	o, f := takeover.Order{OnWord: in.DiscardVault, Abort: in.Abort}, n.host.folder
	if o.Survivors = o.Survivors.With(f.Slot); !in.Alone {
		site := n.Addresses().Outposts[f.Home]
		o.Survivors |= site.In(site.Replicas[f.Slot].Building) & n.Standing().Members
	}
	return outwait(ctx, func(done func(error)) { n.Group().TakeOver(o, done) })
}

func outwait(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errors.Join(replica.ErrUnknown, ctx.Err())
	}
}

// AwaitVault is AwaitVaultAsync, blocking. It gives api.VaultStored, api.VaultPending, or "" if the outpost has no vault.
func (n *Node) AwaitVault(ctx context.Context) string {
	if !n.HasVault() {
		return ""
	}
	if stored, _ := await(ctx, n, replica.ErrUnknown, func(done func(bool, error)) { n.AwaitVaultAsync(func(stored bool) { done(stored, nil) }) }); stored {
		return api.VaultStored
	}
	return api.VaultPending
}

// AcceptClock is AcceptClockAsync, blocking.
func (n *Node) AcceptClock(ctx context.Context, by ledger.Control) (entry.Time, error) {
	return await(ctx, n, replica.ErrUnknown, func(done func(entry.Time, error)) { n.AcceptClockAsync(by, done) })
}

// WithCold runs a read again each time that the old data which it lacked has been fetched, for a minute at most (R28).
// A statement on a bounded disk may need an extent for each row. What has been fetched stays for the next try.
func (n *Node) WithCold(ctx context.Context, read func() error) error {
	err := read()
	if !errors.Is(err, disk.ErrCold) {
		return err
	}
	for until := time.Now().Add(time.Minute); errors.Is(err, disk.ErrCold); err = read() {
		again, _ := await(ctx, n, replica.ErrUnavailable, func(done func(bool, error)) {
			n.AwaitColdAsync(err, min(time.Until(until), replica.ColdPatience), func(again bool) { done(again, nil) })
		})
		if !again {
			break
		}
	}
	return err
}
