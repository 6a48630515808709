package names

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func TestNamesOutlastAPowerCutAndLaterOnesAreWrittenOver(t *testing.T) {
	fs, s := vfs.NewCrashableMem(), new(Store)
	must(t, s.Attach(fs, "/", "names", nil))
	var refs []Ref
	name := func(i int) string { return strings.Repeat(string(rune('a'+i%26)), i/100%2*(i*37%561)) }
	for range 4 {
		for range 1000 {
			refs = append(refs, s.Add(uint64(len(refs)), name(len(refs))))
		}
		checkpoint := s.Checkpoint()
		for range 500 {
			s.Add(0, "lost")
		}
		manifest, _, err := checkpoint.Save()
		must(t, errors.Join(err, disk.SyncDir(fs, "/")))
		fs, s = fs.CrashClone(vfs.CrashCloneCfg{}), new(Store)
		must(t, s.Attach(fs, "/", "unused", manifest))
		for i, ref := range refs {
			if got, err := s.Get(uint64(i), ref); err != nil || got != name(i) {
				t.Fatalf("name %d is %q, %v", i, got, err)
			}
		}
	}
}

func TestDamageIsNeitherReadNorSaved(t *testing.T) {
	for what, flip := range map[string]func(*Store) Ref{
		"the last page":        func(s *Store) Ref { s.filling[headBytes] ^= 1; return 1 << slotBits },
		"a length":             func(s *Store) Ref { s.filling[0] ^= 1; return 1 << slotBits },
		"a page to be written": func(s *Store) Ref { s.unwritten[0].data[headBytes] ^= 1; return 0 },
	} {
		s := new(Store)
		must(t, s.Attach(vfs.NewMem(), "/", "names", nil))
		for range 100 {
			s.Add(1, "Ada")
		}
		_, read := s.Get(1, flip(s))
		if _, _, saved := s.Checkpoint().Save(); !errors.Is(read, disk.ErrCorrupt) || !errors.Is(saved, disk.ErrCorrupt) {
			t.Errorf("damage to %s was read with %v, and saved with %v", what, read, saved)
		}
	}
}
