package service

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// A place holds a waiting read with up to placeRequest of headers and body. A longer request takes more places.
	placeBytes, placeRequest = 6 << 10, 3 << 10
	// fewPlaces is all that a holder gets once half of the lobby is taken, so that a few holders can't take all of it.
	fewPlaces = 4

	// A read sleeps for at least minSleep, so that a busy account's news comes in pages.
	minSleep = 5 * time.Millisecond
	// One that any command wakes sleeps longer, the more there are. That keeps them all to 2,500 runs a second, and a holder's to a quarter of its allowance.
	vagueSleep, holdersVagueSleep = 400 * time.Microsecond, time.Duration(4 * callCost * float64(time.Second))

	// maxResumed woken reads run at a time, so that news for everyone takes little memory, and leaves cores for payments.
	// One that takes over resumedFor is waiting for something, and no longer counts.
	maxResumed, resumedFor = 64, 100 * time.Millisecond
)

var errNoWaiting = &rpc.Problem{Reason: api.ReasonOverloaded, Message: "as many reads are waiting at this replica as it has room for; try another, or again in a second", RetryAfter: time.Second}

// lobby has the reads that wait for news. It runs those that are woken, taking tokens in turn.
type lobby struct {
	places      int
	share       *memory.Share
	connections *gate.Connections

	mu                           sync.Mutex
	waiters                      map[*waiter]struct{}
	parties                      map[token.ID]*party
	turns                        []*party
	taken, resumed, vagueParties int
	// closed is why no read may wait any more.
	closed *rpc.Problem
}

func newLobby(share *memory.Share, connections *gate.Connections) *lobby {
	return &lobby{places: int(share.Most() / placeBytes), share: share, connections: connections, waiters: map[*waiter]struct{}{}, parties: map[token.ID]*party{}}
}

// party is one token's part of the lobby.
type party struct {
	limits                        *limits
	places, vague, resumed, stuck int
	woken                         []*waiter
	hasTurn                       bool
	jams                          map[*gate.Connection]*jam
}

// jam is a token's woken reads on one connection: how many have begun, and those behind them. A read that is stuck, waiting for its caller to
// take the answer, keeps a slot. So once a token has a few such, each of its connections runs one read at a time, and holds up only its own.
type jam struct {
	begun  int
	behind []*waiter
}

func (p *party) jamOn(c *gate.Connection) *jam {
	if p.jams == nil {
		p.jams = map[*gate.Connection]*jam{}
	}
	if p.jams[c] == nil {
		p.jams[c] = new(jam)
	}
	return p.jams[c]
}

// next takes the first woken read that need not wait in a jam, if there is one.
func (p *party) next() *waiter {
	for len(p.woken) > 0 {
		w := shift(&p.woken)
		j := p.jamOn(w.connection)
		if j.begun == 0 || p.stuck < p.limits.resumed {
			j.begun++
			return w
		}
		j.behind = append(j.behind, w)
	}
	return nil
}

// finish follows a run on a connection, and lets the reads behind it go on.
func (p *party) finish(c *gate.Connection) {
	j := p.jams[c]
	if j.begun--; p.stuck < p.limits.resumed {
		p.woken, j.behind = append(p.woken, j.behind...), nil
	} else if len(j.behind) > 0 {
		p.woken = append(p.woken, shift(&j.behind))
	}
	if j.begun == 0 && len(j.behind) == 0 {
		delete(p.jams, c)
	}
}

// waiter is what is kept of a read from one run of its handler to the next.
type waiter struct {
	lobby      *lobby
	call       exchange
	connection *gate.Connection
	claims     *token.Claims
	limits     *limits
	ended      atomic.Pointer[rpc.Problem]

	// These belong to the handler. until is the end of the wait, deadline the caller's, and expires the token's.
	request                         proto.Message
	progress                        any
	began, until, deadline, expires time.Time
	index                           *watch.Index
	watch                           watch.Watch
	vague                           bool
	// alarm, if set, ends the next sleep even without news.
	alarm time.Time

	// The rest is guarded by the lobby's lock.
	party        *party
	places       int
	bytes        int64
	asleep, news bool
	notBefore    time.Time
	timer        *time.Timer
}

func (l *lobby) newWaiter(c *caller) *waiter {
	w := &waiter{lobby: l, call: c.call, connection: c.connection, claims: c.Claims, limits: c.share.limits, began: c.began}
	w.watch.Wake = w.wake
	return w
}

// takePlaces makes sure that the waiter has the places for a request of so many bytes.
func (w *waiter) takePlaces(request int64) *rpc.Problem {
	l := w.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	bytes := placeBytes - placeRequest + request
	more := int(bytes+placeBytes-1)/placeBytes - w.places
	if more <= 0 || l.closed != nil {
		return l.closed
	}
	p, room := l.parties[w.claims.ID], l.places
	if p == nil {
		p = &party{limits: w.limits}
	}
	if !w.connection.Waited() { // a newcomer must not take the place of one that is between two calls
		room = l.places - l.places/32
	}
	crowded := func() bool {
		return 2*l.taken >= l.places || l.share.Limit() < l.share.Most() || l.connections.Crowded()
	}
	switch {
	case p.places+more > w.limits.waiting:
		return w.limits.overShare()
	case l.taken+more > room, w.limits.public && p.places+more > fewPlaces && crowded(), !l.share.Take(bytes - w.bytes):
		return errNoWaiting
	case w.party == nil && !w.connection.Wait():
		l.share.Add(-bytes)
		return errNoWaiting
	}
	w.bytes = bytes
	l.parties[w.claims.ID], l.waiters[w], w.party = p, struct{}{}, p
	l.taken, p.places, w.places = l.taken+more, p.places+more, w.places+more
	return nil
}

