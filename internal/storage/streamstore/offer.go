package streamstore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// OfferResult is what an Offer did. Its lists are in order of stream.
type OfferResult struct {
	// Seen is the entries that were decoded for the first time, whether they became held or
	// early. Over all calls of Offer, each entry is reported here exactly once.
	Seen []Run
	// Held is the entries that became contiguous, in order.
	Held []Run
	// More says that the budget ran out while parked pieces could still extend a stream.
	More bool
	// Forks has at most one item for each stream. Offer stops work on a stream at its fork.
	Forks []Fork
	// Unreadable has the first such piece of each stream. Offer skips those pieces and carries
	// on.
	Unreadable []Unreadable
}

// Run is consecutive entries of a stream, within one block. They are read-only and valid until
// the next Offer. A run in Seen may lack any memo. In Held only payments may lack theirs, if Readable.Memos is set.
type Run struct {
	Stream  entry.Outpost
	First   entry.Number
	Count   int
	Entries entry.Packed
	// Opens is false if no entry is an opening, Chooses if none is a Choice, and Manages if none is of a later kind.
	Opens, Chooses, Manages bool
	// Flags has at least the extra fields that any entry has.
	Flags entry.ExtraFlags
	// Parked means that a held run came from a piece of an earlier Offer.
	Parked bool
	// keptBytes is the size of the memos and extra fields in the run's piece, other than those of payments.
	keptBytes int
	// accounts counts the entries of that piece which open, close or rename an account.
	accounts int
}

// part cuts the numbers r out of the run.
func (run Run) part(r entry.Range) Run {
	if count := int(r.Last - r.First + 1); count < run.Count {
		_, run.Entries = run.Entries.Cut(int(r.First - run.First))
		run.Entries, _ = run.Entries.Cut(count)
		run.First, run.Count = r.First, count
	}
	return run
}

// Fork is a piece that can't belong to the stream as it is held (R5).
type Fork struct {
	Stream entry.Outpost
	Number entry.Number
	Why    string
	// AgainstHeld means that the piece contradicts entries that are held, and not just itself
	// or a parked piece.
	AgainstHeld bool
}

// againstHeld sets AgainstHeld on the Fork in err, if there is one.
func againstHeld(err error) error {
	if fork, ok := errors.AsType[*Fork](err); ok {
		fork.AgainstHeld = true
	}
	return err
}

func (f *Fork) Error() string {
	return fmt.Sprintf("stream %d forks at entry %d: %s", f.Stream, f.Number, f.Why)
}

// maxUnsealed is how many bytes of one stream's full blocks Offer leaves for Maintain to seal.
// Beyond that it seals them itself, which takes longer but bounds memory.
const maxUnsealed = 16 * blockBytes

// Offer takes pieces in any order, with repeats and overlaps, and keeps no reference to them.
// It extends each stream as far as its pieces verify, and parks the rest. A plain piece is
// decoded as it is parked, which makes its entries early. Once a stream has reached its caps
// on parked pieces, further ones are dropped and must be offered again.
//
// The budget is how many entries to make contiguous. Pieces are never cut, so
// each stream may exceed its share by one piece. No share is smaller than least.
// A stream stops short of its share once it has many bytes of the memos that Held must report.
func (s *Store) Offer(pieces []block.Piece, budget, least int) (OfferResult, error) {
	s.recycler.collect()
	var all OfferResult
	incoming := make([][]block.Piece, len(s.streams))
	for _, p := range pieces {
		if int(p.Stream) < len(s.streams) {
			incoming[p.Stream] = append(incoming[p.Stream], p)
		} else if all.Forks == nil {
			all.Forks = []Fork{{Stream: p.Stream, Number: p.First, Why: "there is no such stream"}}
		}
	}
	unknownStream := all.Forks
	all.Forks = nil

	var work []*streamOffer
	var available float64
	for i, st := range s.streams {
		v := st.now.Load()
		o := &streamOffer{state: *v, start: v.count, incoming: incoming[i]}
		o.incoming = slices.DeleteFunc(o.incoming, func(p block.Piece) bool { return o.skip(s.readable.check(p)) })
		slices.SortStableFunc(o.incoming, func(a, b block.Piece) int {
			return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Count, a.Count))
		})
		if len(incoming[i]) > 0 || o.nextParked() != nil {
			o.limit = o.reachable()
			available += float64(o.limit - o.start)
			work = append(work, o)
		}
	}
	if err := s.shareBudget(work, available, max(budget, 0), least); err != nil {
		return OfferResult{}, err
	}
	var wanted float64
	for _, o := range work {
		wanted += float64(o.limit - o.start)
	}
	// The streams share one half for what is decoded but not yet accepted, and the other for what is accepted but not yet sealed.
	atOnce := s.decoding.Limit() / 2
	s.decoding.Hold(2 * min(atOnce, int64(available)*int64(entryBytes+entry.MaxMemoBytes)))
	defer s.decoding.Hold(0)
	for _, o := range work {
		o.room = 1 + int(float64(atOnce)*float64(o.limit-o.start)/(wanted+1))
		o.mayKeep = maxKeptBytes / len(work)
	}
	if err := s.runAll(work, pieces, available); err != nil {
		return OfferResult{}, err
	}
	for _, o := range work {
		all.Seen = append(all.Seen, o.Seen...)
		all.Held = append(all.Held, o.Held...)
		all.Forks = append(all.Forks, o.Forks...)
		all.Unreadable = append(all.Unreadable, o.Unreadable...)
		all.More = all.More || o.More
	}
	all.Forks = append(all.Forks, unknownStream...)
	return all, nil
}

