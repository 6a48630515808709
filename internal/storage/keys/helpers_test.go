package keys

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
)

const testDir = "data/keys"

// failer is what testing.T and rapid.T share.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// A pattern is a way in which clients choose keys.
type pattern int

const (
	timed       pattern = iota // UUIDv7, a little out of order
	timedBadly                 // the same, and a few from a clock that is years ahead
	random                     // UUIDv4
	shouted                    // UUIDv4 in capitals
	numbered                   // a long common prefix and a counter
	freeText                   // any length
	sharedText                 // a few texts, in many scopes
	allPatterns                // each key in any of the above
)

// A source makes distinct keys, and remembers their records.
type source struct {
	rng   *rand.Rand
	items []item
	has   map[Key]bool

	rareRefusals bool // and with no details, as in real traffic
}

func newSource(seed uint64) *source {
	return &source{rng: rand.New(rand.NewPCG(seed, 0)), has: map[Key]bool{}}
}

func uuidBits(version, millisecond uint64, rng *rand.Rand) (id uuid.UUID) {
	binary.BigEndian.PutUint64(id[:], millisecond<<16|version<<12|rng.Uint64()&0xfff)
	binary.BigEndian.PutUint64(id[8:], 2<<62|rng.Uint64()>>2)
	return id
}

func (s *source) text(p pattern) string {
	switch now := uint64(1<<40 + len(s.items)); p {
	case timed:
		return uuidBits(7, now-s.rng.Uint64N(8), s.rng).String()
	case timedBadly:
		return uuidBits(7, now+s.rng.Uint64N(20)/19<<36, s.rng).String()
	case random:
		return uuidBits(4, s.rng.Uint64(), s.rng).String()
	case shouted:
		return strings.ToUpper(s.text(random))
	case numbered:
		return fmt.Sprintf("payroll-of-the-mars-habitat-%d", len(s.items))
	case freeText:
		text := make([]byte, 1+s.rng.IntN(MaxText))
		for i := range text {
			text[i] = byte(' ' + s.rng.IntN(95))
		}
		return string(text)
	case sharedText:
		return "rent"[:1+s.rng.IntN(4)]
	}
	return s.text(pattern(s.rng.IntN(int(allPatterns))))
}

// fresh returns a key that has not been added.
func (s *source) fresh(p pattern) Key {
	for {
		if k := Make(entry.Account(s.rng.Uint32N(1<<20)), s.text(p)); !s.has[k] {
			return k
		}
	}
}

func (s *source) add(k Key) Record {
	r := Record{Fields: s.rng.Uint64(), Number: 1<<33 + uint64(len(s.items))}
	if s.rareRefusals {
		if s.rng.IntN(200) == 0 {
			r.Code, r.Number = 1, 0
		}
	} else if s.rng.IntN(10) == 0 {
		r.Code, r.Number = uint8(1+s.rng.IntN(255)), s.rng.Uint64()>>s.rng.IntN(65)
	}
	s.items, s.has[k] = append(s.items, item{k, r}), true
	return r
}

// rewind forgets all but the first n keys, and returns the others.
func (s *source) rewind(n int) []item {
	lost := append([]item(nil), s.items[n:]...)
	for _, it := range lost {
		delete(s.has, it.key)
	}
	s.items = s.items[:n]
	return lost
}

func open(t failer, fs vfs.FS, o Options, manifest []byte) *Store {
	t.Helper()
	s := openOld(t, fs, o, manifest)
	s.PlaceSeals()
	return s
}

// openAligned opens a store whose tables are alike.
func openAligned(t failer, fs vfs.FS, o Options, manifest []byte) *Store {
	t.Helper()
	s := openOld(t, fs, o, manifest)
	s.Align(7)
	return s
}

// An opener is open, openOld or openAligned.
type opener func(t failer, fs vfs.FS, o Options, manifest []byte) *Store

// inBothVersions runs a test on stores that write tables of each version.
func inBothVersions(t *testing.T, test func(*testing.T, opener)) {
	t.Run("version 1", func(t *testing.T) { test(t, openOld) })
	t.Run("version 2", func(t *testing.T) { test(t, open) })
}

// openOld opens a store that writes tables of version 1.
func openOld(t failer, fs vfs.FS, o Options, manifest []byte) *Store {
	t.Helper()
	s, err := Open(fs, testDir, o, manifest)
	must(t, err)
	return s
}

// fill puts n new keys as the ledger would, with Maintain keeping up.
func fill(t failer, s *Store, from *source, p pattern, n int) {
	t.Helper()
	for range n {
		k := from.fresh(p)
		expectAbsent(t, s.Get, k)
		s.Put(&k, from.add(k))
		if s.oldestFrozen() != nil {
			settle(t, s)
		}
	}
}

// settle runs Maintain until nothing is left to do.
func settle(t failer, s *Store) {
	t.Helper()
	for more := true; more || s.nextMerge() != nil; {
		var err error
		more, err = s.Maintain()
		must(t, err)
	}
}

func save(t failer, s *Store) ([]byte, []disk.File) {
	t.Helper()
	c := s.Checkpoint()
	manifest, files, err := c.Save()
	must(t, err)
	c.Release()
	return manifest, files
}

type getter func(*Key) (Record, bool, error)

func expectAbsent(t failer, get getter, k Key) {
	if r, ok, err := get(&k); ok || err != nil {
		t.Helper()
		t.Fatalf("absent key %v gave %v, %v, %v", k, r, ok, err)
	}
}

func expectPresent(t failer, get getter, items ...item) {
	for _, it := range items {
		if r, ok, err := get(&it.key); !ok || err != nil || r != it.record {
			t.Helper()
			t.Fatalf("key %v gave %v, %v, %v; want %v", it.key, r, ok, err, it.record)
		}
	}
}

func readFile(t failer, fs vfs.FS, name string) []byte {
	t.Helper()
	f, err := fs.Open(fs.PathJoin(testDir, name))
	must(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(t, err)
	return data
}

func writeFile(t failer, fs vfs.FS, name string, data []byte) {
	t.Helper()
	must(t, disk.MakeDir(fs, testDir))
	f, err := fs.Create(fs.PathJoin(testDir, name), vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.Write(append([]byte(nil), data...))
	must(t, err)
	must(t, f.Sync())
	must(t, f.Close())
	must(t, disk.SyncDir(fs, testDir))
}

// copyFiles does what the transfer of a snapshot does.
func copyFiles(t failer, from vfs.FS, files []disk.File) *vfs.MemFS {
	t.Helper()
	to := vfs.NewCrashableMem()
	for _, f := range files {
		writeFile(t, to, f.Name, readFile(t, from, f.Name)[:f.Size])
	}
	return to
}

// startMerging puts random keys until a merge has been planned.
func startMerging(t failer, s *Store, from *source) {
	t.Helper()
	for len(s.merges) == 0 {
		for range s.options.MemtableKeys - 1 {
			k := from.fresh(random)
			s.Put(&k, from.add(k))
		}
		save(t, s)
	}
}

func serially(n int, f func(i int)) {
	for i := range n {
		f(n - 1 - i)
	}
}

func keyFrom(scope entry.Account, src []byte) (k Key, rest []byte, err error) {
	rest, err = k.Read(scope, src)
	return k, rest, err
}

func sectionsOf(t failer, tab *table) (all []*section) {
	t.Helper()
	for _, c := range tab.indexed() {
		sections, err := new(reader).opened(c)
		must(t, err)
		all = append(all, sections...)
	}
	return all
}
