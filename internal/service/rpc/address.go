package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/base/network"
)

// Endpoint says how to reach a replica, or a proxy in front of one.
type Endpoint struct {
	Address string // host:port
	TLS     bool
	Prefix  string // goes before each procedure's path
}

// EndpointAt is a replica's own address, which has TLS unless it is loopback.
func EndpointAt(address string) Endpoint {
	return Endpoint{Address: address, TLS: !network.IsLoopback(address)}
}

// ParseEndpoint reads host:port, or a URL. An https URL always gets TLS, and so
// does any host but loopback, since a token must not cross a network in the clear.
func ParseEndpoint(text string) (Endpoint, error) {
	text = strings.TrimSpace(text)
	if !strings.Contains(text, "://") {
		text = "//" + text
	}
	// Errors leave out what may follow the host, where a console's link has its token.
	u, err := url.Parse(text)
	switch {
	case err != nil || u.Hostname() == "" || strings.Contains(u.Hostname(), ":") && u.Host[0] != '[':
		return Endpoint{}, errors.New("an address is host:port, [IPv6]:port or a URL such as https://host")
	case u.Scheme != "" && u.Scheme != "http" && u.Scheme != "https":
		return Endpoint{}, fmt.Errorf("the address of %s starts with %s://, and must start with https://, http:// or the host", u.Host, u.Scheme)
	case u.User != nil || u.RawQuery != "" || u.Fragment != "":
		return Endpoint{}, fmt.Errorf("the address of %s can't have a user name, a ? or a #", u.Host)
	}
	port := cmp.Or(u.Port(), map[string]string{"https": "443", "http": "80"}[u.Scheme])
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return Endpoint{}, fmt.Errorf("the address %s needs a port from 1 to 65535, or else https:// for port 443", u.Host)
	}
	e := EndpointAt(net.JoinHostPort(u.Hostname(), port))
	if e.TLS && u.Scheme == "http" && u.Port() == "" {
		return Endpoint{}, fmt.Errorf("a token is sent without TLS only to loopback; use https://%s", u.Host)
	}
	e.TLS, e.Prefix = e.TLS || u.Scheme == "https", strings.TrimRight(u.EscapedPath(), "/")
	return e, nil
}
