package service_test

import (
	"net/http"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/rig"
)

func TestABadHeaderGetsAReason(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: new(rig.Script).Node})
	for _, header := range [][]string{
		{"Content-Type", "text/plain;charset=UTF-8"}, {"Content-Type", ""}, {"Content-Type", "application/json; charset=latin1"},
		{"Connect-Timeout-Ms", "1.5"}, {"Connect-Timeout-Ms", "12345678901"}, {"Connect-Protocol-Version", "2"},
	} {
		if status, text := callJSON(t, n, 0, "Locate", "{}", header...); status != http.StatusBadRequest || !strings.Contains(text, `"reason":"malformed"`) || !strings.Contains(text, header[0]) {
			t.Errorf("%q got %d %s", header, status, text)
		}
	}
	for _, header := range [][]string{{"Content-Type", "Application/JSON; charset=UTF-8"}, {"Connect-Timeout-Ms", "9999999999"}, {"Connect-Protocol-Version", "1"}} {
		if status, text := callJSON(t, n, 0, "Locate", "{}", header...); status != http.StatusOK {
			t.Errorf("%q got %d %s", header, status, text)
		}
	}
}

func TestAnEncodingsNameMayBeInAnyCase(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: new(rig.Script).Node})
	for _, name := range []string{"gzip", "GZIP", "Gzip"} {
		if status, text := callJSON(t, n, 0, "Locate", string(gzipped(t, "{}")), "Content-Encoding", name); status != http.StatusOK || !strings.Contains(text, "earth-1") {
			t.Errorf("%s got %d %s", name, status, text)
		}
	}
}
