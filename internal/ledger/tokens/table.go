package tokens

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/ledger/formats"
)

const lastID = ID(math.MaxUint64)

// Table has the records. Up to format 4 they are all in one memtable. From format 5 on, a memtable
// that is full goes to a file. The zero value is an empty table of an early format.
type Table struct {
	// Format is the outpost's.
	Format *formats.Current

	current atomic.Pointer[layers]
	// mu is held for writing to change current, and for reading while a file is read. It guards the next three fields too.
	mu          sync.RWMutex
	closed      bool
	checkpoints uint64
	retired     []*file // replaced, but perhaps listed by a checkpoint

	store  store
	failed atomic.Pointer[error]
	// changes is a running hash of the records that have been put or dropped in format 5.
	changes uint64
	// life is the incarnation that the latest restore began, and adminLife that of the latest
	// which ended every token. Each is 0 if there was none.
	life, adminLife atomic.Uint64
	floor           atomic.Int64
}

func (ts *Table) usesFiles() bool { return ts.Format != nil && ts.Format.Get() >= formats.V5 }

var noLayers layers

func (ts *Table) layers() *layers {
	if ls := ts.current.Load(); ls != nil {
		return ls
	}
	return &noLayers
}

// active gives the memtable that takes changes.
func (ts *Table) active() *memtable {
	if ls := ts.layers(); len(ls.memtables) > 0 {
		return ls.memtables[0]
	}
	return ts.beginMemtable()
}

func (ts *Table) beginMemtable() *memtable {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	m, ls := new(memtable), ts.layers()
	ts.current.Store(&layers{append([]*memtable{m}, ls.memtables...), ls.disk})
	return m
}

// put adds or replaces some records, which are in order.
func (ts *Table) put(records ...record) {
	m := ts.active()
	m.put(records)
	for _, r := range records {
		ts.note(r)
	}
	if ts.usesFiles() && ts.store.FS != nil && m.bytes >= ts.store.MemtableBytes {
		ts.beginMemtable()
	}
}

func (ts *Table) note(changed record) {
	if ts.usesFiles() {
		ts.changes = xxh3.HashSeed(changed, ts.changes)
	}
}

// Digest is what replicas compare. It doesn't depend on which records are in files.
func (ts *Table) Digest() uint64 {
	if ts.usesFiles() {
		return ts.changes
	}
	return uint64(ts.active().count)
}

// Err is set once a record could not be read. What the table has said since then must not be acted on.
func (ts *Table) Err() error {
	if err := ts.failed.Load(); err != nil {
		return *err
	}
	return nil
}

func (ts *Table) fail(err error) {
	if err == nil {
		return
	}
	if err = fmt.Errorf("tokens: %w", err); ts.failed.CompareAndSwap(nil, &err) && ts.store.OnError != nil && !errors.Is(err, errClosed) {
		ts.store.OnError(err)
	}
}

// find gives a token's record, or nil.
func (ts *Table) find(id ID) record {
	r, err := ts.newest(id)
	if err != nil {
		ts.fail(err)
	}
	if r == nil || ts.forgotten(r) {
		return nil
	}
	return r
}

func (ts *Table) newest(id ID) (record, error) {
	ls := ts.layers()
	for _, m := range ls.memtables {
		if r := m.buckets[bucketOf(id)].Load().find(id); r != nil {
			return r, nil
		}
	}
	if ls.disk == nil {
		return nil, nil
	}
	if known := ls.disk.slot(id).Load(); known != nil && known.id == id {
		return known.found, nil
	}
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	if ts.closed {
		return nil, errClosed
	}
	// The files may have been replaced meanwhile, by ones that are at least as new.
	if files := ts.layers().disk; files != nil {
		return files.read(id)
	}
	return nil, nil
}

// between gives the records with ids from first to last, in order. Each is valid until the next.
func (ts *Table) between(first, last ID) iter.Seq[record] {
	return func(yield func(record) bool) {
		var part []byte
		for next, more := first, true; more; {
			var err error
			if part, more, err = ts.readPart(part[:0], next, last); err != nil {
				ts.fail(err)
				return
			}
			for r, rest := cutToken(part); r != nil; r, rest = cutToken(rest) {
				if next = r.id() + 1; !ts.forgotten(r) && !yield(r) {
					return
				}
			}
		}
	}
}

// readPart appends the first of some records, so that the lock is never held for long.
func (ts *Table) readPart(dst []byte, first, last ID) (_ []byte, more bool, _ error) {
	const partBytes = 64 << 10
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	if ts.closed && ts.layers().disk != nil {
		return nil, false, errClosed
	}
	for all := ts.layers().from(first, last); ; {
		r, err := all.next()
		if more = r != nil && r.id() <= last; !more || len(dst) >= partBytes {
			return dst, more, err
		}
		dst = append(dst, r...)
	}
}

// Get gives the record of a token, if there is one.
func (ts *Table) Get(id ID) (Token, bool) {
	if r := ts.find(id); r != nil {
		return r.decode(), true
	}
	return Token{}, false
}

// Put records a token, whatever the limits.
func (ts *Table) Put(t *Token) { ts.put(encodeToken(t)) }

// After lists the tokens whose ids are above id, in order.
func (ts *Table) After(id ID) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		for r := range ts.between(id, lastID) {
			if r.id() > id && !yield(r.decode()) {
				return
			}
		}
	}
}
