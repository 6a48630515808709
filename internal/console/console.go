// Package console is the web console: embedded static files, which read and pay
// through the ordinary API, and the few calls that the API doesn't have.
//
// The page loads only its own files and talks only to its outpost's replicas. The handler checks no
// tokens, so the caller must mount it as service.Config.Console, where the service requires a token on
// every path that reveals or changes anything.
//
// journal/console.md lists the page's own paths. To check a change to the files in static:
//
//	go test -tags long ./internal/console                   # needs chromium
//	cd internal/console/_lint && npm ci && npm run check    # eslint and tsc
package console

import (
	"embed"
	"encoding/json"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// Path is where the page is served.
const Path = "/console/"

// Link signs in at the replica with the given API address. A browser keeps it in its history, so it
// must hold the code of a sign-in link, and never a token.
func Link(address, code string) string { return network.Origin(address) + Path + "#token=" + code }

//go:embed static
var embedded embed.FS

// New makes one replica's console. It has fault buttons only if board is not nil.
func New(replica *folder.Replica, board Switchboard, log *slog.Logger) http.Handler {
	files, _ := fs.Sub(embedded, "static") // fails only on a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", http.RedirectHandler(Path, http.StatusFound))
	mux.Handle("GET "+Path, http.StripPrefix(Path, http.FileServerFS(files)))
	mux.HandleFunc("GET "+Path+"relay", serveRelay)
	// A sign-in link needs these before it has a token. The content security policy names them to anyone too.
	mux.HandleFunc("GET "+Path+"other-replicas", func(w http.ResponseWriter, r *http.Request) {
		replicas, own := service.Replicas(r)
		reply(w, http.StatusOK, slices.Delete(service.Origins(replicas), own, own+1))
	})
	chart := chartOf(replica)
	mux.HandleFunc("GET "+service.ConsoleSignedInPath+"chart", func(w http.ResponseWriter, r *http.Request) {
		reply(w, http.StatusOK, chart.at(service.Replicas(r)))
	})
	if board != nil {
		s := &switches{board: board, self: replica, log: log}
		mux.HandleFunc("GET "+service.ConsoleOperatorPath+"faults", s.list)
		mux.HandleFunc("POST "+service.ConsoleOperatorPath+"faults", s.throw)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policyOf(replicaOrigins(r), "'none'"))
		h.Set("X-Content-Type-Options", "nosniff")
		// The page and its relays outlive their replicas, so no other window may hold them: it could come from such an address.
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-store") // an upgrade must not leave old and new modules mixed
		mux.ServeHTTP(w, r)
	})
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // a caller that has gone needs no answer
}

// fail answers with an error whose message is in the same JSON field as in the API's errors.
func fail(w http.ResponseWriter, status int, message string) {
	reply(w, status, map[string]string{"message": message})
}
