package vault

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// meteredStore counts what passes, and fails all changes once left has run out.
type meteredStore struct {
	Store
	put, got, listed int
	left             *int
}

var errCrashed = errors.New("the writer has crashed")

func (s *meteredStore) change(do func() error) error {
	if s.left != nil {
		if *s.left--; *s.left < 0 {
			return errCrashed
		}
	}
	return do()
}

func (s *meteredStore) Put(name string, data []byte) error {
	s.put += len(data)
	return s.change(func() error { return s.Store.Put(name, data) })
}

func (s *meteredStore) Delete(name string) error {
	return s.change(func() error { return s.Store.Delete(name) })
}

func (s *meteredStore) Get(name string) ([]byte, error) {
	data, err := s.Store.Get(name)
	s.got += len(data)
	return data, err
}

func (s *meteredStore) List(prefix, after string, progress func()) ([]string, error) {
	names, err := s.Store.List(prefix, after, progress)
	s.listed += len(names)
	return names, err
}

// An ageingVault is sent the snapshots of some files, as a keeper would send and prune them.
type ageingVault struct {
	*Vault
	t           testing.TB
	store       *meteredStore
	extentBytes int64
	rng         *rand.ChaCha8
	// summed is false for the snapshots of an earlier format.
	summed bool
	origin string
	read   int

	files  map[string]*raftgroup.HeldFile
	number uint64
	kept   []SnapshotName
	// contents has the files of each kept snapshot.
	contents []map[string][]byte
}

func newAgeingVault(t testing.TB) *ageingVault {
	s := &meteredStore{Store: Folder(vfs.NewMem(), "/vault")}
	a := &ageingVault{t: t, store: s, extentBytes: 256, rng: rand.NewChaCha8([32]byte{}), summed: true, origin: "a", number: 1}
	var err error
	a.Vault, err = Create(s, Owner{"net", 1, "mars"}, KindVault)
	a.must(err)
	a.files = map[string]*raftgroup.HeldFile{}
	return a
}

func (a *ageingVault) must(err error) {
	if a.t.Helper(); err != nil {
		a.t.Fatal(err)
	}
}

type heldBytes struct {
	vfs.File
	data []byte
	read *int
}

func (h heldBytes) ReadAt(p []byte, offset int64) (int, error) {
	*h.read += len(p)
	return copy(p, h.data[offset:]), nil
}

func (a *ageingVault) grow(name string, by int) {
	f := a.files[name]
	if f == nil {
		f = &raftgroup.HeldFile{File: transfer.File{File: disk.File{Name: name}}, Content: heldBytes{read: &a.read}}
		a.files[name] = f
	}
	h, more := f.Content.(heldBytes), make([]byte, by)
	_, _ = a.rng.Read(more)
	_, _ = f.Write(more)
	h.data = append(h.data, more...)
	f.Content, f.Extents = h, transfer.Extents{Bytes: 1 << 20, Sums: []uint64{xxh3.Hash(h.data)}}
}

// send uploads a snapshot, adopts it and prunes.
func (a *ageingVault) send(damage ...string) error {
	delete(a.files, "")
	a.grow("", 10)
	held, content := &raftgroup.HeldSnapshot{Origin: a.origin}, map[string][]byte{}
	for _, name := range slices.Sorted(maps.Keys(a.files)) {
		f := *a.files[name]
		if !a.summed || name == "" {
			f.Extents = transfer.Extents{}
		}
		held.Files, content[name] = append(held.Files, f), f.Content.(heldBytes).data
	}
	held.Description, held.Files, held.Point.Index = held.Files[0], held.Files[1:], a.number
	u, err := a.newUpload(uploadPlan{lineage: 1, number: a.number, bases: a.kept, avoid: damage, trustOrigin: true, trustShards: damage == nil, extentBytes: a.extentBytes}, held)
	for done := false; err == nil && !done; {
		done, err = u.step()
	}
	if err != nil {
		return err
	}
	names, err := a.listSnapshots(1)
	a.must(err)
	older := min(len(a.kept), 1)
	if damage != nil {
		older = 0
	}
	delete(content, "")
	a.kept, a.contents, a.number = append(names[:1], a.kept[:older]...), append([]map[string][]byte{content}, a.contents[:older]...), a.number+1
	garbage, err := a.garbage(1, a.kept, a.number, 0)
	for i := 0; i < len(garbage) && err == nil; i++ {
		err = a.remove(garbage[i])
	}
	return err
}

