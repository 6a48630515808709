package carried

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

const (
	// readyBytes of pieces wait for the stepper, which is a few of its commands.
	readyBytes = 2 << 20
	// aheadEntries may have been read that the ledger doesn't hold yet. That is a few steps, so little has to be parked.
	aheadEntries = 2 << 20
)

// Config is what a Feeder needs.
type Config struct {
	FS vfs.FS
	// Dir is where Take may have put a copy.
	Dir string
	// NewLoop makes the loop that reads the copy. It is called only once there is one.
	NewLoop func() loop.Loop
	// Summary is nil while the ledger is being replaced.
	Summary func() *ledger.Summary
	Leading func() bool
	Name    func(entry.Outpost) string
	// Wake says that Take has pieces.
	Wake func()
	Log  *slog.Logger
}

// Feeder offers a copy's entries to a leader's ledger, and deletes the copy once its replica holds them all.
type Feeder struct {
	Config

	// These belong to the loop. next is by end: the first entry that has not been read. held is the counts at the last look.
	store      *streamstore.Store
	next, held []entry.Number

	mu sync.Mutex
	// loop and refill are nil until there has been a copy, and copy while there is none.
	loop   loop.Loop
	refill func()
	copy   *contents
	// confirmed is by end: another outpost has the same chain, under the closings lastClosing.
	confirmed   []bool
	lastClosing uint64
	trouble     error
	ready       []block.Piece
	bytes       int
}

// Look finds a copy that has been put in place, replaced or used up. The caller repeats it about once a second.
func (f *Feeder) Look() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.loop == nil {
		if _, err := f.FS.Stat(f.FS.PathJoin(f.Dir, contentsName)); err != nil && !errors.Is(err, fs.ErrPermission) {
			return
		}
		f.loop = f.NewLoop()
		f.refill = loop.Trigger(f.loop, f.read)
	}
	f.loop.Post(f.look)
}

func (f *Feeder) look() {
	found, err := readContents(f.FS, f.Dir)
	s := f.Summary()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		f.follow(nil, nil)
	case err != nil:
		f.follow(nil, err)
	case s == nil:
	case !slices.ContainsFunc(found.ends, func(end status.Chain) bool { return heldOf(s, end) < end.Count }):
		f.follow(nil, remove(f.FS, f.Dir))
		f.Log.Info("this replica has all of the carried history, and has deleted the copy")
	case f.copy == nil || !slices.Equal(f.copy.ends, found.ends) || !f.copy.written.Equal(found.written): // only the loop changes f.copy
		f.follow(found, nil)
	default:
		f.rewindIfStalled(s)
		f.read()
	}
}

// heldOf counts a stream that the roster doesn't have yet as empty.
func heldOf(s *ledger.Summary, end status.Chain) entry.Number {
	if int(end.Stream) >= len(s.Usable) {
		return 0
	}
	return s.View.Count(end.Stream)
}

// follow starts over with a copy, or with none.
func (f *Feeder) follow(c *contents, trouble error) {
	f.closeStore()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.copy, f.trouble, f.ready, f.bytes = c, trouble, nil, 0
	if c != nil {
		f.confirmed, f.next, f.held = make([]bool, len(c.ends)), make([]entry.Number, len(c.ends)), make([]entry.Number, len(c.ends))
	}
}

func (f *Feeder) closeStore() {
	if f.store != nil {
		_ = f.store.Close() // nothing was written
		f.store = nil
	}
}

// rewindIfStalled reads a stream again from what is held, if that has stood still. Nothing else tells of a command that failed.
func (f *Feeder) rewindIfStalled(s *ledger.Summary) {
	f.mu.Lock()
	waiting := len(f.ready) > 0
	f.mu.Unlock()
	for i, end := range f.copy.ends {
		held := heldOf(s, end)
		if held == f.held[i] && !waiting {
			f.next[i] = 0
		}
		f.held[i] = held
	}
}

