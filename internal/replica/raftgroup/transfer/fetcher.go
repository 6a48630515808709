package transfer

import (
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
	// Requests are repeated once nothing has come for twice as long as the last chunk took, within these bounds.
	retryAfter, maxRetryAfter = 500 * time.Millisecond, pinTime / 2
	maxRetries                = 8
	// window is how many requests may be out. With two, the source and the network work while the disk does, and
	// no more than two chunks ever queue ahead of a payment. That is all the pacing there is (journal/age.md).
	window = 2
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
	// Own gives the replica's own folder, which is only read, and those of its snapshot's files that are whole there.
	Own func() (dir string, files []File)
	// Rate is in bytes a second, or zero for no limit.
	ChunkBytes, Rate int64
	// Send carries a request to a peer's Source.Serve.
	Send func(peer network.Slot, request []byte)
	// Arriving changes while a long answer from a peer comes in.
	Arriving func(peer network.Slot) uint64
	// List reads the head once it has arrived.
	List func() ([]File, error)
	// Done ends each fetch. Without an error, Dir durably holds just those of the snapshot's files that Own doesn't, ready for Assemble.
	// disk.ErrCorrupt means that the source's copy is damaged.
	Done func(error)
}

// Fetcher fetches one snapshot at a time.
type Fetcher struct {
	config Config
	now    *fetch
	// whole has the files that earlier fetches have finished, so that a fetch of a newer snapshot need not read them again.
	whole       map[string]*File
	done, total atomic.Int64
}

// fetch is one attempt, from one peer.
type fetch struct {
	*Fetcher
	peer network.Slot
	// snapshot is zero until the first answer, which also gives the head's size.
	snapshot, serial uint64
	// files starts with the head. Those that need nothing are nil.
	files []*File
	// hotOnly leaves out the files that may wait. Whatever Dir has of them stays.
	hotOnly bool
	// lacked are the files that Dir may hold in the end.
	lacked   []File
	holdings *holdings
	// queue has the pieces that are planned and not yet stored, in order. The plan has reached an offset in one of the files.
	queue  []*piece
	file   int
	offset int64

	out     *output
	checker checker

	answers             int
	patience, restUntil time.Duration
	waking              bool
}

// A piece is some bytes of a file. Until they are sure, they are what the request's hash is of.
type piece struct {
	ask
	held
	asked   bool
	askedAt time.Duration
}

// NewFetcher makes an idle fetcher.
func NewFetcher(c Config) *Fetcher {
	c.ChunkBytes = min(c.ChunkBytes, maxChunk)
	return &Fetcher{config: c, whole: map[string]*File{}}
}

// Progress gives the bytes done and the bytes in all, without the files that the replica has whole. Any goroutine may call it.
func (f *Fetcher) Progress() (done, total int64) { return f.done.Load(), f.total.Load() }

// Start fetches a peer's newest snapshot. No fetch may be running.
func (f *Fetcher) Start(peer network.Slot) { f.start(peer, false) }

// StartHot is Start without the files that MayWait.
func (f *Fetcher) StartHot(peer network.Slot) { f.start(peer, true) }

func (f *Fetcher) start(peer network.Slot, hotOnly bool) {
	head := &File{File: disk.File{Size: f.config.ChunkBytes}, Sum: disk.SealedSum}
	f.now = &fetch{Fetcher: f, peer: peer, hotOnly: hotOnly, serial: f.config.Runtime.Uint64(), files: []*File{head}, patience: retryAfter}
	f.done.Store(0)
	f.total.Store(0)
	f.now.watch(0)
	f.now.run(func() error { return f.config.FS.RemoveAll(f.config.Head) })
}

// Close abandons a running fetch without calling Done.
func (f *Fetcher) Close() error {
	t := f.now
	if f.now = nil; t == nil {
		return nil
	}
	return t.out.close()
}

// Deliver takes a peer's answer.
func (f *Fetcher) Deliver(peer network.Slot, answer []byte) {
	c, err := decodeChunk(answer)
	if t := f.now; err == nil && t != nil && peer == t.peer {
		if i := slices.IndexFunc(t.queue, func(p *piece) bool { return p.isOut() && p.serial == c.serial }); i >= 0 {
			t.run(func() error { return t.accept(t.queue[i], c) })
		}
	}
}

