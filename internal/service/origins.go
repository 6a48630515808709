package service

import (
	"net"
	"net/http"
	"strings"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
)

// Origins lists the replicas of r's outpost by slot, as a browser names them:
// in lower case, and without a port that is the scheme's default.
func Origins(r *folder.Replica) []string {
	return each(r.Peers(), func(peer *network.Replica) string { return browserOrigin(peer.API) })
}

func browserOrigin(address string) string {
	defaultPort := ":443"
	if network.IsLoopback(address) {
		defaultPort = ":80"
	}
	return strings.TrimSuffix(strings.ToLower(network.Origin(address)), defaultPort)
}

// allowReplicaOrigins lets a console that one replica served call the outpost's other replicas,
// so that it keeps working when that one stops. Pages from any other origin are not allowed.
func allowReplicaOrigins(r *folder.Replica, next http.Handler) http.Handler {
	allowed := map[string]bool{}
	for slot, origin := range Origins(r) {
		allowed[origin] = true
		address := r.Peers()[slot].API
		if _, port, err := net.SplitHostPort(address); err == nil && network.IsLoopback(address) {
			allowed[browserOrigin("localhost:"+port)] = true
		}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if origin := r.Header.Get("Origin"); allowed[origin] {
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
