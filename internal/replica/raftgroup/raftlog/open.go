package raftlog

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// Create makes an empty log that follows on from base, in a new directory. It
// is for one thread to fill with Append and then close.
func Create(fs vfs.FS, dir string, base Point) (*Log, error) {
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	l := &Log{
		// Fixed salts will do, since no file is recycled.
		config: Config{Rand: rand.NewPCG(1, 1), Now: func() time.Duration { return 0 }, Background: onDemand{}},
		files:  &files{fs: fs, dir: dir, maxSize: DefaultSegmentBytes},
		offset: segmentHeaderSize,
	}
	var err error
	if l.tail, err = l.files.prepare(0, l.config.Rand.Uint64(), false); err == nil {
		err = l.Append(&Record{State: State{Term: base.Term, Commit: base.Index}, Prev: base})
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// onDemand is a loop that never runs, so its futures are computed when they are needed.
type onDemand struct{}

func (onDemand) Post(func())                 {}
func (onDemand) After(time.Duration, func()) {}

// Open recovers a log and makes all of it durable.
func Open(c Config) (*Log, error) {
	l := &Log{config: c, files: &files{fs: c.FS, dir: c.Dir, maxSize: c.SegmentBytes}, began: c.Now()}
	last, err := l.load(func(path string) (vfs.File, error) { return c.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified) })
	if err == nil {
		err = l.resume(last)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Inspect opens a log for reading, and changes nothing. If its writer drops a segment meanwhile, the error may wrap os.ErrNotExist.
func Inspect(fs vfs.FS, dir string) (*Log, error) {
	l := &Log{files: &files{fs: fs, dir: dir}}
	_, err := l.load(func(path string) (vfs.File, error) { return fs.Open(path) })
	if err == nil {
		// A segment that is recycled while it is read looks like the log's end. The oldest go first, so none after this one has been.
		_, err = fs.Stat(l.newest.path)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Log) resume(lastRecord []byte) error {
	f := l.files
	for s := f.open[len(f.open)-1]; s != l.newest; s = f.open[len(f.open)-1] {
		f.open = f.open[:len(f.open)-1]
		if err := f.retire(s); err != nil {
			return err
		}
	}
	// The last record may be only in the page cache. If its sync failed, the
	// pages even count as clean, so it has to be written again.
	l.tail, l.written = l.newest, l.seq
	if err := writeSynced(l.tail.file, lastRecord, l.offset-int64(len(lastRecord))); err != nil {
		return err
	}
	return disk.SyncDir(f.fs, f.dir)
}

// Continue makes a log that was just opened follow on from a snapshot. If the
// log doesn't hold the snapshot's last entry, it starts afresh there.
func (l *Log) Continue(snapshot Point) error {
	if snapshot.Index < l.base.Index {
		return disk.Corruptf("the log starts after entry %d, but the snapshot ends at %d", l.base.Index, snapshot.Index)
	}
	if l.Has(snapshot) {
		return nil
	}
	reset := &Record{State: l.state, Prev: snapshot, reset: true}
	reset.State.Commit = snapshot.Index
	if reset.State.Term < snapshot.Term {
		reset.State.Term, reset.State.Vote = snapshot.Term, 0
	}
	return l.Append(reset)
}

// load indexes every segment, and returns the bytes of the last record.
func (l *Log) load(open func(path string) (vfs.File, error)) (lastRecord []byte, err error) {
	f := l.files
	names, err := f.fs.List(f.dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	var content []byte
	for _, name := range names {
		if strings.HasPrefix(name, ".") { // such as macOS adds to a copy
			continue
		}
		path := f.fs.PathJoin(f.dir, name)
		if strings.HasSuffix(name, spareSuffix) {
			f.spares = append(f.spares, path)
		}
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		file, err := open(path)
		if err != nil {
			return nil, err
		}
		s := &segment{path: path, file: file}
		f.open = append(f.open, s)
		if content, err = s.readAll(content); err != nil {
			return nil, err
		}
		if path != f.path(s.number, segmentSuffix) || s.number != f.open[0].number+uint64(len(f.open)-1) {
			return nil, disk.Corruptf("%s is out of sequence", path)
		}
		last, err := l.replay(s, content)
		if err != nil {
			return nil, err
		}
		if last != nil {
			lastRecord = append(lastRecord[:0], last...)
		}
	}
	if l.newest == nil {
		return nil, disk.Corruptf("%s holds no log", f.dir)
	}
	return lastRecord, nil
}

// readAll reads the file into buf, and its header into s.
func (s *segment) readAll(buf []byte) ([]byte, error) {
	header, err := disk.ReadSealed(s.file, s.path, make([]byte, segmentHeaderSize), 0)
	if err != nil {
		return nil, err
	}
	if err := disk.CheckVersion(s.path, header[0], version); err != nil {
		return nil, err
	}
	s.number, s.salt = le.Uint64(header[1:]), le.Uint64(header[9:])
	if s.opened, err = s.file.Stat(); err != nil {
		return nil, err
	}
	size := s.opened.Size()
	buf = slices.Grow(buf[:0], int(size))[:size]
	_, err = io.ReadFull(io.NewSectionReader(s.file, 0, size), buf)
	return buf, err
}

// replay indexes a segment's records, and returns the bytes of its last.
func (l *Log) replay(s *segment, content []byte) (last []byte, err error) {
	offset := segmentHeaderSize
	for {
		r, next, ok := decodeRecord(content, s, offset)
		if !ok {
			break
		}
		if l.newest != nil && (r.seq != l.seq+1 || !r.reset && r.Prev.Index > l.Last().Index) {
			return nil, disk.Corruptf("records are missing before offset %d of %s", offset, s.path)
		}
		l.index(&r, s)
		last, offset, l.offset = content[offset:next], next, int64(next)
	}
	s.wrote(content[:offset])
	// Only one write is ever unsynced, so a torn record has none after it.
	salt := le.AppendUint64(nil, s.salt)
	for rest := content[offset:]; len(rest) > 1; {
		at := bytes.Index(rest[1:], salt)
		if at < 0 {
			break
		}
		rest = rest[1+at:]
		if _, _, _, ok := decodeHeader(rest, s); ok {
			return nil, disk.Corruptf("the record at offset %d of %s fails its checksum", offset, s.path)
		}
	}
	return last, nil
}
