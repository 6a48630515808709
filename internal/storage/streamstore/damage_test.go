package streamstore

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/storage/block"
)

// sample is a saved store with every kind of record and of parked piece.
type sample struct {
	fs       vfs.FS
	manifest []byte
	files    []disk.File
}

const sampleHeld = 19*block.Size + 50

func sampleStore(t failer) sample {
	s, fs := truths()[1], vfs.NewMem()
	store := open(t, fs, small, nil)
	offer(t, store, slices.Concat(s.blocks[:19], s.blocks[21:26])...)
	offer(t, store, s.plain(firstOf(19), sampleHeld), s.plain(sampleHeld+10, sampleHeld+500))
	settle(t, store)
	manifest, files, err := store.Checkpoint().Save()
	check(t, err)
	return sample{fs, manifest, files}
}

// useAll reads a copy of the sample in every way. Whatever it is given must be
// true, and it returns the errors.
func useAll(t failer, store *Store) (errs []error) {
	s, v := truths()[1], store.View()
	for n := entry.Number(1); n <= sampleHeld; n += block.Size {
		got, err := v.Read(s.id, n)
		if errs = append(errs, err); err == nil && !slices.Equal(got, s.slice(n, min(n+block.Size-1, sampleHeld))) {
			t.Fatalf("wrong entries from %d", n)
		}
	}
	account := people.Accounts(s.id)[300]
	model := newNaive(s)
	model.held = sampleHeld
	want := model.postings(account, everything)
	var failed error
	for m, err := range v.Postings(s.id, account, everything, false) {
		if failed = err; err != nil {
			break
		} else if m != want[0] {
			t.Fatalf("posting %d, want %d", m.Number, want[0].Number)
		}
		want = want[1:]
	}
	if failed == nil && len(want) > 0 {
		t.Fatalf("%d postings are missing", len(want))
	}
	in, err := store.Offer(s.blocks[19:21], noBudget, 0)
	if err == nil && (in.Forks != nil || store.View().Count(s.id) != lastOf(25)) {
		t.Fatalf("the stream ends at %d, with forks %v", store.View().Count(s.id), in.Forks)
	}
	return slices.DeleteFunc(append(errs, failed, err), func(err error) bool { return err == nil })
}

// scrubAll checks every record of every file.
func scrubAll(store *Store) (err error) {
	extents := store.View().segments()
	for _, pf := range store.parkedFiles {
		for _, f := range pf.snapshot().files {
			extents = append(extents, f.extent)
		}
	}
	var buf []byte
	for _, e := range extents {
		for at := int64(0); at < e.size && err == nil; {
			at, err = e.file.Check(at, e.size, &buf)
		}
	}
	return err
}

func TestDamageIsAlwaysCaught(t *testing.T) {
	longtest.Slow(t)
	saved := sampleStore(t)
	intact := open(t, copyFiles(t, saved.fs, saved.files, nil), small, saved.manifest)
	check(t, errors.Join(append(useAll(t, intact), scrubAll(intact))...))

	rapid.Check(t, func(t *rapid.T) {
		victim := rapid.SampledFrom(saved.files).Draw(t, "file")
		at := rapid.IntRange(0, int(victim.Size)-1).Draw(t, "offset")
		if rapid.Bool().Draw(t, "from the end") {
			at = int(victim.Size) - 1 - at
		}
		fault := rapid.SampledFrom([]string{"flip", "flip", "flip", "zero", "cut", "delete", "swap"}).Draw(t, "fault")
		fs := copyFiles(t, saved.fs, saved.files, func(name string, data []byte) []byte {
			switch {
			case name != victim.Name:
			case fault == "flip":
				data[at] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
			case fault == "zero":
				clear(data[max(at-4096, 0) : at+1])
			case fault == "cut":
				return data[:at]
			case fault == "delete":
				return nil
			default:
				other := saved.files[(slices.Index(saved.files, victim)+1)%len(saved.files)]
				copy(data, readFile(t, saved.fs, other.Name))
			}
			return data
		})
		written := []disk.Written{{Path: fs.PathJoin(testDir, victim.Name), Size: victim.Size, Sum: disk.Sum(readFile(t, saved.fs, victim.Name)[:victim.Size])}}
		scrub := func(fs vfs.FS) error {
			return (&disk.Scrubber{FS: fs, Pace: victim.Size, List: func() []disk.Written { return written }}).Step()
		}
		check(t, scrub(saved.fs))
		store, err := Open(fs, testDir, small, saved.manifest)
		errs := []error{scrub(fs), err}
		if err == nil {
			errs = append([]error{scrub(fs), scrubAll(store)}, useAll(t, store)...)
		}
		for _, err := range errs {
			if !errors.Is(err, disk.ErrCorrupt) {
				t.Fatalf("got %v, want damage", err)
			}
		}
	})
}

