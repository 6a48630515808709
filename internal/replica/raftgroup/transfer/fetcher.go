package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

const (
	// A request is repeated once nothing has come for twice as long as the last chunk took, within these bounds.
	retryAfter, maxRetryAfter = 500 * time.Millisecond, pinTime / 2
	maxRetries                = 8
	// sameDiscount is how much faster than the rate unchanged chunks go by,
	// since they are only read.
	sameDiscount = 4
)

// ErrInterrupted ends a fetch whose source went quiet or dropped the snapshot.
// What has arrived stays, for the next fetch to use.
var ErrInterrupted = errors.New("the transfer was interrupted")

// Config is what a Fetcher needs.
type Config struct {
	FS      vfs.FS
	Runtime loop.Runtime
	Loop    loop.Loop
	// The head goes to the path Head, and its files under Dir.
	Head, Dir string
	// Rate is in bytes a second.
	ChunkBytes, Rate int64
	// Send carries a request to a peer's Source.Serve.
	Send func(peer network.Slot, request []byte)
	// Arriving changes while a long answer from a peer comes in.
	Arriving func(peer network.Slot) uint64
	// List reads the head once it has arrived.
	List func() ([]File, error)
	// Done ends each fetch. Without an error, Dir durably holds just the snapshot's files.
	// disk.ErrCorrupt means that the source's copy is damaged.
	Done func(error)
}

// Fetcher fetches one snapshot at a time.
type Fetcher struct {
	config Config
	busy   bool
	peer   network.Slot
	// files starts with the head, whose size comes with its first chunk.
	files []File
	// ask is the request that is out. Changing its serial cancels its timers.
	ask      ask
	askedAt  time.Duration
	patience time.Duration
	file     vfs.File
	// had is how many bytes the open file started with.
	had int64
	// own is this replica's copy of the chunk asked for, and seen is the checksum of the file so
	// far.
	own         bytes.Buffer
	seen        File
	done, total atomic.Int64
}

// NewFetcher makes an idle fetcher.
func NewFetcher(c Config) *Fetcher {
	c.ChunkBytes = min(c.ChunkBytes, maxChunk)
	return &Fetcher{config: c}
}

// Progress gives the bytes done and the bytes in all. Any goroutine may call it.
func (f *Fetcher) Progress() (done, total int64) { return f.done.Load(), f.total.Load() }

// Start fetches a peer's newest snapshot. No fetch may be running.
func (f *Fetcher) Start(peer network.Slot) {
	f.busy, f.peer, f.patience = true, peer, retryAfter
	f.files = []File{{File: disk.File{Name: f.config.Head, Size: f.config.ChunkBytes}}}
	f.ask = ask{serial: f.config.Runtime.Uint64()}
	f.done.Store(0)
	f.total.Store(0)
	f.check(f.request())
}

// Close abandons a running fetch without calling Done.
func (f *Fetcher) Close() error {
	f.busy, f.own = false, bytes.Buffer{}
	f.ask.serial++
	return f.closeFile()
}

