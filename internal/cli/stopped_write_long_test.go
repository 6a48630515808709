//go:build long

package cli_test

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab/labtest"
)

var writeStopped = flag.Bool("write-stopped", false, "make the missing archives of stopped networks, with releases that are built from git history")

func TestWriteStoppedNetworks(t *testing.T) {
	if !*writeStopped {
		t.Skip("it runs only with -write-stopped")
	}
	for _, n := range stoppedNetworks {
		if _, err := os.Stat(n.archive()); err == nil {
			continue
		}
		t.Run(n.name, func(t *testing.T) {
			u := newUpgrade(t, labtest.Release(t, n.commit))
			facts := u.liveThrough(n)
			u.runInstalled("down")
			text, err := json.Marshal(facts)
			u.check(err)
			u.write(factsFile, string(text))
			u.pack(n.archive())
		})
	}
}

// liveThrough has Mars lose its disks after a backup, and with them the keys of two equal payments.
func (u *upgrade) liveThrough(n stoppedNetwork) (facts stoppedFacts) {
	if n.format > 1 {
		u.id("account open mars:2 --name Bakery --balance 9.00")
		facts.Batch = u.payAtomically("mars:1", "mars:2")
		u.entries += 3
	}
	facts.Marks = u.leaveMarks()
	u.runInstalled("backup create monday --replica mars/leader")
	u.pay(lunch + "monday")
	u.pay(lunch + "tuesday")
	if u.awaitHealth(u.entries); n.restoreReached != "" {
		u.run("fault blackout mars", 0, "")
	}
	switch {
	case n.format > 4: // its vault has the keys
		u.restoreMarsAsInstalled("--keep-tokens --discard vault")
	case n.format > 1:
		u.restoreMarsAsInstalled("--keep-tokens")
	default:
		u.restoreMarsAsInstalled()
	}
	if n.restoreReached == "" {
		u.payOnceRecovered("restored")
		u.awaitHealth(u.entries)
	} else if u.advanceRestoreTo(n.restoreReached); n.announced {
		u.openBriefly("mars>earth")
	}
	u.awaitVoters()
	facts.Entries = u.entries
	return facts
}

// openBriefly ends the blackout of one link for a few light times.
func (u *upgrade) openBriefly(link string) {
	u.run("fault restore "+link, 0, "")
	time.Sleep(time.Second)
	u.run("fault blackout "+link, 0, "")
}

// advanceRestoreTo brings a dark Mars to a step of the first release's restore, and leaves it dark. A step ends only
// after a round trip, and Mars is checked between opening each direction, so no step is missed.
func (u *upgrade) advanceRestoreTo(step string) {
	l := u.lab()
	reached := func() (found bool) {
		for _, r := range l.ReplicasAt(mars) {
			labtest.Await(u.t, r.Name+" to show its restore", func() bool {
				s, _ := l.Status(u.t.Context(), r)
				found = found || strings.Contains(s.String(), step)
				return strings.Contains(s.String(), "restored from backup")
			})
		}
		return found
	}
	links := []string{"mars>earth", "earth>mars"}
	labtest.Await(u.t, "the restore to reach "+step, func() bool {
		if reached() {
			return true
		}
		u.openBriefly(links[0])
		slices.Reverse(links)
		return false
	})
}

// pack leaves out the program, what names this machine's paths, the emulator's copies of data, and the certificates, which would expire.
func (u *upgrade) pack(archive string) {
	u.check(filepath.WalkDir(u.dir, func(path string, d fs.DirEntry, err error) error {
		switch name := filepath.Base(path); {
		case err != nil:
			return err
		case d.IsDir() && name == "old":
			u.check(os.RemoveAll(path))
			return fs.SkipDir
		case !d.IsDir() && slices.Contains([]string{"meridian", "log", "last-run", "data-place.toml", "ca.crt", "ca.pem", "tls.pem"}, name):
			return os.Remove(path)
		}
		return nil
	}))
	u.check(os.MkdirAll(filepath.Dir(archive), 0o755))
	file, err := os.Create(archive)
	u.check(err)
	zipped := gzip.NewWriter(file)
	packed := tar.NewWriter(zipped)
	u.check(errors.Join(packed.AddFS(os.DirFS(u.dir)), packed.Close(), zipped.Close(), file.Close()))
}
