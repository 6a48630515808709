// Package backlog sums the pending entries of each stream by account, a span at a time. A balance
// from the middle of a blackout then decodes only the entries around its ends, however long the blackout is.
//
// The sums only save time. They are no part of the replicated state or of a snapshot, and are made again after
// a start. A span that is missing or can't be read is answered from its entries, so no error here is reported.
package backlog

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

const (
	// DefaultSpan is the least entries in a span. A longer one saves disk, and makes a query decode more.
	DefaultSpan = 1 << 20
	// spanPerAccount lengthens spans where accounts are many, which keeps the sums under a byte for each entry.
	spanPerAccount = 8
	// mostAccounts bounds a span's memory. The first so many that its entries name include the busy ones, and any other has few blocks to decode.
	mostAccounts = 1 << 18
	// turnBlocks is how many blocks one call of Work reads, since snapshots wait for it.
	turnBlocks = 16
	// restAfterFailure is how many calls of Work do nothing after one has failed, as on a full disk.
	restAfterFailure = 1000
)

// State is what the ledger holds at one moment.
type State struct {
	View *streamstore.View
	// Final counts the final entries of each stream.
	Final    []entry.Number
	Accounts int
	// Frontier is the stamp up to which entries are about to be final.
	Frontier entry.Stamp
}

// Sums has the spans of every stream. Only one goroutine at a time may call Work, while any number call the rest.
type Sums struct {
	fs    vfs.FS
	dir   string
	least entry.Number
	// spans has each stream's, in order. They all belong to the stream as it was when its last span was made.
	spans [entry.MaxOutposts]atomic.Pointer[[]span]

	// The rest belongs to Work.
	job         *job
	files, rest int
}

// prefix names the first entries of a stream. A restore can put others in their place.
type prefix struct {
	count entry.Number
	chain [16]byte
}

func (p prefix) heldIn(view *streamstore.View, s entry.Outpost) bool {
	chain, err := view.Chain(s, p.count)
	return err == nil && chain == p.chain
}

// span is the sums of the entries from first to the end of upTo.
type span struct {
	first entry.Number
	upTo  prefix
	file  file
}

// job is a span that is being summed, and has got to the end of done.
type job struct {
	stream entry.Outpost
	entry.Range
	done prefix
	sums table.Table[entry.Amount]
}

func (j *job) add(id entry.Account, amount entry.Amount) {
	if j.sums.Len() < mostAccounts {
		*j.sums.At(id) += amount
	} else if sum := j.sums.Find(id); sum != nil {
		*sum += amount
	}
}

// Open empties dir, and makes spans of at least so many entries there.
func Open(fs vfs.FS, dir string, least entry.Number) *Sums {
	_ = fs.RemoveAll(dir) // whatever is left is written over, and never read
	return &Sums{fs: fs, dir: dir, least: least}
}

func (ss *Sums) of(s entry.Outpost) []span {
	if spans := ss.spans[s].Load(); spans != nil {
		return *spans
	}
	return nil
}

// Change gives what the spans within a range of a stream do to an account, and the parts of the range that those leave out.
func (ss *Sums) Change(view *streamstore.View, s entry.Outpost, id entry.Account, within entry.Range) (sum entry.Amount, rest []entry.Range) {
	spans := slices.DeleteFunc(slices.Clone(ss.of(s)), func(sp span) bool {
		return sp.first < within.First || sp.upTo.count > min(within.Last, view.Count(s))
	})
	if len(spans) > 0 && spans[len(spans)-1].upTo.heldIn(view, s) {
		for _, sp := range spans {
			if change, err := sp.file.lookUp(ss.fs, ss.dir, id); err == nil {
				rest = append(rest, entry.Range{First: within.First, Last: sp.first - 1})
				sum, within.First = sum+change, sp.upTo.count+1
			}
		}
	}
	return sum, append(rest, within)
}

