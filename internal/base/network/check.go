package network

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// Limits on a network.
const (
	MaxSpeed    = 100_000
	MaxReplicas = 7
	MaxLead     = 24 * time.Hour
	maxDelay    = 30 * 24 * time.Hour
	minRate     = 1000
)

var namePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)

// Check reports the first thing wrong with the outposts and links. Addresses
// may still be missing; see CheckAddresses.
func (n *Network) Check() error {
	if !(n.Speed > 0 && n.Speed <= MaxSpeed) {
		return fmt.Errorf("speed is %v; it must be above 0 and at most %d", n.Speed, MaxSpeed)
	}
	if len(n.Outposts) == 0 || len(n.Outposts) > entry.MaxOutposts {
		return fmt.Errorf("there are %d outposts; a network has 1 to %d", len(n.Outposts), entry.MaxOutposts)
	}
	for i, o := range n.Outposts {
		if err := o.check(); err != nil {
			return fmt.Errorf("outpost %q: %w", o.Name, err)
		}
		if first, _ := n.Outpost(o.Name); int(first) != i {
			return fmt.Errorf("outpost %q is listed twice", o.Name)
		}
	}
	seen := map[LinkID]bool{}
	for _, l := range n.Links {
		if err := l.check(len(n.Outposts)); err != nil {
			return fmt.Errorf("link %s: %w", n.FormatLink(l.ID()), err)
		}
		if seen[l.ID()] {
			return fmt.Errorf("link %s is listed twice", n.FormatLink(l.ID()))
		}
		seen[l.ID()] = true
	}
	for i := range n.Outposts {
		for _, path := range []LinkID{{0, entry.Outpost(i)}, {entry.Outpost(i), 0}} {
			if n.LightTime(path.From, path.To) == Unreachable {
				return fmt.Errorf("no path of links leads from %s to %s, so nothing would ever be final; each direction is its own link", n.Name(path.From), n.Name(path.To))
			}
		}
	}
	return nil
}

func (o Outpost) check() error {
	switch {
	case !namePattern.MatchString(o.Name):
		return errors.New("a name is a lower-case letter and then up to 31 letters, digits and hyphens")
	case len(o.Replicas)%2 == 0 || len(o.Replicas) > MaxReplicas:
		return fmt.Errorf("it has %d replicas; use 3 or 5 (any odd number up to %d works)", len(o.Replicas), MaxReplicas)
	case o.Lead < 0 || o.Lead > MaxLead:
		return fmt.Errorf("lead is %v; it must be from 0s to %v", o.Lead, MaxLead)
	}
	return nil
}

func (l Link) check(outposts int) error {
	switch {
	case int(max(l.From, l.To)) >= outposts || l.From == l.To:
		return errors.New("it must join two different outposts")
	case min(l.Delay, l.Jitter) < 0 || max(l.Delay, l.Jitter) > maxDelay:
		return fmt.Errorf("delay and jitter must be from 0s to %v", maxDelay)
	case l.Rate < minRate:
		return fmt.Errorf("rate is %d bit/s; it must be at least %d", l.Rate, minRate)
	case !(l.Burst >= 0 && l.Burst <= MaxBurst):
		return fmt.Errorf("burst is %v; it is a mean number of datagrams, up to a million", l.Burst)
	}
	for _, fraction := range []float64{l.Loss, l.Reorder, l.Repeat, l.Corrupt} {
		if !(fraction >= 0 && fraction <= 1) {
			return errors.New("loss, reorder, repeat and corrupt must be from 0% to 100%")
		}
	}
	return nil
}

// Endpoint is one address that a process of the network listens on.
type Endpoint struct {
	What     string  // for messages, such as "the api of mars/2"
	Protocol string  // "tcp" or "udp"
	Address  *string // points into the network
}

// Endpoints lists every address, in a fixed order: the APIs, the Raft and link
// addresses, then the emulator's.
func (n *Network) Endpoints() []Endpoint {
	var apis, rest []Endpoint
	for _, o := range n.Outposts {
		for slot := range o.Replicas {
			r, name := &o.Replicas[slot], fmt.Sprintf("%s/%d", o.Name, slot+1)
			apis = append(apis, Endpoint{"the api address of " + name, "tcp", &r.API})
			rest = append(rest, Endpoint{"the raft address of " + name, "tcp", &r.Raft}, Endpoint{"the link address of " + name, "udp", &r.Link})
		}
	}
	if n.Emulator != nil {
		rest = append(rest, Endpoint{"the emulator's control address", "tcp", &n.Emulator.Control})
		for i := range n.Links {
			rest = append(rest, Endpoint{"the via address of " + n.FormatLink(n.Links[i].ID()), "udp", &n.Links[i].Via})
		}
	}
	return append(apis, rest...)
}

// CheckAddresses reports an address that is missing, malformed or used twice.
func (n *Network) CheckAddresses() error {
	users := map[string]string{}
	for _, e := range n.Endpoints() {
		if *e.Address == "" {
			return fmt.Errorf("%s is missing", e.What)
		}
		host, port, err := net.SplitHostPort(*e.Address)
		if number, _ := strconv.Atoi(port); err != nil || host == "" || number < 1 || number > 65535 {
			return fmt.Errorf("%s is %q; write host:port, with a port from 1 to 65535", e.What, *e.Address)
		}
		if net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("%s is %q; others dial it too, so name the machine", e.What, *e.Address)
		}
		key := e.Protocol + *e.Address
		if other, used := users[key]; used {
			return fmt.Errorf("%s is both %s and %s", *e.Address, other, e.What)
		}
		users[key] = e.What
	}
	return nil
}

// IsLoopback reports whether a host:port stays on this machine. The API and
// the emulator's control use TLS on any other address.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Origin is the URL, with no path, of the API or the emulator's control at a host:port.
func Origin(address string) string {
	if IsLoopback(address) {
		return "http://" + address
	}
	return "https://" + address
}

// ListenAddress is what to bind in order to be reached at a host:port. A host
// name binds every interface, since on its own machine it often resolves to
// loopback, or to an address that a router translates.
func ListenAddress(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || IsLoopback(address) || net.ParseIP(host) != nil {
		return address
	}
	return ":" + port
}
