package panics_test

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"

	"meridian.example/meridian/internal/service/panics"
	"meridian.example/meridian/internal/storage/keys"
)

func serve(handle func()) {
	defer func() { _ = recover() }() // as net/http does
	defer func() { panics.Judge(recover(), slog.Default()) }()
	handle()
}

func TestOnlyABrokenInvariantStopsTheProcess(t *testing.T) {
	const which = "MERIDIAN_TEST_PANIC"
	failures := map[string]func(){
		"serving":   func() { panic("a bug") },
		"invariant": func() { keys.AppendText(nil, strings.Repeat("x", keys.MaxText+1)) },
	}
	if name := os.Getenv(which); name != "" {
		serve(failures[name])
		return
	}
	for name, want := range map[string]string{"serving": "serving a caller panicked", "invariant": "panic: keys: text is longer"} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), which+"="+name)
		said, err := child.CombinedOutput()
		if stopped := err != nil; stopped != (name == "invariant") || !strings.Contains(string(said), want) {
			t.Errorf("a panic of %s ended with %v, and said %s", name, err, said)
		}
	}
}