// next gives the entries of a stream's next span, and reports whether they are all held and will stay pending.
func (ss *Sums) next(now State, s entry.Outpost) (r entry.Range, due bool) {
	after := now.Final[s]
	if spans := ss.of(s); len(spans) > 0 {
		after = max(after, spans[len(spans)-1].upTo.count)
	}
	r = entry.Range{First: after + 1, Last: after + max(ss.least, spanPerAccount*entry.Number(min(now.Accounts, mostAccounts)))}
	return r, r.Last <= now.View.Count(s) && now.View.StampNear(s, r.Last) > now.Frontier
}

// spent counts a stream's first spans that are of no more use: those that are final, or all if the stream has been cut back.
func (ss *Sums) spent(now State, s entry.Outpost) (n int) {
	spans := ss.of(s)
	if len(spans) > 0 && spans[len(spans)-1].upTo.count > now.View.Count(s) {
		return len(spans)
	}
	for n < len(spans) && spans[n].upTo.count <= now.Final[s] {
		n++
	}
	return n
}

// Due reports whether Work has anything to do. It does no I/O.
func (ss *Sums) Due(now State) bool {
	for s := range entry.Outpost(len(now.Final)) {
		if _, due := ss.next(now, s); due || ss.spent(now, s) > 0 {
			return true
		}
	}
	return false
}

// Work deletes the spans that are spent, and sums part of the next. It reports whether to call it again at once.
func (ss *Sums) Work(now State) (more bool) {
	for s := range entry.Outpost(len(now.Final)) {
		ss.drop(s, ss.spent(now, s))
	}
	if ss.rest > 0 {
		ss.rest--
		return false
	}
	if j := ss.job; j != nil && (j.Last <= now.Final[j.stream] || j.Last > now.View.Count(j.stream)) {
		ss.job = nil
	}
	for s := entry.Outpost(0); ss.job == nil; s++ {
		if int(s) == len(now.Final) {
			return false
		}
		if r, due := ss.next(now, s); due {
			ss.job = &job{stream: s, Range: r, done: prefix{count: r.First - 1}}
		}
	}
	if err := ss.advance(ss.job, now.View); err != nil {
		ss.job, ss.rest = nil, restAfterFailure
	}
	return ss.rest == 0
}

func (ss *Sums) advance(j *job, view *streamstore.View) (err error) {
	if j.done.count >= j.First && !j.done.heldIn(view, j.stream) {
		return fmt.Errorf("stream %d has changed", j.stream)
	}
	turn := entry.Range{First: j.done.count + 1, Last: min(j.Last, (j.done.count/block.Size+turnBlocks)*block.Size)}
	err = view.Scan(j.stream, turn, func(entries []entry.Entry) {
		for i := range entries { // a sum may wrap, as a balance's does on the way
			j.add(entries[i].From, -entries[i].Amount)
			j.add(entries[i].To, entries[i].Amount)
		}
	})
	if j.done.count = turn.Last; err == nil {
		j.done.chain, err = view.Chain(j.stream, turn.Last)
	}
	if err != nil || turn.Last < j.Last {
		return err
	}
	if spans := ss.of(j.stream); len(spans) > 0 && !spans[len(spans)-1].upTo.heldIn(view, j.stream) {
		ss.drop(j.stream, len(spans))
	}
	ss.files++
	f, err := writeFile(ss.fs, ss.dir, fmt.Sprintf("stream-%02d-%06d", j.stream, ss.files), &j.sums)
	if err == nil {
		ss.spans[j.stream].Store(new(append(slices.Clip(ss.of(j.stream)), span{j.First, j.done, f})))
		ss.job = nil
	}
	return err
}

// drop deletes a stream's first n spans.
func (ss *Sums) drop(s entry.Outpost, n int) {
	spans := ss.of(s)
	if n > 0 {
		ss.spans[s].Store(new(spans[n:]))
	}
	for _, sp := range spans[:n] {
		_ = ss.fs.Remove(ss.fs.PathJoin(ss.dir, sp.file.name)) // or else the next start does
	}
}
