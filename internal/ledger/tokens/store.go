package tokens

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

const (
	// defaultMemtableBytes holds about 25,000 tokens. Each snapshot has the memtables' records, and each full one costs a file.
	defaultMemtableBytes = 1 << 20
	// maxMemtables may be in memory before the table is Behind.
	maxMemtables = 3
	// MemoryBytes is the most that a table takes from format 5 on, beside a fifth of a byte for each token.
	MemoryBytes = 16 << 20

	// A file is merged with all newer ones unless it is over mergeRatio times their size. Twenty million tokens then lie in at most seven files.
	mergeRatio = 2
	// mergeStepBytes is what a merge writes before a full memtable gets its turn.
	mergeStepBytes = 1 << 20
	// maxFiles is where merges go ahead of memtables, and so slow the issuing of tokens down to their own pace.
	maxFiles = 24
)

// Options say where a table keeps its files. They change no answer.
type Options struct {
	FS  vfs.FS
	Dir string
	// MemtableBytes is how much is gathered in memory before it is written. Zero suits production.
	MemtableBytes int
	// OnError is told when a look-up fails.
	OnError func(error)
}

// store writes a table's full memtables to files, and merges those. Each replica does so in its own time.
type store struct {
	Options
	// mu is held for each piece of work, and taken before Table.mu.
	mu     sync.Mutex
	nextID uint64
	// merges are those under way. Each one's inputs are newer than those of the one before.
	merges []*merge
}

// merge is a file that is being written from other layers.
type merge struct {
	inputs []*file
	from   union
	to     *fileWriter
}

// Open gives the table its files, as of a checkpoint's manifest, and deletes any others.
func (ts *Table) Open(o Options, manifest []byte) error {
	o.MemtableBytes = cmp.Or(o.MemtableBytes, defaultMemtableBytes)
	ts.store.Options = o
	extents, err := ts.readManifest(manifest)
	if err != nil {
		return err
	}
	for _, e := range slices.Backward(extents) {
		f, err := openFile(o.FS, o.Dir, e)
		if err != nil {
			return err
		}
		f.listed, ts.store.nextID = firstCheckpoint, max(ts.store.nextID, e.id)
		if err := ts.swap(nil, nil, f); err != nil {
			return err
		}
	}
	names, err := o.FS.List(o.Dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !slices.ContainsFunc(extents, func(e extent) bool { return e.name() == name }) {
			err = errors.Join(err, o.FS.Remove(o.FS.PathJoin(o.Dir, name)))
		}
	}
	return err
}

var errClosed = errors.New("the table of tokens is closed")

// Close closes the files. Look-ups that need them fail from then on.
func (ts *Table) Close() error {
	ts.store.mu.Lock()
	defer ts.store.mu.Unlock()
	ts.mu.Lock()
	defer ts.mu.Unlock()
	var err error
	for _, m := range ts.store.merges {
		err = errors.Join(err, m.to.out.Close())
	}
	if ts.store.merges = nil; !ts.closed {
		for _, f := range ts.layers().disk.list() {
			err = errors.Join(err, f.data.Close())
		}
	}
	ts.closed = true
	return err
}

// Behind reports whether memory would pass its bound if more records came before Maintain has run.
func (ts *Table) Behind() bool { return len(ts.layers().memtables) > maxMemtables }

// Due reports whether a memtable waits for Maintain.
func (ts *Table) Due() bool { return len(ts.layers().memtables) > 1 }

// Maintain writes a full memtable, or a part of a merge. It reports whether to call it again. It is safe beside every other call.
func (ts *Table) Maintain() (more bool, err error) {
	s := &ts.store
	s.mu.Lock()
	defer s.mu.Unlock()
	switch ls := ts.layers(); {
	case len(ls.memtables) > 1 && (len(ls.disk.list()) < maxFiles || len(s.merges) == 0):
		oldest := ls.memtables[len(ls.memtables)-1:]
		err = ts.rewrite(&layers{memtables: oldest}, nil)
	case len(s.merges) > 0:
		err = ts.stepMerge()
	default:
		return false, nil
	}
	if err == nil {
		err = s.planMerge(ts.layers().disk.list())
	}
	if err != nil {
		return false, fmt.Errorf("tokens: %w", err)
	}
	return true, nil
}

// planMerge begins a merge of the files that are newer than any which are being merged, if one is due.
func (s *store) planMerge(files []*file) error {
	if n := len(s.merges); n > 0 {
		files = files[:slices.Index(files, s.merges[n-1].inputs[0])]
	}
	count, newer := 0, int64(0)
	for i, f := range files {
		if f.size <= mergeRatio*newer {
			count = i + 1
		}
		newer += f.size
	}
	if count == 0 {
		return nil
	}
	m, err := s.begin(unionOf(nil, files[:count], 0, lastID))
	if err == nil {
		m.inputs, s.merges = files[:count], append(s.merges, m)
	}
	return err
}

