package labtest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// FirstRelease builds the program that wrote version 1 of the formats.
func FirstRelease(t testing.TB) string { return buildRelease(t, "858b617") }

// SecondRelease builds the program that wrote version 2 of the formats.
func SecondRelease(t testing.TB) string { return buildRelease(t, "3bbeb9b") }

// ThirdRelease builds the program that wrote version 3 of the formats.
func ThirdRelease(t testing.TB) string { return buildRelease(t, "3c9c54b") }

// buildRelease builds a commit from this checkout's git history.
func buildRelease(t testing.TB, commit string) string {
	t.Helper()
	run := func(dir string, command ...string) string {
		t.Helper()
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("building the release %s, which needs the whole git history: %v: %v\n%s", commit, command, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	dir := t.TempDir()
	run(run(".", "git", "rev-parse", "--show-toplevel"), "git", "archive", "-o", filepath.Join(dir, "source.tar"), commit)
	run(dir, "tar", "-xf", "source.tar")
	// Without its path in the build, Go's cache serves every later one.
	run(dir, "go", "build", "-trimpath", "-buildvcs=false", "-o", "meridian", "./cmd/meridian")
	return filepath.Join(dir, "meridian")
}