func (f *Fetcher) closeFile() error {
	file := f.file
	if f.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (f *Fetcher) check(err error) {
	if err != nil {
		f.config.Done(errors.Join(err, f.Close()))
	}
}

// later runs a task after d, unless the fetch has moved on.
func (f *Fetcher) later(d time.Duration, task func() error) {
	serial := f.ask.serial
	f.config.Loop.After(d, func() {
		if f.busy && f.ask.serial == serial {
			f.check(task())
		}
	})
}

func (f *Fetcher) request() error {
	a, want := &f.ask, f.files[f.ask.file]
	if f.file == nil {
		if err := f.open(want); err != nil {
			return err
		}
	}
	a.size, a.have = min(f.config.ChunkBytes, want.Size-a.offset), nil
	if a.size > 0 && a.offset+a.size <= f.had {
		// The page cache may hide the very damage that this fetch is to repair.
		f.own.Reset()
		if err := disk.CopyUncached(&f.own, f.config.FS, want.Name, a.offset, a.offset+a.size); err != nil {
			return err
		}
		a.have = hash(f.own.Bytes())
	}
	f.askedAt = f.config.Runtime.Now()
	return f.send(0)
}

func (f *Fetcher) send(tries int) error {
	if tries > maxRetries {
		return fmt.Errorf("%w: slot %d doesn't answer", ErrInterrupted, f.peer)
	}
	f.config.Send(f.peer, f.ask.encode())
	f.await(tries)
	return nil
}

// await repeats no request while an answer is coming in. Each copy would be answered in full, and hold up the next.
func (f *Fetcher) await(tries int) {
	was := f.config.Arriving(f.peer)
	f.later(f.patience, func() error {
		if f.config.Arriving(f.peer) == was {
			return f.send(tries + 1)
		}
		f.config.Send(f.peer, (&ask{serial: f.ask.serial - 1, snapshot: stillHere}).encode())
		f.await(0)
		return nil
	})
}

// open keeps the file's contents for reuse, unless it is longer than the file wanted.
func (f *Fetcher) open(want File) (err error) {
	fs := f.config.FS
	f.seen = File{}
	if info, err := fs.Stat(want.Name); err == nil && f.ask.file > 0 && info.Size() <= want.Size {
		f.had = info.Size()
		f.file, err = fs.OpenReadWrite(want.Name, vfs.WriteCategoryUnspecified)
		return err
	}
	f.had = 0
	f.file, err = create(fs, want.Name)
	return err
}

// Deliver takes a peer's answer.
func (f *Fetcher) Deliver(peer network.Slot, answer []byte) {
	if c, err := decodeChunk(answer); err == nil && f.busy && peer == f.peer && c.serial == f.ask.serial {
		f.check(f.accept(c))
	}
}

func (f *Fetcher) accept(c chunk) error {
	a, want := &f.ask, &f.files[f.ask.file]
	if a.snapshot == 0 {
		a.snapshot, want.Size, a.size = c.snapshot, c.fileSize, min(a.size, c.fileSize)
	}
	same := c.verdict == verdictSame && a.have != nil
	if c.snapshot == 0 || c.fileSize != want.Size || !same && (c.verdict != verdictData || int64(len(c.data)) != a.size) {
		return fmt.Errorf("%w: slot %d no longer has the snapshot", ErrInterrupted, f.peer)
	}
	if err := f.store(c.data, want); err != nil {
		return err
	}
	f.patience = min(max(2*(f.config.Runtime.Now()-f.askedAt), retryAfter), maxRetryAfter)
	pace := time.Duration(a.size) * time.Second / time.Duration(f.config.Rate)
	if same {
		pace, c.data = pace/sameDiscount, f.own.Bytes()
	}
	_, _ = f.seen.Write(c.data) // never fails
	a.serial++
	f.done.Add(a.size)
	if a.offset += a.size; a.offset == want.Size {
		if err := f.nextFile(); err != nil || !f.busy {
			return err
		}
	}
	f.later(f.askedAt+pace-f.config.Runtime.Now(), f.request)
	return nil
}

// store syncs every chunk, since a large sync later would stall the Raft log's.
func (f *Fetcher) store(data []byte, want *File) error {
	if len(data) == 0 && f.ask.offset+f.ask.size < want.Size {
		return nil
	}
	if len(data) > 0 {
		if _, err := f.file.WriteAt(data, f.ask.offset); err != nil {
			return err
		}
	}
	if err := f.file.Sync(); err != nil {
		// The page cache may now hold bytes that the disk never will.
		return errors.Join(err, f.config.FS.Remove(want.Name))
	}
	return nil
}

func (f *Fetcher) nextFile() error {
	c := &f.config
	if err := f.closeFile(); err != nil {
		return err
	}
	if f.ask.file == 0 {
		files, err := c.List()
		if err != nil {
			return err
		}
		for _, file := range files {
			file.Name = c.FS.PathJoin(c.Dir, file.Name)
			f.files = append(f.files, file)
		}
		f.total.Store(Bytes(f.files))
		if err := f.prune(); err != nil {
			return err
		}
	} else if err := f.files[f.ask.file].verify(f.seen); err != nil {
		return err
	}
	f.ask.offset = 0
	if f.ask.file++; f.ask.file < uint64(len(f.files)) {
		return nil
	}
	if err := f.prune(); err != nil {
		return err
	}
	f.busy, f.own = false, bytes.Buffer{}
	c.Done(nil)
	return nil
}

// prune removes the files that the snapshot doesn't list, and syncs every folder.
func (f *Fetcher) prune() error {
	wanted := make(map[string]bool, len(f.files))
	for _, file := range f.files {
		wanted[file.Name] = true
	}
	if err := disk.MakeDir(f.config.FS, f.config.Dir); err != nil {
		return err
	}
	return pruneDir(f.config.FS, f.config.Dir, wanted)
}

func pruneDir(fs vfs.FS, dir string, wanted map[string]bool) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		switch {
		case err != nil:
		case info.IsDir():
			err = pruneDir(fs, path, wanted)
		case !wanted[path]:
			err = fs.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	return disk.SyncDir(fs, dir)
}
