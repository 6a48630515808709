package admission

import (
	"maps"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// A place holds a waiting read with its goroutine, and up to placeRequest of headers and body. A longer request takes more places.
	placeBytes, placeRequest = 30 << 10, 3 << 10
	// fewPlaces is all that a holder gets once half of the lobby is taken, so that a few holders can't take all of it.
	fewPlaces = 4
	// maxLooking woken reads run at a time, so that news for everyone takes little memory, and leaves cores for payments.
	maxLooking = 64
)

var errNoWaiting = &rpc.Problem{Reason: api.ReasonOverloaded, Message: "as many reads are waiting at this replica as it has room for; try another, or again in a second", RetryAfter: time.Second}

// lobby has the places of the reads that wait for news.
type lobby struct {
	places      int
	share       *memory.Share
	connections *gate.Connections
	// looking has a place for each woken read that is running.
	looking chan struct{}

	mu                  sync.Mutex
	waiters             map[*waiter]struct{}
	parties             map[token.ID]*party
	taken, vagueParties int
	// closed is why no read may wait any more.
	closed *rpc.Problem
}

func newLobby(share *memory.Share, connections *gate.Connections) *lobby {
	return &lobby{
		places: int(share.Most() / placeBytes), share: share, connections: connections, looking: make(chan struct{}, maxLooking),
		waiters: map[*waiter]struct{}{}, parties: map[token.ID]*party{},
	}
}

// party is one token's part of the lobby.
type party struct {
	// vague counts its reads that any command wakes.
	places, vague int
	// looking bounds its woken reads that are running, so that only a few are ever ahead of another token's.
	looking chan struct{}
	// spare has the places that its lines share, beyond the one that each owns.
	spare chan struct{}
	lines map[*gate.Connection]*line
}

// line is a token's waiting reads on one connection. Only a few may be awake, which lasts until their answers have been
// taken. So a connection that is not read keeps only a few pages, and holds up only its own reads. All but one of them
// need a spare place of the party's, so a whole pool that is not read keeps about one page for each connection.
type line struct {
	reads      int
	awake, own chan struct{}
}

// takePlaces makes sure that the waiter has the places for a request of so many bytes.
func (l *lobby) takePlaces(w *waiter, request int64) *rpc.Problem {
	l.mu.Lock()
	defer l.mu.Unlock()
	bytes := placeBytes + max(request-placeRequest, 0)
	more := int(bytes+placeBytes-1)/placeBytes - w.places
	if bytes <= w.bytes || l.closed != nil {
		return l.closed
	}
	p, room, limits := l.parties[w.ID], l.places, w.limits
	if p == nil {
		p = &party{looking: make(chan struct{}, limits.awake), spare: make(chan struct{}, 2*limits.awake), lines: map[*gate.Connection]*line{}}
	}
	// Waiting reads can last for ever, so they leave room for the largest call and for idle connections. A newcomer must not take the place of one that is between two calls.
	spare := l.share.Spare() - int64(memory.Idle) - gate.FewIdle*front.SecureBytes
	if !w.connection.Waited() {
		room, spare = room-room/32, spare-int64(room/32)*placeBytes
	}
	crowded := func() bool { return 2*l.taken >= l.places || spare < l.share.Held() || l.connections.Crowded() }
	switch {
	case p.places+more > limits.waiting:
		return limits.overShare()
	case l.taken+more > room, limits.public && p.places+more > fewPlaces && crowded():
		return errNoWaiting
	case spare < 0 && l.share.Held() >= memory.Waiting.Least, !l.share.Take(bytes - w.bytes):
		return errNoWaiting
	case w.party == nil && !w.connection.Wait():
		l.share.Add(-bytes)
		return errNoWaiting
	}
	if w.party == nil {
		if w.line = p.lines[w.connection]; w.line == nil {
			w.line = &line{awake: make(chan struct{}, limits.awake), own: make(chan struct{}, 1)}
		}
		w.line.reads++
		l.parties[w.ID], l.waiters[w], p.lines[w.connection], w.party = p, struct{}{}, w.line, p
	}
	l.taken, p.places, w.places, w.bytes = l.taken+more, p.places+more, w.places+more, bytes
	return nil
}

func (l *lobby) leave(w *waiter) {
	w.connection.End(w.limits.owner(w.ID))
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.waiters, w)
	l.share.Add(-w.bytes)
	if w.line.reads--; w.line.reads == 0 {
		delete(w.party.lines, w.connection)
	}
	if l.taken, w.party.places = l.taken-w.places, w.party.places-w.places; w.party.places == 0 {
		delete(l.parties, w.ID)
	}
}

// countVague changes the number of a party's reads that any command wakes. It gives that, and how many parties have such reads.
func (l *lobby) countVague(p *party, by int) (reads, parties int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.vagueParties += min(p.vague+by, 1) - min(p.vague, 1)
	p.vague += by
	return p.vague, l.vagueParties
}

func (l *lobby) all() []*waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.AppendSeq(make([]*waiter, 0, len(l.waiters)), maps.Keys(l.waiters))
}

func (l *lobby) hasManyTokens() bool {
	const many = 128
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.parties) > many
}

// use gives the number of reads, and the places that they have.
func (l *lobby) use() (reads, places int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiters), l.taken
}

// close ends every read, and lets no more wait.
func (l *lobby) close(why *rpc.Problem) {
	l.mu.Lock()
	l.closed = why
	l.mu.Unlock()
	for _, w := range l.all() {
		w.end(why)
	}
}

// shed ends a fiftieth of the reads if the lobby must give back a loan, which they would otherwise keep for ever.
// Tokens that have many lose theirs first.
func (l *lobby) shed() {
	if !l.share.Over() {
		return
	}
	var first, rest []*waiter
	l.mu.Lock()
	left := max(l.taken/50, 1)
	for w := range l.waiters {
		if w.party.places > fewPlaces {
			first = append(first, w)
		} else if len(rest) < left {
			rest = append(rest, w)
		}
	}
	l.mu.Unlock()
	for _, w := range append(first, rest...) {
		if left > 0 && w.end(errNoWaiting) {
			left--
		}
	}
}
