package labtest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// firstRelease is the commit of the release that wrote version 1 of every format.
const firstRelease = "858b617"

// FirstRelease builds the first released program from this checkout's git history.
func FirstRelease(t testing.TB) string {
	t.Helper()
	run := func(dir string, command ...string) string {
		t.Helper()
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("building the release %s, which needs the whole git history: %v: %v\n%s", firstRelease, command, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	dir := t.TempDir()
	run(run(".", "git", "rev-parse", "--show-toplevel"), "git", "archive", "-o", filepath.Join(dir, "source.tar"), firstRelease)
	run(dir, "tar", "-xf", "source.tar")
	// Without its path in the build, Go's cache serves every later one.
	run(dir, "go", "build", "-trimpath", "-buildvcs=false", "-o", "meridian", "./cmd/meridian")
	return filepath.Join(dir, "meridian")
}