// check requires that each kept snapshot gives its files, and counts the extents that they use.
func (a *ageingVault) check() (used map[string]bool) {
	a.t.Helper()
	used = map[string]bool{}
	for i, name := range a.kept {
		m, err := a.getManifest(name)
		a.must(err)
		got := map[string][]byte{}
		files := m.Files[1:]
		for _, list := range m.Settled {
			settled, err := a.getSettled(&list)
			a.must(err)
			files = append(files, settled...)
		}
		r := &fileReading{ctx: a.t.Context(), Reader: a.alone(), name: name}
		a.must(r.open())
		for _, f := range files {
			var data bytes.Buffer
			a.must(r.copyFile(&data, f))
			got[f.Name] = data.Bytes()
			for _, e := range append(m.extents(), f.Extents...) {
				used[e.Name] = true
			}
		}
		if !maps.EqualFunc(got, a.contents[i], bytes.Equal) {
			a.t.Fatalf("%v gives %d files for %d, or other bytes", name, len(got), len(a.contents[i]))
		}
	}
	return used
}

func (a *ageingVault) stored() (names []string) {
	for s := loose; s < shards; s++ {
		found, err := a.listExtents(s)
		a.must(err)
		for _, n := range found {
			names = append(names, n.text)
		}
	}
	return names
}

// live is one snapshot's worth of an outpost: segments grow, a table is rewritten, and now and then old tables are merged.
func (a *ageingVault) live(step int, rng *rand.Rand) {
	for stream := range 3 {
		a.grow(fmt.Sprintf("stream-%d-%d", stream, step/(10+7*stream)), 1+rng.IntN(int(a.extentBytes)/(1+5*stream)))
	}
	delete(a.files, fmt.Sprint("accounts-", step-1))
	a.grow(fmt.Sprint("accounts-", step), rng.IntN(3*int(a.extentBytes)))
	if a.grow(fmt.Sprint("keys-", step), 300); step%25 == 24 {
		for old := range 25 {
			delete(a.files, fmt.Sprint("keys-", step-old))
		}
		a.grow(fmt.Sprint("merged-", step), 7500)
	}
}

func TestACrashAtAnyPointOfMergingAndSettlingLosesNothing(t *testing.T) {
	t.Parallel()
	a, rng := newAgeingVault(t), rand.New(rand.NewPCG(1, 2))
	for step := range 80 {
		a.summed, a.origin = step >= 20, fmt.Sprint(step/33)
		a.live(step, rng)
		// It dies after each number of changes in turn. What it had sent is not sent again, so it gets further each time.
		for lasts, number := 0, a.number; a.number == number; lasts++ {
			a.store.left = new(lasts)
			if err := a.send(); err != nil && !errors.Is(err, errCrashed) {
				t.Fatal(err)
			}
			a.check()
		}
	}
	a.store.left = nil
	for range shards {
		a.must(a.send())
	}
	if used, stored := a.check(), a.stored(); len(stored) != len(used) {
		t.Errorf("after a sweep of every shard, %d extents are stored and %d used", len(stored), len(used))
	}
}

func TestAManifestStaysSmallAndExtentsAreMerged(t *testing.T) {
	t.Parallel()
	a, rng := newAgeingVault(t), rand.New(rand.NewPCG(1, 2))
	for step := range 300 {
		a.live(step, rng)
		a.must(a.send())
		m, err := a.getManifest(a.kept[0])
		if a.must(err); len(m.Files)+len(extentsOf(m.Files)) > 60 {
			t.Fatalf("snapshot %d lists %d files and %d extents itself", step, len(m.Files), len(extentsOf(m.Files)))
		}
	}
	var least int
	for _, f := range a.files {
		least += int(f.Size/a.extentBytes) + 1
	}
	used, stored := a.check(), a.stored()
	if lists := len(a.files); len(stored) != len(used) || len(used) > 3*least/2+lists {
		t.Errorf("%d extents are stored and %d used, where %d would do", len(stored), len(used), least)
	}
	a.origin, a.read, a.store.put = "another replica", 0, 0
	if a.must(a.send()); a.read > 8*int(a.extentBytes) {
		t.Errorf("another replica read %d bytes for an upload", a.read)
	}
}

