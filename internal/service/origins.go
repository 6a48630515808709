package service

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/network"
)

type serviceKey struct{}

// serviceOf gives the service that took a request.
func serviceOf(r *http.Request) *service { return r.Context().Value(serviceKey{}).(*service) }

// Replicas is for a console's handler. It lists the outpost's replicas where they are now, and this one in any case.
// own is its index.
func Replicas(r *http.Request) (replicas []network.Replica, own int) {
	s := serviceOf(r).peers
	o := s.sites.Load().outposts[s.home]
	for slot := range o.Listed().With(s.slot).All() {
		replicas = append(replicas, o.Replicas[slot])
	}
	return replicas, o.Listed().Place(s.slot)
}

// Origins names replicas as a browser does: in lower case, with the shortest form of an IPv6 address, and without a port that is the scheme's default.
func Origins(replicas []network.Replica) []string {
	return each(replicas, func(peer *network.Replica) string { return browserOrigin(peer.API) })
}

func browserOrigin(address string) string {
	if ip, err := netip.ParseAddrPort(address); err == nil {
		address = ip.String()
	}
	defaultPort := ":443"
	if network.IsLoopback(address) {
		defaultPort = ":80"
	}
	return strings.TrimSuffix(strings.ToLower(network.Origin(address)), defaultPort)
}

// PageOrigins lists where a page of this outpost's console may have come from. A page outlasts a replica that is removed.
func PageOrigins(r *http.Request) (origins []string) {
	s := serviceOf(r).peers
	for _, peer := range s.sites.Load().outposts[s.home].Replicas {
		_, port, err := net.SplitHostPort(peer.API)
		if err != nil {
			continue
		}
		if origins = append(origins, browserOrigin(peer.API)); network.IsLoopback(peer.API) {
			origins = append(origins, browserOrigin("localhost:"+port))
		}
	}
	return origins
}

// allowReplicaOrigins lets a console that one replica served call the outpost's other replicas,
// so that it keeps working when that one stops or is removed. Pages from any other origin are not allowed.
func allowReplicaOrigins(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if origin := r.Header.Get("Origin"); origin != "" && slices.Contains(PageOrigins(r), origin) {
			h := w.Header()
			h.Set("Access-Control-Allow-Origin", origin)
			h.Add("Vary", "Origin")
			if r.Method == http.MethodOptions {
				h.Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
				h.Set("Access-Control-Max-Age", "7200")
				w.WriteHeader(http.StatusNoContent)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
