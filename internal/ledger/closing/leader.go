package closing

import (
	"bytes"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
)

// Streams is what an outpost holds, at one moment.
type Streams interface {
	Count(s entry.Outpost) entry.Number
	Chain(s entry.Outpost, n entry.Number) ([16]byte, error)
	Get(s entry.Outpost, n entry.Number) (_ entry.Entry, found bool, err error)
	// Whole rounds a count down, so that it leaves no atomic batch unfinished, and gives the last entry that it counts.
	Whole(s entry.Outpost, n entry.Number) (entry.Number, entry.Entry, error)
}

// Peer is the newest information from an outpost.
type Peer struct {
	Answer
	// Outdated means that it may not read all of a closing, since it runs an older release than the network has moved to.
	Outdated bool
	// Stamping is its clock plus its lead, which is where it stamps unless it has made a promise.
	Stamping entry.Stamp
	// Prefixes and Holds are by stream: what it holds without a gap, and all that it holds.
	Prefixes []Evidence
	Holds    [][]entry.Range
}

// Leader is what an outpost's leader chooses its next move from.
type Leader struct {
	Home     entry.Outpost
	Closings Closings
	Rank     uint64
	// Peers is by outpost, and nil where nothing has been heard. Peers[Home] needs only its Answer.
	Peers   []*Peer
	Streams Streams
	// Unchecked is by stream, or nil. It is true where the peers have not yet confirmed the
	// backup's entries.
	Unchecked []bool
	// HeldAtPromise is the length of each stream when this outpost last promised a ballot, or nil.
	HeldAtPromise []entry.Number
	// AwaitsRuling says that this outpost's tail has entries which only an operator can tell it to make again.
	AwaitsRuling bool
	// Refuted has a bit for each stream whose latest piece contradicted the entries that are held.
	Refuted uint64
	Random  func() uint64
	// Wall is the wall clock. It dates a closing, and may keep a floor as high as the newest kept entry.
	Wall entry.Time
	// Room is this outpost's. It has a stamp for each cover, since the closer holds every kept opening.
	Room order.Room
	// Rehearse plays a rehearsal from the end of the final history.
	Rehearse func(history.Rehearsal) ([]history.Shortfall, error)
	// TailAfter gives the entries of this outpost's tail that follow its cut in a closing, as far as they are sure to be made again.
	TailAfter func(*Closing) ([]entry.Entry, error)
	// TailEntry, if set, gives the entry of that tail which had a number, unless it is not to be made again.
	TailEntry func(entry.Number) (_ entry.Entry, found bool)
	// Starts is by stream, or nil: the first watermark of an outpost that has joined.
	Starts []entry.Stamp
	// Excused has the outposts that need not be asked for entries: those that have retired, and those that an operator has given up.
	Excused entry.Outposts

	// absent has the outposts that the move which is being chosen leaves out.
	absent entry.Outposts
}

// Reason says what a closing is waiting for.
type Reason uint8

// The reasons, roughly in the order that they come up.
const (
	Unheard    Reason = iota + 1 // the outposts have not been heard from
	Outdated                     // they must be upgraded
	Halted                       // they must be restored
	Unanswered                   // they have not promised the ballot
	Checking                     // they are comparing their backups with the other copies
	Gathering                    // entries of their streams are on their way here
	Unasked                      // they are bystanders, and may hold entries that are not here yet
	Unaccepted                   // they have not accepted the proposal

	// Only an operator can end these.
	Diverged     // they know of other closings than this outpost does
	Contradicted // they hold other entries of the Stream than this outpost does
	Disputed     // they have made entries final that no cut can keep
	Unfunded     // they have spent money that no lost credit can explain
	Unruled      // their tail awaits an operator's ruling
	MissedJoin   // they have made entries final without waiting for a lost outpost that had joined
)

// Wait is why there is no move. It is zero if no closing is under way.
type Wait struct {
	Reason   Reason
	Outposts []entry.Outpost
	Stream   entry.Outpost
}

func (l *Leader) self() *Peer { return l.Peers[l.Home] }

// sameClosings reports whether p has been heard, and knows the same closings as this outpost.
func (l *Leader) sameClosings(p *Peer) bool { return p != nil && p.LastClosing == l.Closings.ID() }

// await gives a Wait that lists the outposts for which lacking returns true.
func (l *Leader) await(reason Reason, lacking func(o entry.Outpost, p *Peer) bool) (w Wait) {
	for o, p := range l.participants() {
		if lacking(entry.Outpost(o), p) {
			w = Wait{Reason: reason, Outposts: append(w.Outposts, entry.Outpost(o))}
		}
	}
	return w
}