func TestManifestIsChecked(t *testing.T) {
	saved := sampleStore(t)
	fs := copyFiles(t, saved.fs, saved.files, nil)
	for i := range saved.manifest {
		flipped := slices.Clone(saved.manifest)
		flipped[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, saved.manifest[:i]} {
			if _, err := Open(fs, testDir, small, bad); !errors.Is(err, disk.ErrCorrupt) {
				t.Fatalf("damage at byte %d gives %v", i, err)
			}
		}
	}
	future := slices.Clone(saved.manifest[:len(saved.manifest)-disk.SumSize])
	future[0] = volumesVersion + 1
	if _, err := Open(fs, testDir, small, disk.Seal(future, 0)); !errors.Is(err, disk.ErrVersion) || errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("a later version gives %v", err)
	}
	if _, err := Open(fs, testDir, Options{Streams: 4}, saved.manifest); err == nil || errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("another network gives %v", err)
	}
	// No failure above may have deleted anything.
	check(t, errors.Join(useAll(t, open(t, fs, small, saved.manifest))...))
}

func FuzzManifest(f *testing.F) {
	saved := sampleStore(f)
	f.Add(saved.manifest[:len(saved.manifest)-disk.SumSize])
	empty := save(f, open(f, vfs.NewMem(), small, nil))
	f.Add(empty[:len(empty)-disk.SumSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		manifest := disk.Seal(slices.Clone(body), 0)
		fs := copyFiles(t, saved.fs, saved.files, nil)
		store, err := Open(fs, testDir, small, manifest)
		if err != nil {
			return
		}
		if again := open(t, fs, small, save(t, store)); again.View().Count(1) != store.View().Count(1) {
			t.Fatalf("the store changes as it is saved and opened")
		}
	})
}

// failing makes the nth operation of some kinds fail, and no other.
func failing(nth int, kinds ...errorfs.OpKind) (_ errorfs.Injector, reached func() bool) {
	return errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) {
			if nth--; nth == -1 {
				return errorfs.ErrInjected
			}
		}
		return nil
	}), func() bool { return nth < 0 }
}

func TestMaintainCanBeRetriedAfterAFailedWrite(t *testing.T) {
	longtest.Slow(t)
	s := truths()[1]
	for nth := 0; ; nth++ {
		faults, reached := failing(nth, errorfs.OpCreate, errorfs.OpFileWriteAt)
		fs := errorfs.Wrap(vfs.NewMem(), faults)
		store := open(t, fs, small, nil)
		store.Append(s.id, s.slice(1, sampleHeld))
		failures := 0
		for more := true; more; {
			var err error
			if more, err = store.Maintain(); err != nil {
				more, failures = true, failures+1
			}
		}
		if !reached() {
			return
		} else if failures != 1 {
			t.Fatalf("operation %d failed, and Maintain did %d times", nth, failures)
		}
		store = open(t, fs, small, save(t, store))
		offer(t, store, s.blocks[21:26]...)
		check(t, errors.Join(append(useAll(t, store), scrubAll(store))...))
	}
}

func TestNoSaveSucceedsAfterAFailedSync(t *testing.T) {
	for nth := range 2 { // the segment's sync, and the directory's
		faults := &errorfs.Toggle{}
		faults.Injector, _ = failing(nth, errorfs.OpFileSync, errorfs.OpFileSyncData)
		store := open(t, errorfs.Wrap(vfs.NewMem(), faults), small, nil)
		faults.On()
		offer(t, store, truths()[1].blocks[0])
		settle(t, store)
		for range 2 {
			if _, _, err := store.Checkpoint().Save(); !errors.Is(err, errorfs.ErrInjected) {
				t.Fatalf("sync %d failed, and Save gives %v", nth, err)
			}
		}
	}
}
