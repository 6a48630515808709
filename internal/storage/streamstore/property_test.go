package streamstore

import (
	"bytes"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/storage/block"
)

// machine drives a store as a replica would, and a naive model beside it.
type machine struct {
	fs      *vfs.MemFS
	store   *Store
	streams []*naive

	manifest []byte
	files    []disk.File
	log      []func(*rapid.T) // the calls since the manifest, which check their own results

	pending   *Checkpoint // taken, and not yet saved
	pendingAt int

	oldView    *View
	oldStreams []*naive
}

func (m *machine) open(t *rapid.T) {
	o := small
	o.RunBlocks = rapid.SampledFrom([]int{1, 3, 64}).Draw(t, "run")
	o.SegmentRuns = rapid.IntRange(1, 3).Draw(t, "segment")
	o.CacheBlocks = rapid.SampledFrom([]int{1, 16}).Draw(t, "cache")
	if rapid.Bool().Draw(t, "parallel") {
		o.Parallel = atOnce
	}
	m.store = open(t, m.fs, o, m.manifest)
	if rapid.Bool().Draw(t, "lifted") {
		m.store.LiftCaps()
	}
	if rapid.Bool().Draw(t, "volumes") {
		m.store.BindVolumes()
	}
	m.store.caps.joinAt = 3
	m.pending, m.oldView = nil, nil
	for _, call := range m.log {
		call(t)
	}
}

func (m *machine) appendOwn(t *rapid.T) {
	own := m.streams[0]
	n := rapid.SampledFrom([]entry.Number{1, 300, block.Size - own.held%block.Size, 5 * block.Size}).Draw(t, "entries")
	entries := own.slice(own.held+1, min(own.held+n, own.count()))
	before := m.store.View()
	call := func(*rapid.T) { m.store.Append(0, entries) }
	call(t)
	m.log = append(m.log, call)
	for range entries {
		own.held++
		own.seen[own.held] = true
	}
	own.compare(t, before.Extend(0))
}

func (m *machine) drawPieces(t *rapid.T) (pieces []block.Piece) {
	s := m.streams[rapid.SampledFrom([]int{1, 1, 1, 2}).Draw(t, "stream")]
	first := s.drawNumber(t)
	if rapid.Bool().Draw(t, "whole blocks") {
		k := int(block.Of(first))
		return s.blocks[k:min(k+rapid.IntRange(1, 12).Draw(t, "blocks"), len(s.blocks))]
	}
	for range rapid.IntRange(1, 4).Draw(t, "pieces") {
		p := s.plain(first, first+entry.Number(rapid.SampledFrom([]int{0, 7, 120, 300, block.Size}).Draw(t, "size")))
		pieces = append(pieces, p)
		first = min(max(p.Last()+entry.Number(rapid.IntRange(0, 4).Draw(t, "step")), 3)-2, s.count())
	}
	return pieces
}

func (m *machine) offer(t *rapid.T) {
	var pieces []block.Piece
	for range rapid.IntRange(0, 3).Draw(t, "groups") {
		pieces = append(pieces, m.drawPieces(t)...)
	}
	if own := m.streams[0]; own.held > 0 && rapid.Bool().Draw(t, "echo") {
		pieces = append(pieces, own.plain(min(own.drawNumber(t), own.held), own.held))
	}
	pieces = rapid.Permutation(pieces).Draw(t, "order")
	budget := rapid.SampledFrom([]int{noBudget, noBudget, 0, 1, 500, 3 * block.Size}).Draw(t, "budget")
	lent := slices.Clone(pieces)
	for i := range lent {
		lent[i].Data = slices.Clone(lent[i].Data)
	}
	first, err := m.store.Offer(lent, budget, 0)
	check(t, err)
	for _, p := range lent {
		clear(p.Data)
	}
	absorb(t, m.streams, pieces, budget, first)
	for _, runs := range [][]Run{first.Seen, first.Held} { // their entries are valid only until the next Offer
		for i := range runs {
			runs[i].Entries = slices.Clone(runs[i].Entries)
		}
	}
	m.log = append(m.log, func(t *rapid.T) {
		again, err := m.store.Offer(pieces, budget, 0)
		if err != nil || !sameIntake(first, again) {
			t.Fatalf("a replayed Offer differs: %v", err)
		}
	})
}

func sameIntake(a, b OfferResult) bool {
	same := func(a, b Run) bool {
		return a.Stream == b.Stream && a.First == b.First && slices.Equal(a.Entries, b.Entries)
	}
	return a.More == b.More && reflect.DeepEqual(a.Forks, b.Forks) &&
		slices.EqualFunc(a.Seen, b.Seen, same) && slices.EqualFunc(a.Held, b.Held, same)
}

