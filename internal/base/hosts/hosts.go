// Package hosts reaches machines by name, so that a slow or silent name server delays nothing but the first use of a name.
//
// It remembers each name's addresses for the life of the process. A name that is in use is looked up again in the
// background, so one that is re-pointed is followed. A name that no longer resolves, or only to addresses
// with no route, keeps its last addresses.
// A look-up has only the resolver's own time limits, and goes on when the caller that began it gives up.
package hosts

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// A dial begins a look-up if the last one ended dialAge ago. Datagrams never pause, so they ask less often.
	dialAge, datagramAge = time.Second, 10 * time.Second
	// promptAnswer is how long after a look-up has begun a dial still waits for it, although it remembers an address.
	// A name server that is well answers by then, so a name that was re-pointed while it lay idle costs no failed dial.
	promptAnswer = 50 * time.Millisecond
)

var errLookingUp = errors.New("its host name is still being looked up")

// book has what is known of each host name.
type book struct {
	// lookUp and dial are the system's, except in tests.
	lookUp func(ctx context.Context, host string) ([]net.IPAddr, error)
	dial   func(ctx context.Context, protocol, address string) (net.Conn, error)

	mu    sync.Mutex
	names map[string]record
}

var system = &book{
	lookUp: func(ctx context.Context, host string) ([]net.IPAddr, error) {
		return net.DefaultResolver.LookupIPAddr(ctx, host)
	},
	dial:  new(net.Dialer).DialContext,
	names: map[string]record{},
}

type record struct {
	// addresses are those of the last look-up that was of use. If there are none, err says why.
	addresses []netip.Addr
	err       error
	// routed is the one for datagrams. If there is none, unrouted says why.
	routed   netip.Addr
	unrouted error
	// running is closed when the look-up under way ends, and is nil between look-ups. since is when that began, or the last one ended.
	running chan struct{}
	since   time.Time
}

// recall gives what is known of a host, and begins a look-up if that is older than age.
func (b *book) recall(host string, age time.Duration) record {
	b.mu.Lock()
	defer b.mu.Unlock()
	r, known := b.names[host]
	if !known {
		r.unrouted = errLookingUp
	}
	if !r.routed.IsValid() {
		age = dialAge
	}
	if r.running == nil && time.Since(r.since) >= age {
		r.running, r.since = make(chan struct{}), time.Now()
		b.names[host] = r
		go b.refresh(host, r)
	}
	return r
}

func (b *book) refresh(host string, r record) {
	found, err := b.lookUp(context.Background(), host)
	var fresh []netip.Addr
	for _, ip := range found {
		address, _ := netip.AddrFromSlice(ip.IP)
		fresh = append(fresh, address.Unmap().WithZone(ip.Zone))
	}
	next := b.route(fresh)
	// If only one family's query has failed, the answer has the other's addresses and no error.
	if !next.routed.IsValid() {
		if known := b.route(r.addresses); known.routed.IsValid() || fresh == nil {
			next = known
		}
	}
	if next.addresses == nil {
		next.err, next.unrouted = err, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	close(r.running)
	next.since = time.Now()
	b.names[host] = next
}

// route makes a record of some addresses, and picks one that this machine has a route to. IPv4 comes first, as it does for a listener.
func (b *book) route(addresses []netip.Addr) record {
	const anyPort = 9 // dialling UDP sends nothing
	var causes []string
	for _, address := range slices.SortedStableFunc(slices.Values(addresses), func(x, y netip.Addr) int { return x.BitLen() - y.BitLen() }) {
		conn, err := b.dial(context.Background(), "udp", netip.AddrPortFrom(address, anyPort).String())
		if err == nil {
			_ = conn.Close() // it was never used
			return record{addresses: addresses, routed: address}
		}
		if op, ok := errors.AsType[*net.OpError](err); ok {
			err = op.Err
		}
		causes = append(causes, address.String()+": "+err.Error())
	}
	return record{addresses: addresses, unrouted: errors.New(strings.Join(causes, "; "))}
}

// ForDatagrams gives the last known address of a host:port, without waiting.
func ForDatagrams(address string) (netip.AddrPort, error) { return system.forDatagrams(address) }

func (b *book) forDatagrams(address string) (netip.AddrPort, error) {
	if literal, err := netip.ParseAddrPort(address); err == nil {
		return netip.AddrPortFrom(literal.Addr().Unmap(), literal.Port()), nil
	}
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := net.LookupPort("udp", service)
	if err != nil {
		return netip.AddrPort{}, err
	}
	r := b.recall(host, datagramAge)
	if r.unrouted != nil {
		return netip.AddrPort{}, r.unrouted
	}
	return netip.AddrPortFrom(r.routed, uint16(port)), nil
}

// Prepare begins to look up some host:ports, so that the first use of each need not wait or fail.
func Prepare(addresses ...string) {
	for _, address := range addresses {
		_, _ = ForDatagrams(address) // a failure is reported when the address is used
	}
}