// runAll works on the streams side by side, if there is enough to be worth waking other threads.
func (s *Store) runAll(work []*streamOffer, pieces []block.Piece, available float64) error {
	offered := 0
	for _, p := range pieces {
		offered += p.Count
	}
	if offered >= block.Size || available >= block.Size {
		return s.each(len(work), func(i int) error { return work[i].run() })
	}
	for _, o := range work {
		if err := o.run(); err != nil {
			return err
		}
	}
	return nil
}

// streamOffer is one stream's part of an Offer. It changes a private copy of the stream's
// state, and then publishes it.
type streamOffer struct {
	state
	OfferResult
	start, limit entry.Number
	room         int               // its part of memory.Decoding
	mayKeep      int               // what is left of its part of maxKeptBytes
	incoming     []block.Piece     // not yet dealt with, in order
	owns         [parkedKinds]bool // whether each parked list is a private copy
	payees       int               // the payees in early pieces, plus 1; 0 until earlyFull counts them
}

func (o *streamOffer) fork(n entry.Number, format string, args ...any) error {
	return &Fork{Stream: o.id, Number: n, Why: fmt.Sprintf(format, args...)}
}

// reachable is the count that the stream would reach if there were no budget.
func (o *streamOffer) reachable() entry.Number {
	n, pieces := o.count, o.incoming
	takeIncoming := func() {
		for ; len(pieces) > 0 && pieces[0].First <= n+1; pieces = pieces[1:] {
			if wellFormed(pieces[0]) {
				n = max(n, pieces[0].Last())
			}
		}
	}
	takeIncoming()
	for r := range o.ahead() {
		if r.First > n+1 {
			break
		}
		n = max(n, r.Last)
		takeIncoming()
	}
	return n
}

func wellFormed(p block.Piece) bool {
	return p.First > 0 && p.First < math.MaxInt64 && p.Count > 0 && block.Of(p.First) == block.Of(p.Last()) &&
		(p.Count == block.Size || !block.NeedsModel(p.Data))
}

func (o *streamOffer) run() error {
	err := o.work()
	if fork, ok := errors.AsType[*Fork](err); ok {
		o.Forks = []Fork{*fork}
	} else if err != nil {
		return err
	} else {
		o.More = o.nextParked() != nil
	}
	return o.flush()
}

// flush publishes the work so far, and seals blocks until at most maxUnsealed bytes are left.
func (o *streamOffer) flush() error {
	if err := o.publish(); err != nil {
		return err
	}
	for o.count > o.start && o.now.Load().unsealedBytes() > maxUnsealed {
		if err := o.seal(); err != nil {
			return err
		}
	}
	o.state, o.start, o.owns = *o.now.Load(), o.count, [parkedKinds]bool{}
	return nil
}

func (o *streamOffer) work() error {
	for _, p := range o.incoming {
		if !wellFormed(p) {
			return o.fork(p.First, "a piece of %d entries is malformed", p.Count)
		}
	}
	if err := o.advance(); err != nil {
		return err
	}
	for _, p := range o.incoming {
		if err := o.park(p); err != nil {
			return err
		}
	}
	return nil
}

// publish makes the private state current, keeping what Maintain did meanwhile.
func (o *streamOffer) publish() error {
	o.updating.Lock()
	defer o.updating.Unlock()
	now := o.now.Load()
	next := o.state
	switch {
	case o.count == o.start:
		next = *now
		next.parked = o.parked
	case now.count == o.start:
		next.adopt(now.sealed)
	default:
		return fmt.Errorf("store: stream %d was extended by Append and Offer at once", o.id)
	}
	o.now.Store(&next)
	return nil
}