func TestOnlyASnapshotWithSumsUsesShards(t *testing.T) {
	a, rng := newAgeingVault(t), rand.New(rand.NewPCG(1, 2))
	a.summed = false
	for step := range 40 {
		a.live(step, rng)
		a.must(a.send())
	}
	data, err := a.get(a.kept[0].String())
	if a.must(err); data[0] != version || slices.ContainsFunc(a.stored(), func(name string) bool { return strings.Contains(name, "/") }) {
		t.Errorf("the manifest has version %d, and the extents are %q", data[0], a.stored())
	}
	a.summed = true
	a.must(a.send())
	if data, err = a.get(a.kept[0].String()); err != nil || data[0] != shardedVersion {
		t.Errorf("with sums, the manifest has version %d: %v", data[0], err)
	}
}

func TestAnySettledExtentThatIsDamagedIsFoundAndSentAgain(t *testing.T) {
	t.Parallel()
	a, rng := newAgeingVault(t), rand.New(rand.NewPCG(1, 2))
	for step := range 60 {
		a.live(step, rng)
		a.must(a.send())
	}
	var pass extentPass
	for trial := range 40 {
		a.kept, a.contents = a.kept[:1], a.contents[:1]
		names := slices.Sorted(maps.Keys(a.check()))
		victim := a.root + extentShelf + names[rng.IntN(len(names))]
		if trial%2 == 0 {
			a.must(a.store.Put(victim, []byte("rot")))
		} else {
			a.must(a.store.Delete(victim))
		}
		var avoid []string
		for seconds := 0; avoid == nil; seconds++ {
			m, err := a.getManifest(a.kept[0])
			a.must(err)
			damage, err := pass.plan(a.Vault, m, rng.Uint64())
			if damage == nil && err == nil {
				damage, err = pass.step(a.Vault)
			}
			if a.must(err); damage != nil {
				avoid = damage.Extents
			} else if seconds > len(names) {
				t.Fatalf("%s was not found", victim)
			}
		}
		a.must(a.send(avoid...))
	}
	a.check()
}

func TestMergingSpreadsNoDamageOfTheReplicas(t *testing.T) {
	a := newAgeingVault(t)
	var err error
	for step := 0; err == nil && step < 20; step++ {
		a.grow("stream", 10)
		if data := a.files["stream"].Content.(heldBytes).data; step == 3 {
			a.contents[0]["stream"], a.contents[1]["stream"] = bytes.Clone(a.contents[0]["stream"]), bytes.Clone(a.contents[1]["stream"])
			data[5] ^= 1
		}
		err = a.send()
	}
	if !damaged(err) {
		t.Errorf("a changed byte was merged, with %v", err)
	}
}

func TestPartsComeFromSettledFilesAndFromAnAncestor(t *testing.T) {
	a, rng := newAgeingVault(t), rand.New(rand.NewPCG(1, 2))
	for step := range 60 {
		a.live(step, rng)
		a.must(a.send())
	}
	a.must(a.putLineage(Lineage{ID: 2, Parent: &Parting{Lineage: 1}}, 1))
	r := a.Parts(2)
	for name, want := range a.contents[0] {
		var got []byte
		for part := range slices.Chunk(want, 100) {
			data, err := r.read(transfer.Part{Name: name, Offset: int64(len(got)), Size: int64(len(part))})
			a.must(err)
			got = append(got, data...)
		}
		if !bytes.Equal(got, want) {
			t.Errorf("%s came back as %d bytes for %d, or as others", name, len(got), len(want))
		}
	}
}