// Asked gives the places at which the copy's chains are still to be confirmed.
func (f *Feeder) Asked(s *ledger.Summary) (asked []status.Chain) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.copy == nil || f.trouble != nil || !s.EveryOutpostReads(ledger.Format7) {
		return nil
	}
	f.keepTo(s.Closings.ID())
	for i, end := range f.copy.ends {
		if !f.confirmed[i] && heldOf(s, end) < end.Count {
			asked = append(asked, status.Chain{Stream: end.Stream, Count: end.Count})
		}
	}
	return asked
}

// keepTo forgets what was confirmed under other closings, since one that follows the loss of every outpost can cut even final entries. It needs the lock.
func (f *Feeder) keepTo(lastClosing uint64) {
	if f.lastClosing != lastClosing {
		clear(f.confirmed)
		f.lastClosing, f.ready, f.bytes = lastClosing, nil, 0
	}
}

// Hear takes another outpost's status.
func (f *Feeder) Hear(from entry.Outpost, peer *status.Peer, s *ledger.Summary) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.copy == nil || f.trouble != nil || peer.Answer.LastClosing != s.Closings.ID() {
		return
	}
	f.keepTo(s.Closings.ID())
	for _, chain := range peer.Vouched {
		switch i := slices.IndexFunc(f.copy.ends, chain.SamePlace); {
		case i < 0 || int(chain.Stream) >= len(s.Usable):
		case chain == f.copy.ends[i]:
			f.confirmed[i] = true
			f.refill()
		default:
			f.trouble, f.ready, f.bytes = fmt.Errorf("its first %d entries of %s are not those that %s has", chain.Count, f.Name(chain.Stream), f.Name(from)), nil, 0
		}
	}
}

// Trouble says why the copy can't be used, if there is one that can't.
func (f *Feeder) Trouble() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.trouble
}

// Take removes about so many bytes of pieces, for a command that is labelled with the closings lastClosing.
func (f *Feeder) Take(lastClosing uint64, maxBytes int) (pieces []block.Piece) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.copy == nil || lastClosing != f.lastClosing {
		return nil
	}
	n, size := 0, 0
	for ; n < len(f.ready) && size < maxBytes; n++ {
		size += len(f.ready[n].Data)
	}
	pieces, f.ready, f.bytes = f.ready[:n:n], slices.Clone(f.ready[n:]), f.bytes-size
	f.refill()
	return pieces
}

// read makes pieces ready, as far as there is room.
func (f *Feeder) read() {
	s := f.Summary()
	if f.copy == nil || s == nil || !f.Leading() {
		f.closeStore()
		return
	}
	for i, lastClosing := f.choose(s); i >= 0; i, lastClosing = f.choose(s) {
		piece, err := f.piece(i)
		if !f.copy.inPlace(f.FS, f.Dir) { // the piece may be of a copy that nobody has hashed or confirmed
			f.follow(nil, nil)
			return
		}
		f.mu.Lock()
		if err != nil {
			f.trouble = err
		} else if f.next[i] = piece.Last() + 1; f.trouble == nil && lastClosing == f.lastClosing {
			f.ready, f.bytes = append(f.ready, piece), f.bytes+len(piece.Data)
		}
		f.mu.Unlock()
		f.Wake()
	}
}

// choose gives the confirmed stream of which the least share has been read, so that they become final together. It gives -1 if none is due.
func (f *Feeder) choose(s *ledger.Summary) (chosen int, lastClosing uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	chosen, least, ahead := -1, 1.0, entry.Number(0)
	for i, end := range f.copy.ends {
		held := heldOf(s, end)
		f.next[i] = max(f.next[i], held+1)
		ahead += f.next[i] - held
		if share := float64(f.next[i]-1) / float64(end.Count); f.confirmed[i] && share < least {
			chosen, least = i, share
		}
	}
	if f.trouble != nil || f.bytes >= readyBytes || ahead >= aheadEntries {
		return -1, 0
	}
	return chosen, f.lastClosing
}

func (f *Feeder) piece(i int) (_ block.Piece, err error) {
	if f.store == nil {
		if f.store, err = f.copy.open(f.FS, f.Dir); err != nil {
			return block.Piece{}, err
		}
	}
	end := f.copy.ends[i]
	return f.store.View().Piece(end.Stream, f.next[i], end.Count, false)
}