// listen has the waiter woken by the next change to a topic.
func (w *waiter) listen(index *watch.Index, topic watch.Topic) {
	w.lobby.mu.Lock()
	w.news = false
	w.lobby.mu.Unlock()
	w.index, w.vague = index, topic == watch.Anything
	index.Add(&w.watch, topic)
}

// sleep follows a run that has parked the call.
func (w *waiter) sleep() {
	l, p, least := w.lobby, w.party, minSleep
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.vague {
		l.countVague(p, 1)
		// Every token gets an equal part of the runs, so one with thousands of such reads slows only its own.
		if least += time.Duration(p.vague*l.vagueParties) * vagueSleep; p.limits.public {
			least = max(least, time.Duration(p.vague)*holdersVagueSleep)
		}
	}
	w.asleep = true
	due := earlier(w.until, w.deadline)
	switch w.notBefore = earlier(time.Now().Add(least), due); {
	case w.ended.Load() != nil:
		due = time.Now()
	case w.news:
		due = w.notBefore
	default:
		due = earlier(earlier(due, w.alarm), w.expires) // every run checks the token
	}
	w.alarm = time.Time{}
	if w.timer == nil {
		w.timer = time.AfterFunc(time.Until(due), w.wake)
	} else {
		w.timer.Reset(time.Until(due))
	}
}

func (l *lobby) countVague(p *party, by int) {
	l.vagueParties += min(p.vague+by, 1) - min(p.vague, 1)
	p.vague += by
}

func (w *waiter) wake() {
	l := w.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.news = true; !w.asleep {
		return
	}
	if early := time.Until(w.notBefore); early > 0 && w.ended.Load() == nil {
		w.timer.Reset(early)
		return
	}
	if w.timer.Stop(); w.vague {
		l.countVague(w.party, -1)
	}
	w.asleep, w.party.woken = false, append(w.party.woken, w)
	l.dispatch(w.party)
}

// dispatch gives a party a turn if it needs one, and runs the reads whose turn has come. The caller holds the lock.
func (l *lobby) dispatch(p *party) {
	for {
		if !p.hasTurn && len(p.woken) > 0 && p.resumed < p.limits.resumed {
			p.hasTurn, l.turns = true, append(l.turns, p)
		}
		if len(l.turns) == 0 || l.resumed == maxResumed {
			return
		}
		p = shift(&l.turns)
		p.hasTurn = false
		if w := p.next(); w != nil {
			p.resumed, l.resumed = p.resumed+1, l.resumed+1
			go l.resume(w)
		}
	}
}

func shift[T any](queue *[]*T) *T {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}

// resume runs a woken read. After resumedFor that leaves its turn to other tokens, and once it waits for its caller, to its token's other reads too.
func (l *lobby) resume(w *waiter) {
	p, ofLobby, ofParty, ofStuck := w.party, 1, 1, 0
	var overdue *time.Timer
	l.mu.Lock()
	overdue = time.AfterFunc(resumedFor, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if ofParty == 0 {
			return
		}
		l.resumed, ofLobby = l.resumed-ofLobby, 0
		if _, stuck := w.call.Waited(); stuck {
			p.resumed, p.stuck, ofParty, ofStuck = p.resumed-1, p.stuck+1, 0, 1
		} else {
			overdue.Reset(resumedFor)
		}
		l.dispatch(p)
	})
	l.mu.Unlock()

	w.call.Resume()

	overdue.Stop()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.resumed, p.resumed, ofParty = l.resumed-ofLobby, p.resumed-ofParty, 0
	p.stuck -= ofStuck
	p.finish(w.connection)
	l.dispatch(p)
}

// leave follows the last run.
func (w *waiter) leave() {
	if w.index != nil {
		w.index.Remove(&w.watch)
	}
	if w.party == nil {
		return
	}
	w.connection.End(w.limits.owner(w.claims.ID))
	l := w.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.waiters, w)
	l.share.Add(-w.bytes)
	if l.taken, w.party.places = l.taken-w.places, w.party.places-w.places; w.party.places == 0 {
		delete(l.parties, w.claims.ID)
	}
}

// end has the read fail, and reports whether that is the first reason given.
func (w *waiter) end(why *rpc.Problem) bool {
	defer w.wake()
	return w.ended.CompareAndSwap(nil, why)
}

func (l *lobby) all() []*waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.AppendSeq(make([]*waiter, 0, len(l.waiters)), maps.Keys(l.waiters))
}

// hasManyTokens reports whether the Go client's checks, of which each waiting token makes two a second, would be a load worth sparing.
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
	left := l.taken / 50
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
