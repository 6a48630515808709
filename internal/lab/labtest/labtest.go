// Package labtest runs networks of real processes in tests.
package labtest

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
)

// `go tool -n` leaves the program in Go's build cache, so it is linked once for
// all packages and runs, and nothing has to be cleaned up.
var build = sync.OnceValues(func() (string, error) {
	var stderr bytes.Buffer
	cmd := exec.Command("go", "tool", "-n", "meridian")
	cmd.Stderr = &stderr
	path, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("build meridian: %w\n%s", err, &stderr)
	}
	return strings.TrimSpace(string(path)), dependOnSource()
})

// dependOnSource lists the program's source folders. Go reruns a cached test
// when a folder that it read has changed, and knows nothing of what it ran.
func dependOnSource() error {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return err
	}
	for _, top := range []string{"api", "client", "cmd", "internal"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(filepath.Dir(string(module)), top), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}

// Binary is the meridian program, built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Balance is what each account from Openings begins with.
const Balance entry.Amount = 1000_00

// Openings gives each outpost the accounts 1 to count, named like "Holder 7".
func Openings(outposts, count int) []network.Opening {
	var openings []network.Opening
	for home := range outposts {
		for i := range count {
			account := entry.NewAccount(entry.Outpost(home), uint32(i+1))
			openings = append(openings, network.Opening{Account: account, Name: fmt.Sprintf("Holder %d", i+1), Balance: Balance})
		}
	}
	return openings
}

// Start runs a network until the test ends, and shows its logs if the test
// fails. It supplies Dir and Binary, and 100 accounts an outpost, unless o has them.
func Start(t testing.TB, o lab.Options) *lab.Lab {
	t.Helper()
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	if _, err := lab.Attach(o.Dir); err != nil && o.Openings == nil {
		n, err := o.Plan()
		if err != nil {
			t.Fatal(err)
		}
		o.Openings = network.Listed(Openings(len(n.Outposts), 100))
	}
	l, err := lab.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			showLogs(t, l)
		}
		if err := l.Destroy(); err != nil {
			t.Error(err)
		}
	})
	return l
}

func showLogs(t testing.TB, l *lab.Lab) {
	const tail = 3000
	for _, r := range l.Replicas() {
		if text, err := os.ReadFile(r.LogPath()); err == nil {
			t.Logf("the end of the log of %s:\n%s", r.Name, text[max(0, len(text)-tail):])
		}
	}
}

// Fault does what lab.Fault does, or ends the test.
func Fault(t testing.TB, l *lab.Lab, action, target, value string) []string {
	t.Helper()
	hit, err := l.Fault(t.Context(), action, target, value)
	if err != nil {
		t.Fatalf("%s %s %s: %v", action, target, value, err)
	}
	return hit
}

// Await polls until done reports true. Its limit is only there to end a test that hangs.
func Await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
