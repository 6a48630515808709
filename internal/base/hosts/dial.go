package hosts

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// nextAddressAfter is how long an address has to answer before the next is tried beside it, as RFC 8305 advises.
const nextAddressAfter = 250 * time.Millisecond

// Await returns once a host:port has addresses to dial. Call it before starting the time limit of a dial, a handshake or a request.
func Await(ctx context.Context, address string) error {
	_, err := system.await(ctx, address)
	return err
}

// firstAnswer outlasts one silent name server, which a resolver gives 5 s by default.
const firstAnswer = 6 * time.Second

// AwaitFirst is Await for a quick question whose silence counts as an answer. It waits only for the first look-up
// of each host:port, and only for firstAnswer, since a far outpost's names may never resolve here.
func AwaitFirst(ctx context.Context, addresses ...string) { system.awaitFirst(ctx, addresses) }

func (b *book) awaitFirst(ctx context.Context, addresses []string) {
	var first []record
	for _, address := range addresses {
		if host, ok := nameIn(address); ok {
			if r := b.recall(host, dialAge); errors.Is(r.unrouted, errLookingUp) {
				first = append(first, r)
			}
		}
	}
	for _, r := range first {
		select {
		case <-r.running:
		case <-time.After(firstAnswer - time.Since(r.since)):
		case <-ctx.Done():
		}
	}
}

// nameIn gives the host of a host:port, unless that is an IP address or is malformed, which a dial reports.
func nameIn(address string) (host string, ok bool) {
	host, _, _ = net.SplitHostPort(address)
	_, err := netip.ParseAddr(host)
	return host, err != nil && host != ""
}

// DialContext is net.Dialer's, for TCP. It suits an http.Transport.
func DialContext(ctx context.Context, protocol, address string) (net.Conn, error) {
	return system.connect(ctx, protocol, address, 0)
}

// Within gives a DialContext with a time limit, which starts once the addresses are known.
func Within(limit time.Duration) func(ctx context.Context, protocol, address string) (net.Conn, error) {
	return func(ctx context.Context, protocol, address string) (net.Conn, error) {
		return system.connect(ctx, protocol, address, limit)
	}
}

// await gives the ip:ports of a host:port. It fails as a dial does, since callers tell by that type that nothing was sent.
func (b *book) await(ctx context.Context, address string) ([]string, error) {
	host, ok := nameIn(address)
	if !ok {
		return []string{address}, nil
	}
	r := b.recall(host, dialAge)
	if r.running != nil {
		var impatient <-chan time.Time
		if r.addresses != nil {
			impatient = time.After(promptAnswer - time.Since(r.since))
		}
		select {
		case <-r.running:
			r = b.recall(host, dialAge)
		case <-impatient:
		case <-ctx.Done():
			r.err = &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered yet", Name: host, IsTimeout: true}
		}
	}
	if r.addresses == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: r.err}
	}
	var targets []string
	_, port, _ := net.SplitHostPort(address)
	for _, ip := range r.addresses {
		targets = append(targets, net.JoinHostPort(ip.String(), port))
	}
	return targets, nil
}

func (b *book) connect(ctx context.Context, protocol, address string, limit time.Duration) (net.Conn, error) {
	targets, err := b.await(ctx, address)
	if err != nil {
		return nil, err
	}
	if limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	return b.race(ctx, protocol, targets)
}

// race dials the first target, and the rest too once that has failed or is slow. It gives the first connection made, or the first target's error.
func (b *book) race(ctx context.Context, protocol string, targets []string) (net.Conn, error) {
	if len(targets) == 1 {
		return b.dial(ctx, protocol, targets[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var other net.Conn
	failed, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		select {
		case <-failed:
		case <-time.After(nextAddressAfter):
		case <-ctx.Done():
			return
		}
		if other, _ = b.race(ctx, protocol, targets[1:]); other != nil {
			cancel()
		}
	}()
	first, err := b.dial(ctx, protocol, targets[0])
	if err == nil {
		cancel()
	} else {
		close(failed)
	}
	if <-done; first != nil && other != nil {
		_ = other.Close() // it was never used
	}
	if conn := cmp.Or(first, other); conn != nil {
		return conn, nil
	}
	return nil, err
}
