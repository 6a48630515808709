//go:build long && linux

package known

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab/labtest"
)

const (
	exitHolds   = 0
	exitShows   = 1
	exitNoSetUp = 2
	// A script aims at a moment, and may miss it. Its bug is open if any attempt shows it.
	attempts    = 3
	attemptTime = 15 * time.Minute
)

func TestKnownIssues(t *testing.T) {
	source, err := filepath.Abs(root)
	if err != nil {
		t.Fatal(err)
	}
	env := append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1", "MERIDIAN_SRC="+source, "MERIDIAN="+forAnyUser(t, labtest.Binary(t)))
	for _, name := range listed(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectFailure(t, name, env)
		})
	}
}

func expectFailure(t *testing.T, name string, env []string) {
	var code int
	var output string
	for range attempts {
		code, output = attempt(t, name, env)
		last := output[strings.LastIndexByte(output, '\n')+1:]
		switch {
		case strings.Contains(output, "Traceback (most recent call last)"):
		case code == exitShows:
			t.Log("failed, as expected:", last)
			return
		}
	}
	if code == exitHolds {
		t.Errorf("it is expected to fail, and holds; if it is fixed, delete its script and its line in the README:\n%s", output)
	} else {
		t.Errorf("it could not set its case up (exit %d):\n%s", code, output)
	}
}

func attempt(t *testing.T, name string, env []string) (code int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), attemptTime)
	defer cancel()
	script := exec.CommandContext(ctx, "python3", filepath.Join("testdata", name+".py"))
	script.Env, script.WaitDelay = env, time.Minute
	script.Cancel = func() error { return script.Process.Signal(os.Interrupt) } // so that it stops its network
	out, err := script.CombinedOutput()
	if script.ProcessState == nil {
		t.Fatal(err)
	}
	return script.ProcessState.ExitCode(), strings.TrimSpace(string(out))
}

// forAnyUser copies a program to where the service's user can run it, as some scripts have it do.
func forAnyUser(t *testing.T, program string) string {
	dir, err := os.MkdirTemp("", "meridian-program-") //nolint:usetesting // only its owner may enter the parent of t.TempDir
	if err == nil {
		t.Cleanup(func() { _ = os.RemoveAll(dir) })
		err = os.Chmod(dir, 0o755)
	}
	path := filepath.Join(dir, "meridian")
	if err == nil {
		err = exec.Command("install", "-m", "755", program, path).Run()
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}
