package console

import (
	"html/template"
	"net/http"
	"regexp"
	"strings"

	"meridian.example/meridian/internal/service"
)

// unwritableHost matches an origin's host if a policy can't name it. The policy then names only its port.
var unwritableHost = regexp.MustCompile(`//(?:\[.*\]|[^:]*_[^:]*)(:\d+)?$`)

func sourcesOf(origins []string) string {
	sources := "'self'"
	for _, origin := range origins {
		sources += " " + unwritableHost.ReplaceAllString(origin, "//*$1")
	}
	return sources
}

// policyOf lets a document load only its own files, and talk only to the outpost's
// replicas. Trusted Types, with no policy allowed, make the browser refuse any
// string as markup, so users' text stays text even if a script slips.
func policyOf(replicas []string, framedBy string) string {
	sources := sourcesOf(replicas)
	return "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
		"connect-src " + sources + "; frame-src " + sources + "; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors " + framedBy + "; " +
		"require-trusted-types-for 'script'; trusted-types 'none'"
}

func replicaOrigins(r *http.Request) []string {
	replicas, _ := service.Replicas(r)
	return service.Origins(replicas)
}

var relayPage = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en" data-replicas="{{.Replicas}}" data-pages="{{.Pages}}">
<title>Meridian</title>
<script type="module" src="relay.js"></script>
</html>
`))

// serveRelay gives the only document that can be framed. An open page keeps the policy that it was loaded with,
// so it calls replicas that were added since through a relay, which has today's. See static/routes.js.
func serveRelay(w http.ResponseWriter, r *http.Request) {
	replicas, pages := replicaOrigins(r), service.PageOrigins(r)
	w.Header().Set("Content-Security-Policy", policyOf(replicas, sourcesOf(pages)))
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	// A caller that has gone needs no answer.
	_ = relayPage.Execute(w, struct{ Replicas, Pages string }{strings.Join(replicas, " "), strings.Join(pages, " ")})
}