func (p *piece) isOut() bool { return p.asked && !p.sure }

// run does a task and all that it makes possible, unless the fetch has ended.
func (t *fetch) run(task func() error) {
	if t.now != t {
		return
	}
	err := task()
	if err == nil {
		err = t.advance()
	}
	if err != nil || t.holdings != nil && len(t.queue) == 0 && t.file == len(t.files) {
		if err == nil {
			err = prune(t.config.FS, t.config.Dir, t.lacked, false)
		}
		t.config.Done(errors.Join(err, t.Close()))
	}
}

// advance reads at most one extent, so that the loop's other work is not held up.
func (t *fetch) advance() error {
	if t.mayPlan() {
		if err := t.plan(); err != nil {
			return err
		}
	}
	t.request()
	for len(t.queue) > 0 && t.queue[0].sure {
		if err := t.store(t.queue[0]); err != nil {
			return err
		}
		t.queue = slices.Delete(t.queue, 0, 1)
	}
	if t.mayPlan() {
		t.wake(0)
	}
	return nil
}

func (t *fetch) wake(after time.Duration) {
	if !t.waking {
		t.waking = true
		t.config.Loop.After(after, func() {
			t.waking = false
			t.run(func() error { return nil })
		})
	}
}

func (t *fetch) mayPlan() bool {
	return t.file < len(t.files) && (len(t.queue) == 0 || t.snapshot != 0 && len(t.queue) <= window)
}

// plan queues the next extent, or the next chunk of a file that has no Extents.
func (t *fetch) plan() error {
	f, from, chunk := t.files[t.file], t.offset, t.config.ChunkBytes
	_, end := f.extentAt(from)
	if f.Extents.Bytes == 0 {
		end = min(end, from+chunk)
	}
	var have held
	if t.file > 0 {
		if from == 0 {
			if err := t.holdings.begin(f); err != nil {
				return err
			}
		}
		if have.sure = from == end; !have.sure {
			have = t.holdings.find(f, from, end)
		}
	}
	if from == end {
		t.enqueue(from, end, have)
	}
	// What the replica has is written, or compared with the source's, a chunk at a time.
	for part := range slices.Chunk(have.data, int(chunk)) {
		t.enqueue(from, from+int64(len(part)), held{part, have.sure, have.inPlace})
		from += int64(len(part))
	}
	for ; from < end; from += chunk {
		t.enqueue(from, min(from+chunk, end), held{})
	}
	if t.snapshot != 0 {
		t.planned(end)
	}
	return nil
}

func (t *fetch) enqueue(from, end int64, have held) {
	t.serial++
	p := &piece{ask: ask{serial: t.serial, snapshot: t.snapshot, file: uint64(t.file), offset: from, size: end - from}, held: have}
	if !have.sure && have.data != nil {
		p.have = hash(have.data)
	}
	t.queue = append(t.queue, p)
}

// planned moves the plan on to an offset, and from a file's end to the next that needs anything.
func (t *fetch) planned(offset int64) {
	if t.offset = offset; offset == t.files[t.file].Size {
		t.file, t.offset = t.file+1, 0
		t.skipWhole()
	}
}

func (t *fetch) skipWhole() {
	for t.file < len(t.files) && t.files[t.file] == nil {
		t.file++
	}
}

func (t *fetch) request() {
	out, now := 0, t.config.Runtime.Now()
	for _, p := range t.queue {
		switch {
		case p.sure:
		case p.asked:
			out++
		case now < t.restUntil:
			t.wake(t.restUntil - now)
			return
		case out < window:
			p.asked, p.askedAt, out = true, now, out+1
			t.config.Send(t.peer, p.encode())
		}
	}
}

