package udp

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

// resolveEvery is how often a host name is looked up again.
const resolveEvery = 10 * time.Second

var errResolving = errors.New("its host name is still being looked up")

// Resolver keeps the addresses of host names. It looks them up in the background, so that a name
// server that is down stops neither a start nor the other links. The zero value is ready for use,
// and it is safe for concurrent use.
type Resolver struct {
	mu    sync.Mutex
	names map[string]*resolved
	// dialer is set only by tests, which have a name server of their own.
	dialer net.Dialer
}

type resolved struct {
	address netip.AddrPort
	err     error
	next    time.Time // of a look-up; zero while one is running
}

// Lookup gives the last known address of a host:port, without waiting.
func (r *Resolver) Lookup(name string) (netip.AddrPort, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.names[name]
	if known == nil {
		known = &resolved{}
		if address, err := netip.ParseAddrPort(name); err == nil {
			known.address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
		} else {
			known.err = errResolving
			go r.refresh(name, known)
		}
		if r.names == nil {
			r.names = map[string]*resolved{}
		}
		r.names[name] = known
	} else if !known.next.IsZero() && time.Now().After(known.next) {
		known.next = time.Time{}
		go r.refresh(name, known)
	}
	return known.address, known.err
}

// Prepare starts looking up names, so that the first datagram to each need not be lost.
func (r *Resolver) Prepare(names ...string) {
	for _, name := range names {
		_, _ = r.Lookup(name) // a failure is reported when the name is used
	}
}

// refresh keeps an address that it has known if the name no longer resolves.
func (r *Resolver) refresh(name string, known *resolved) {
	address, err := r.resolve(name)
	r.mu.Lock()
	defer r.mu.Unlock()
	known.next = time.Now().Add(resolveEvery)
	if err == nil {
		known.address, known.err = address, nil
	} else if !known.address.IsValid() {
		known.err, known.next = err, time.Now().Add(resolveEvery/10)
	}
}

// resolve gives an address of a host:port that this machine has a route to. IPv4 comes first, as it does
// for a listener. Dialing UDP sends nothing.
func (r *Resolver) resolve(name string) (netip.AddrPort, error) {
	var causes []string
	for _, protocol := range []string{"udp4", "udp6"} {
		conn, err := r.dialer.Dial(protocol, name)
		if err == nil {
			return plainAddress(conn.RemoteAddr().(*net.UDPAddr)), conn.Close()
		}
		if op, ok := errors.AsType[*net.OpError](err); ok {
			err = op.Err // without the protocol, so that a name that doesn't resolve is reported once
		}
		causes = append(causes, err.Error())
	}
	return netip.AddrPort{}, errors.New(strings.Join(slices.Compact(causes), "; "))
}

// plainAddress gives an IPv4 address in its own form, not mapped into IPv6.
func plainAddress(address *net.UDPAddr) netip.AddrPort {
	a := address.AddrPort()
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}