func (s *store) begin(from union) (*merge, error) {
	s.nextID++
	to, err := createFile(s.FS, s.Dir, s.nextID)
	return &merge{from: from, to: to}, err
}

// advance reads up to so many bytes of records, and writes those that drops doesn't match.
func (m *merge) advance(bytes int, drops func(record) bool) (done bool, _ error) {
	for bytes > 0 {
		r, err := m.from.next()
		if r != nil && (drops == nil || !drops(r)) {
			err = m.to.add(r)
		}
		if r == nil || err != nil {
			return true, err
		}
		bytes -= len(r)
	}
	return false, nil
}

// end gives the file that a merge has written, or nil if it has no record.
func (s *store) end(m *merge) (*file, error) {
	if err := errors.Join(m.to.finish(), disk.SyncDir(s.FS, s.Dir)); err != nil {
		return nil, err
	}
	if m.to.pages == 0 {
		return nil, s.FS.Remove(s.FS.PathJoin(s.Dir, m.to.name()))
	}
	return openFile(s.FS, s.Dir, m.to.extent)
}

func (s *store) abandon(m *merge) error {
	return errors.Join(m.to.out.Close(), s.FS.Remove(s.FS.PathJoin(s.Dir, m.to.name())))
}

func (ts *Table) stepMerge() error {
	s, files := &ts.store, ts.layers().disk.list()
	m := s.merges[len(s.merges)-1]
	var drops func(record) bool
	if slices.Contains(m.inputs, files[len(files)-1]) { // or else a forgotten record may be hiding an older one
		drops = ts.forgotten
	}
	done, err := m.advance(min(mergeStepBytes, s.MemtableBytes), drops)
	if !done {
		return nil
	}
	if s.merges = s.merges[:len(s.merges)-1]; err != nil {
		return errors.Join(err, s.abandon(m))
	}
	f, err := s.end(m)
	if err != nil {
		return err
	}
	return ts.swap(nil, m.inputs, f)
}

// rewrite replaces some layers by one file, without the records that drops matches. They are the oldest memtable, or all that there are.
func (ts *Table) rewrite(old *layers, drops func(record) bool) error {
	m, err := ts.store.begin(old.from(0, lastID))
	if err != nil {
		return err
	}
	for done := false; !done; {
		if done, err = m.advance(mergeStepBytes, drops); err != nil {
			return errors.Join(err, ts.store.abandon(m))
		}
	}
	f, err := ts.store.end(m)
	if err != nil {
		return err
	}
	return ts.swap(old.memtables, old.disk.list(), f)
}

// swap puts a file, if there is one, in the place of some layers. It deletes the files that no checkpoint lists.
func (ts *Table) swap(memtables []*memtable, files []*file, with *file) (err error) {
	ts.mu.Lock()
	now := ts.layers()
	next := &layers{memtables: slices.DeleteFunc(slices.Clone(now.memtables), func(m *memtable) bool { return slices.Contains(memtables, m) })}
	list, at := slices.Clone(now.disk.list()), 0
	if len(files) > 0 {
		at = slices.Index(list, files[0])
	}
	if list = slices.Delete(list, at, at+len(files)); with != nil {
		list = slices.Insert(list, at, with)
	}
	if len(list) > 0 {
		next.disk = &fileSet{files: list}
	}
	ts.current.Store(next)
	ts.retired = append(ts.retired, files...)
	ts.mu.Unlock()
	for _, f := range files {
		err = errors.Join(err, f.data.Close())
	}
	return errors.Join(err, ts.deleteRetired(firstCheckpoint))
}

// deleteRetired deletes the files that have been replaced, unless this checkpoint or a later one lists them.
func (ts *Table) deleteRetired(checkpoint uint64) (err error) {
	var unlisted []*file
	ts.mu.Lock()
	ts.retired = slices.DeleteFunc(ts.retired, func(f *file) bool {
		if f.listed < checkpoint {
			unlisted = append(unlisted, f)
		}
		return f.listed < checkpoint
	})
	ts.mu.Unlock()
	for _, f := range unlisted {
		err = errors.Join(err, ts.store.FS.Remove(f.path))
	}
	return err
}

// drop forgets the records that match and aren't revoked. It rewrites every file, so it is only for restores.
func (ts *Table) drop(matches func(record) bool) {
	drops := func(r record) bool {
		dropped := !r.revoked() && !ts.forgotten(r) && matches(r)
		if dropped {
			ts.note(r)
		}
		return dropped
	}
	s := &ts.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if ls := ts.layers(); ls.disk == nil && len(ls.memtables) <= 1 {
		ts.active().drop(drops)
		return
	}
	var err error
	for _, m := range s.merges {
		err = errors.Join(err, s.abandon(m))
	}
	s.merges = nil
	ts.fail(errors.Join(err, ts.rewrite(ts.layers(), drops)))
}