// watch repeats the requests that are out, but not while answers are coming in. Each copy would be answered in full, and hold up the next.
func (t *fetch) watch(tries int) {
	arriving, answers, since := t.config.Arriving(t.peer), t.answers, t.config.Runtime.Now()
	t.config.Loop.After(t.patience, func() {
		t.run(func() error {
			late := slices.DeleteFunc(slices.Clone(t.queue), func(p *piece) bool { return !p.isOut() || p.askedAt > since })
			if t.answers != answers || t.config.Arriving(t.peer) != arriving || len(late) == 0 {
				t.config.Send(t.peer, (&ask{serial: t.serial + 1<<63, snapshot: stillHere}).encode())
				t.watch(0)
				return nil
			}
			if tries == maxRetries {
				return fmt.Errorf("%w: slot %d doesn't answer", ErrInterrupted, t.peer)
			}
			for _, p := range late {
				t.config.Send(t.peer, p.encode())
			}
			t.watch(tries + 1)
			return nil
		})
	})
}

func (t *fetch) accept(p *piece, c chunk) error {
	want := t.files[p.file]
	if t.snapshot == 0 {
		t.snapshot, want.Size, p.size = c.snapshot, c.fileSize, min(p.size, c.fileSize)
		t.planned(p.size)
	}
	same := c.verdict == verdictSame && p.have != nil
	if c.snapshot == 0 || c.fileSize != want.Size || !same && (c.verdict != verdictData || int64(len(c.data)) != p.size) {
		return fmt.Errorf("%w: slot %d no longer has the snapshot", ErrInterrupted, t.peer)
	}
	if p.sure = true; !same {
		p.data, p.inPlace = c.data, false
	}
	now := t.config.Runtime.Now()
	t.answers, t.patience = t.answers+1, min(max(2*(now-p.askedAt), retryAfter), maxRetryAfter)
	if rate := t.config.Rate; rate > 0 {
		t.restUntil = max(t.restUntil, now) + time.Duration(len(c.data))*time.Second/time.Duration(rate)
	}
	return nil
}

func (t *fetch) store(p *piece) (err error) {
	c, f := &t.config, t.files[p.file]
	path := c.Head
	if p.file > 0 {
		path = c.FS.PathJoin(c.Dir, f.Name)
	}
	if t.out == nil {
		if t.out, err = openOutput(c.FS, path); err != nil {
			return err
		}
	}
	if err := t.checker.add(f, path, p.offset, p.data); err != nil {
		return err
	}
	if !p.inPlace && p.size > 0 {
		if err := t.out.write(p.data, p.offset); err != nil {
			return err
		}
	}
	if t.done.Add(p.size); p.offset+p.size < f.Size {
		return nil
	}
	err = errors.Join(t.out.sync(), t.out.close())
	if t.out = nil; err != nil {
		return err
	} else if p.file == 0 {
		return t.list()
	}
	t.whole[f.Name] = f
	if err := c.FS.RemoveAll(path + longerSuffix); err != nil || f.Size < c.ChunkBytes {
		return err // prune syncs the folders at the end, and until then a small file is fetched again as quickly as its name is synced
	}
	return disk.SyncDir(c.FS, c.FS.PathDir(path))
}

// list reads the head, and sets aside the files that need nothing.
func (t *fetch) list() error {
	c := &t.config
	files, err := c.List()
	if err != nil {
		return err
	}
	ownDir, own := c.Own()
	shared, replaced := Split(own, files)
	kept := map[string]bool{}
	for _, f := range shared {
		kept[f.Name] = sizeOf(c.FS, c.FS.PathJoin(ownDir, f.Name)) >= f.Size
	}
	total := t.files[0].Size
	for i := range files {
		f := &files[i]
		if kept[f.Name] || f.Waits(t.hotOnly) {
			if t.files = append(t.files, nil); !kept[f.Name] {
				t.lacked = append(t.lacked, *f)
			}
			continue
		}
		t.lacked, total = append(t.lacked, *f), total+f.Size
		if had := t.whole[f.Name]; had != nil && had.Same(f) && sizeOf(c.FS, c.FS.PathJoin(c.Dir, f.Name)) == f.Size {
			t.done.Add(f.Size)
			f = nil
		} else {
			delete(t.whole, f.Name)
		}
		t.files = append(t.files, f)
	}
	t.total.Store(total)
	t.holdings = newHoldings(c.FS, c.Dir, ownDir, replaced)
	t.skipWhole()
	return prune(c.FS, c.Dir, t.lacked, true)
}
