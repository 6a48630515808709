package labtest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// PreviousRelease builds the program that wrote format 7, the only one that may run beside this one.
func PreviousRelease(t testing.TB) string { return Release(t, "46dfa334") }

// SixthRelease builds the program that wrote format 6, for the tests of what an outpost gains as it leaves that format.
func SixthRelease(t testing.TB) string { return Release(t, "09e19816") }

// FourthRelease builds the program that wrote format 4, for the tests of data and folders that it left.
func FourthRelease(t testing.TB) string { return Release(t, "6cd1a65") }

// Release builds a commit from this checkout's git history.
func Release(t testing.TB, commit string) string {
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