// checkpoint takes one or saves it, so that other calls come in between.
func (m *machine) checkpoint(t *rapid.T) {
	if m.pending == nil {
		m.pending, m.pendingAt = m.store.Checkpoint(), len(m.log)
		if rapid.Bool().Draw(t, "save later") {
			return
		}
	}
	var err error
	m.manifest, m.files, err = m.pending.Save()
	check(t, err)
	check(t, m.pending.Release())
	m.pending, m.log = nil, m.log[m.pendingAt:]
}

func (m *machine) crash(t *rapid.T) {
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: rapid.SampledFrom([]int{0, 100}).Draw(t, "unsynced"),
		RNG:                 rand.New(rand.NewPCG(1, 1)),
	})
	m.open(t)
}

func (m *machine) transfer(t *rapid.T) {
	m.fs = copyFiles(t, m.fs, m.files, nil)
	m.open(t)
}

func readFile(t failer, fs vfs.FS, name string) []byte {
	f, err := fs.Open(fs.PathJoin(testDir, name))
	check(t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	check(t, err)
	return data
}

// copyFiles copies a checkpoint to a new disk, through tamper if that is set.
func copyFiles(t failer, from vfs.FS, files []disk.File, tamper func(name string, data []byte) []byte) *vfs.MemFS {
	to := vfs.NewCrashableMem()
	check(t, disk.MakeDir(to, testDir))
	for _, file := range files {
		data := readFile(t, from, file.Name)[:file.Size]
		if tamper != nil {
			if data = tamper(file.Name, data); data == nil {
				continue
			}
		}
		f, err := to.Create(to.PathJoin(testDir, file.Name), vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = f.Write(data)
		check(t, err)
		check(t, f.Sync())
		check(t, f.Close())
	}
	check(t, disk.SyncDir(to, testDir))
	return to
}

func (m *machine) keepView(t *rapid.T) {
	if m.oldView != nil {
		for _, s := range m.oldStreams {
			s.compare(t, m.oldView)
		}
	}
	m.oldView, m.oldStreams = m.store.View(), nil
	for _, s := range m.streams {
		m.oldStreams = append(m.oldStreams, s.clone())
	}
}

func TestAgainstNaiveModel(t *testing.T) {
	longtest.Slow(t)
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{fs: vfs.NewCrashableMem()}
		for _, s := range truths() {
			m.streams = append(m.streams, newNaive(s))
		}
		m.open(t)
		t.Repeat(map[string]func(*rapid.T){
			"append":      m.appendOwn,
			"offer":       m.offer,
			"offer again": m.offer,
			"offer more":  m.offer,
			"checkpoint":  m.checkpoint,
			"crash":       m.crash,
			"transfer":    m.transfer,
			"keep a view": m.keepView,
			"scrub":       func(t *rapid.T) { check(t, scrubAll(m.store)) },
			"settle":      func(t *rapid.T) { settle(t, m.store) },
			"maintain": func(t *rapid.T) {
				_, err := m.store.Maintain()
				check(t, err)
			},
			"": func(t *rapid.T) {
				m.streams[rapid.SampledFrom([]int{1, 1, 0, 2}).Draw(t, "stream")].compare(t, m.store.View())
			},
		})
	})
}

func TestSegmentsAreTheSameHoweverEntriesArrive(t *testing.T) {
	s := truths()[1]
	ways := map[string]func(*Store){
		"appended": func(store *Store) { store.Append(s.id, s.entries) },
		"blocks in reverse": func(store *Store) {
			for _, p := range slices.Backward(s.blocks) {
				offer(t, store, p)
			}
		},
		"small pieces": func(store *Store) {
			for n := entry.Number(1); n <= s.count(); n = store.View().Count(s.id) + 1 {
				offer(t, store, s.plain(n, n+1500))
				settle(t, store)
			}
		},
	}
	var want []byte
	for way, fill := range ways {
		fs := vfs.NewMem()
		store := open(t, fs, small, nil)
		store.BindVolumes()
		fill(store)
		settle(t, store)
		save(t, store)
		names, err := fs.List(testDir)
		check(t, err)
		var got []byte
		for _, name := range slices.Sorted(slices.Values(names)) {
			got = append(append(got, name...), readFile(t, fs, name)...)
		}
		if want != nil && !bytes.Equal(got, want) {
			t.Errorf("%s: the files differ: %v", way, names)
		}
		want = got
	}
}
