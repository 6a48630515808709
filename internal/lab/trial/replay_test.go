//go:build long

package trial

import (
	"bytes"
	"encoding/json"
	"maps"
	"os/exec"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/trace"
)

// benchReplay runs a trace as a user would, and gives its rows' answers by outcome or reason, and how many payments were made.
func benchReplay(t *testing.T, dir string) (rows map[string]int, payments int) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), labtest.Binary(t), "bench", "replay", dir, "--json")
	cmd.Env, cmd.Stderr = append(cmd.Environ(), "TMPDIR="+t.TempDir()), &stderr
	stdout, err := cmd.Output()
	var report struct {
		Verified bool
		Payments int
		Outcomes map[string]int
	}
	if err != nil || json.Unmarshal(stdout, &report) != nil || !report.Verified {
		t.Fatalf("%v\n%s\n%s", err, stdout, &stderr)
	}
	t.Logf("%s", stdout)
	return report.Outcomes, report.Payments
}

func TestReplayOfAScript(t *testing.T) {
	got, payments := benchReplay(t, "testdata/script")
	if want := map[string]int{"accepted": 6, "insufficient_funds": 2, "unknown_payee": 1}; !maps.Equal(got, want) || payments != 4 {
		t.Errorf("got %v and %d payments, want %v and 4, as two rows are retries", got, payments, want)
	}
}

func TestReplayOfARandomTrace(t *testing.T) {
	dir := t.TempDir()
	recipe := trace.Recipe{Network: network.Reference(), Seed: *seed, Accounts: 300, Rate: 20, Length: 20 * time.Minute, FaultEvery: time.Minute}
	if err := recipe.Write(dir); err != nil {
		t.Fatal(err)
	}
	if got, _ := benchReplay(t, dir); got["accepted"] == 0 || got["insufficient_funds"] == 0 {
		t.Errorf("the trace did not test both sorts of answer: %v", got)
	}
}
