package vault

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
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
	u, err := a.newUpload(uploadPlan{lineage: 1, number: a.number, bases: a.kept, avoid: damage, trustOrigin: true, extentBytes: a.extentBytes}, held)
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