// Next gives the move to commit, or else what is awaited.
func (l *Leader) Next() (*Move, Wait, error) {
	if l.self().Halted {
		return nil, Wait{}, nil
	}
	move, wait, err := l.next()
	if move != nil && move.Accept != nil && l.AwaitsRuling { // by now the peers have sent all that could have settled it
		return nil, Wait{Reason: Unruled, Outposts: []entry.Outpost{l.Home}}, nil
	}
	if move != nil && move.Accept != nil {
		move, wait = l.screenTail(move)
	}
	if move != nil {
		move.LastClosing = l.Closings.ID()
	} else if err == nil {
		wait, err = l.explain(wait)
	}
	return move, wait, err
}

func (l *Leader) next() (*Move, Wait, error) {
	self := l.self()
	l.absent = l.unneeded(nil)
	if c := l.decided(); c != nil {
		return l.learn(c)
	}
	for _, p := range l.Peers {
		if p != nil && !p.Recovering && !self.Roster.Aside && p.Root == self.Root && self.missed(p.Closings, l.Closings) {
			return &Move{Missed: p.Closings}, Wait{}, nil
		}
	}
	call := l.highestCall()
	highest, named := call.Ballot, call.Lives[l.Home]
	if named != 0 && !self.Recovering {
		return &Move{Superseded: true}, Wait{}, nil
	}
	if rank := l.highestRank(); rank > l.Rank {
		// The margin is random, so that no other life can have chosen the same.
		return &Move{Rank: rank + 1 + l.Random()%(1<<24)}, Wait{}, nil
	}
	if move, err := l.checkBackup(); move != nil || err != nil {
		return move, Wait{}, err
	}
	// A restored leaver needs no new life. It has come this far so that it is heard as a bystander, and sends its copies.
	if l.gone().Has(l.Home) && (highest == Ballot{} || highest.Absent.Has(l.Home)) {
		return nil, Wait{}, nil
	}
	// An outpost that has gone may have no links left, so a ballot that waits for it may never end.
	if gone := l.gone(); self.Recovering && (named != self.Life || !gone.Has(l.Home) && gone&^highest.Absent != 0) {
		if wait := l.awaitUpgrades(); wait.Reason != 0 {
			return nil, wait, nil
		}
		return &Move{Promise: l.outbid(call)}, Wait{}, nil
	}
	return l.answer(call)
}

// answer gives this outpost's next move under the highest ballot.
func (l *Leader) answer(call Call) (*Move, Wait, error) {
	self, highest := l.self(), call.Ballot
	switch l.absent = highest.Absent; {
	case l.absent.Has(l.Home):
		return nil, Wait{}, nil
	case highest.Above(self.Promised.Ballot):
		return &Move{Promise: &call}, Wait{}, nil
	case highest == Ballot{}:
		return nil, Wait{}, nil
	case self.hasAccepted(highest):
		return nil, l.await(Unaccepted, func(_ entry.Outpost, p *Peer) bool { return !l.sameClosings(p) || !p.hasAccepted(highest) }), nil
	case highest.Closer == l.Home:
		return l.propose()
	}
	for _, p := range l.Peers {
		if l.sameClosings(p) && p.hasAccepted(highest) {
			return l.accept(p.Accepted)
		}
	}
	return nil, Wait{Reason: Unaccepted, Outposts: []entry.Outpost{highest.Closer}}, nil
}

// decided gives the next closing, if a peer knows it or every outpost has accepted it.
func (l *Leader) decided() *Closing {
	accepted := l.self().Accepted
	for o, p := range l.Peers {
		if accepted != nil && !accepted.Ballot.Absent.Has(entry.Outpost(o)) && (!l.sameClosings(p) || !p.hasAccepted(accepted.Ballot)) {
			accepted = nil
		}
		if p == nil {
			continue
		}
		// Taking a side between two backups would drop the other's payments.
		if c := l.taughtBy(p); c != nil && (!l.self().Recovering || !p.Recovering || !l.contested(c)) {
			return c
		}
	}
	if accepted == nil {
		return nil
	}
	return &accepted.Closing
}

// taughtBy gives the closing that follows this outpost's last, if p has sent it.
func (l *Leader) taughtBy(p *Peer) *Closing {
	after := p.After
	for i := range p.Teaches {
		if after == l.Closings.ID() {
			return &p.Teaches[i]
		}
		after = p.Teaches[i].ID
	}
	return nil
}

