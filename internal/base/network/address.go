package network

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// Endpoint is one address that a process of the network listens on.
type Endpoint struct {
	What     string  // for messages, such as "the api of mars/2"
	Protocol string  // "tcp" or "udp"
	Address  *string // points into the network
}

// Endpoints lists every address, in a fixed order: the APIs, the Raft, link and
// receiver addresses, then the emulator's.
func (n *Network) Endpoints() []Endpoint {
	var apis, rest []Endpoint
	for i, o := range n.Outposts {
		if o.Edition == Retired { // its addresses are free again
			continue
		}
		for slot := range o.Listed().All() {
			r, name := &o.Replicas[slot], fmt.Sprintf("%s/%d", o.Name, slot+1)
			apis = append(apis, Endpoint{"the api address of " + name, "tcp", &r.API})
			rest = append(rest, Endpoint{"the raft address of " + name, "tcp", &r.Raft}, Endpoint{"the link address of " + name, "udp", &r.Link})
		}
		if o.Receiver != "" {
			rest = append(rest, Endpoint{"the receiver address of " + o.Name, "udp", &n.Outposts[i].Receiver})
		}
		for i, r := range o.Receivers {
			rest = append(rest, Endpoint{fmt.Sprintf("the receiver address of %s in %s", o.Name, r.Building), "udp", &o.Receivers[i].Address})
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

var hostName = regexp.MustCompile(`^[\w.-]+$`)

// CheckAddresses reports an address that is missing, malformed or used twice.
func (n *Network) CheckAddresses() error {
	users := map[string]string{}
	apis := 0
	for range n.Slots() {
		apis++
	}
	for i, e := range n.Endpoints() {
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
		if i < apis && strings.Contains(host, "%") {
			return fmt.Errorf("%s is %q; no certificate can name a zone, so use a host name or an address that needs none", e.What, *e.Address)
		}
		if _, err := netip.ParseAddr(host); err != nil && !hostName.MatchString(host) {
			return fmt.Errorf("%s is %q; a host's name has only ASCII letters, digits, dots, hyphens and underscores", e.What, *e.Address)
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
