package kept

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/group"
)

const shards, size, roomy = 20, 64, 1 << 30

type sample struct {
	group.Name
	data []byte
}

func newSample(n byte) sample {
	data := make([]byte, shards*size)
	_, _ = rand.NewChaCha8([32]byte{n}).Read(data)
	return sample{group.Name{Cell: group.Cell{Middle: 2*uint32(n) + 1}, Shards: shards, Hash: group.Hash(data, size)}, data}
}

// arrive adds some parity shards, and flushes.
func (g sample) arrive(t *testing.T, s *Store, from, count int, now time.Duration) {
	t.Helper()
	for at := 64 + from; at < 64+from+count; at++ {
		s.Add(g.Name, at, erasure.Extend(g.data, size, at, 1), now)
	}
	if err := s.Flush(roomy, 0); err != nil {
		t.Fatal(err)
	}
}

func (g sample) rebuilds(t *testing.T, s *Store) {
	t.Helper()
	if data, err := s.Rebuild(s.Groups[0]); err != nil || !bytes.Equal(data, g.data) {
		t.Fatalf("rebuilt other data, or failed: %v", err)
	}
}

func overwrite(t *testing.T, s *Store, offset int64, data string) {
	t.Helper()
	f, err := s.fs.OpenReadWrite(s.path(s.Groups[0]), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.WriteAt([]byte(data), offset)
	}
	if err != nil || f.Close() != nil {
		t.Fatal(err)
	}
}

func TestShardsOutlastARestartWithATornTail(t *testing.T) {
	fs, g := vfs.NewMem(), newSample(1)
	s := Open(fs, "shards", nil, 0)
	g.arrive(t, s, 0, 12, 0)
	overwrite(t, s, s.Bytes(), "half a record")
	s = Open(fs, "shards", nil, 0)
	if g.arrive(t, s, 10, 5, 0); s.Groups[0].Lacks != shards-15 {
		t.Fatalf("after 15 distinct shards it lacks %d", s.Groups[0].Lacks)
	}
	g.arrive(t, s, 15, 30, 0)
	g.rebuilds(t, s)
	if s.Drop(func(*Group) bool { return true }); len(Open(fs, "shards", nil, 0).Groups) > 0 {
		t.Error("a dropped group came back")
	}
}

func TestDamageOnlyRaisesWhatAGroupLacks(t *testing.T) {
	s, g := Open(vfs.NewMem(), "shards", nil, 0), newSample(1)
	g.arrive(t, s, 0, shards, 0)
	overwrite(t, s, 200, "!")
	if _, err := s.Rebuild(s.Groups[0]); !errors.Is(err, ErrDamaged) || s.Groups[0].Lacks != 1 {
		t.Fatalf("with a damaged shard it lacks %d, and gives %v", s.Groups[0].Lacks, err)
	}
	g.arrive(t, s, 100, 1, 0)
	g.rebuilds(t, s)

	_ = s.fs.RemoveAll("shards")
	if _, err := s.Rebuild(s.Groups[0]); !errors.Is(err, ErrDamaged) {
		t.Fatalf("with no file it gives %v", err)
	}
	g.arrive(t, s, 200, shards, 0)
	g.rebuilds(t, s)
}

func TestShardsOfOtherBytesSpoilOnlyTheirGroup(t *testing.T) {
	s, g := Open(vfs.NewMem(), "shards", nil, 0), newSample(1)
	sample{g.Name, newSample(2).data}.arrive(t, s, 0, 1, 0)
	g.arrive(t, s, 1, shards, 0)
	if _, err := s.Rebuild(s.Groups[0]); !errors.Is(err, ErrDamaged) || len(s.Groups) > 0 {
		t.Fatalf("it gives %v, and keeps %d groups", err, len(s.Groups))
	}
}

func TestGroupsFinishInMemoryWhileTheFolderCannotBeWritten(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "shards")
	if err := os.WriteFile(dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	s, g := Open(vfs.Default, dir, nil, 0), newSample(1)
	for at := 64; at < 64+shards; at++ {
		if s.Add(g.Name, at, erasure.Extend(g.data, size, at, 1), 0); s.Flush(roomy, 0) == nil {
			t.Fatal("a plain file was written to as a folder")
		}
	}
	for n := range 3 * int(memory.Unwritten.Most) / 2000 {
		s.Add(group.Name{Cell: group.Cell{Middle: 100 + uint32(n%24)}, Shards: group.MaxShards}, n/24, make([]byte, 2000), 0)
	}
	if _ = s.Flush(roomy, 0); len(s.Groups) == 0 || s.Bytes() > memory.Unwritten.Most {
		t.Fatalf("it keeps %d groups in %d bytes", len(s.Groups), s.Bytes())
	}
	g.rebuilds(t, s)
}

func TestAbandonedGroupsGoAtTheBoundAndThenThoseThatLackMost(t *testing.T) {
	s := Open(vfs.NewMem(), "shards", nil, 0)
	const now = 2 * abandoned
	for n, g := range []struct {
		has int
		ago time.Duration
	}{{15, time.Hour}, {5, 0}, {19, abandoned + 1}, {10, time.Minute}, {2, abandoned + time.Hour}} {
		newSample(byte(n)).arrive(t, s, 0, g.has, now-g.ago)
	}
	for _, want := range [][]int{{5, 15, 1, 10}, {5, 15, 10}, {5, 10}, {5}} {
		err := s.Flush(s.Bytes()-1, now)
		if !slices.EqualFunc(s.Groups, want, func(g *Group, lacks int) bool { return g.Lacks == lacks }) || err != nil {
			t.Fatalf("kept %+v, %v, want those that lack %v", s.Groups, err, want)
		}
	}
	for n := range uint32(2 * MaxGroups) {
		s.Add(group.Name{Cell: group.Cell{Middle: n + 1}, Shards: 2}, 0, []byte{1, 2}, 10)
	}
	if err := s.Flush(roomy, 0); err != nil || len(s.Groups) != MaxGroups {
		t.Errorf("kept %d groups, %v", len(s.Groups), err)
	}
}

// A sender that gets no reports goes round a backlog of more groups than are kept, and each lap brings half of each.
func TestSomeGroupsFinishInLapsOfTooManyGroups(t *testing.T) {
	s, now := Open(vfs.NewMem(), "shards", nil, 0), time.Duration(0)
	for lap := range 2 {
		for n := range uint32(MaxGroups * 3 / 2) {
			now += time.Minute
			s.Add(group.Name{Cell: group.Cell{Middle: n + 1}, Shards: 2}, lap, []byte{1, 2}, now)
			if err := s.Flush(roomy, now); err != nil {
				t.Fatal(err)
			}
		}
	}
	if !slices.ContainsFunc(s.Groups, func(g *Group) bool { return g.Lacks == 0 }) {
		t.Error("each group was dropped before its turn came again")
	}
}