// highestCall ignores the ballots of outposts that have gone, since those may have no links left. But a ballot that
// waits for such an outpost can end only through that outpost, so its later ballots then count.
func (l *Leader) highestCall() Call {
	gone := l.gone() &^ (1 << l.Home)
	highest := l.highestCallWithout(gone)
	if highest.Round == 0 {
		return highest
	}
	return l.highestCallWithout(gone & highest.Absent)
}

func (l *Leader) highestCallWithout(ignored entry.Outposts) Call {
	highest := Call{Lives: make([]entry.Incarnation, len(l.Peers))}
	for o, p := range l.Peers {
		if !ignored.Has(entry.Outpost(o)) && l.sameClosings(p) && p.Promised.Above(highest.Ballot) {
			highest = p.Promised
		}
	}
	return highest
}

// outbid opens a ballot that names this life, and every other that is known to be waiting.
func (l *Leader) outbid(highest Call) *Call {
	call := &Call{Ballot{Round: highest.Round + 1, Life: l.self().Life, Closer: l.Home}, slices.Clone(highest.Lives)}
	for o, p := range l.Peers {
		if l.sameClosings(p) && p.Recovering && (call.Lives[o] == 0 || p == l.self()) {
			call.Lives[o] = p.Life
		}
	}
	call.Absent = l.unneeded(call.Lives)
	for o := range call.Absent.All() {
		call.Lives[o] = 0
	}
	return call
}

// highestRank is the highest under which any peer knows this outpost. A peer
// ignores reports of a lower one.
func (l *Leader) highestRank() (highest uint64) {
	for _, p := range l.Peers {
		highest = max(highest, l.rankAt(p))
	}
	return highest
}

// rankAt is the highest rank under which p has heard of this outpost, or 0.
func (l *Leader) rankAt(p *Peer) uint64 { return p.rankOf(l.Home) }

func (p *Peer) rankOf(o entry.Outpost) uint64 {
	if p == nil || int(o) >= len(p.Ranks) {
		return 0
	}
	return p.Ranks[o]
}

// awaitUpgrades holds a ballot back until every outpost is known to run a release that understands
// ballots. Promising one stops finality, so no outpost should promise a ballot that can't be
// decided yet.
func (l *Leader) awaitUpgrades() Wait {
	if wait := l.await(Unheard, func(_ entry.Outpost, p *Peer) bool { return p == nil }); wait.Reason != 0 {
		return wait
	}
	return l.await(Outdated, func(_ entry.Outpost, p *Peer) bool { return p.Outdated })
}

func (l *Leader) compare(e Evidence) (held, same bool, err error) { return e.Compare(l.Streams) }

// Compare reports whether streams hold the entries that e stands for, and if so whether they are the same.
func (e Evidence) Compare(streams Streams) (held, same bool, err error) {
	if e.Count > streams.Count(e.Stream) {
		return false, false, nil
	}
	chain, err := streams.Chain(e.Stream, e.Count)
	return true, bytes.HasPrefix(chain[:], e.Chain), err
}

// accept gives the move that accepts p, once this outpost holds what it must.
func (l *Leader) accept(p *Proposal) (*Move, Wait, error) {
	// An outpost that is about to serve again also needs every credit that its kept entries spend.
	opening := l.self().Opens(&p.Closing, l.Home)
	if cut, _ := p.Cut(l.Home); opening && cut.Remade == 0 && l.self().Tail.Last > cut.Count { // an earlier release's closer sees no tails
		return &Move{Promise: l.outbid(l.self().Promised)}, Wait{}, nil
	}
	var lacking []entry.Outpost
	for i, need := range p.Needs {
		s := entry.Outpost(i)
		if _, cut := p.Cut(s); !cut && !opening || need.Count == 0 && p.Absent.Has(s) {
			continue
		}
		switch held, same, err := l.compare(Evidence{s, need.Count, need.Chain[:]}); {
		case err != nil:
			return nil, Wait{}, err
		case held && !same:
			return nil, Wait{Reason: Contradicted, Outposts: []entry.Outpost{p.Ballot.Closer}, Stream: s}, nil
		case !held || l.unchecked(s):
			lacking = append(lacking, s)
		}
	}
	if lacking != nil {
		return nil, Wait{Reason: Gathering, Outposts: lacking}, nil
	}
	return &Move{Accept: p}, Wait{}, nil
}

func (l *Leader) unchecked(s entry.Outpost) bool { return l.Unchecked != nil && l.Unchecked[s] }
