package admission

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// sweepEvery is how soon a revocation ends a token's calls. One sweep for all calls spares each its own timers.
	sweepEvery = 50 * time.Millisecond

	// shedAfter is how long caches and calls have to bring the budget back within its size, before waiting reads are ended for that.
	shedAfter = 500 * time.Millisecond

	troubleLogEvery = 10 * time.Second
	// manyRefusals in troubleLogEvery are worth a line in the log.
	manyRefusals = 500
)

// trouble is what a token has done since the log last named it.
type trouble struct {
	turnedAway, stalled, refused, closed int
	// The log is quiet until nextLog. Refusals that are too few to report are forgotten at countUntil.
	nextLog, countUntil float64
}

// A sweep ends calls with these.
var (
	ErrRevoked  = rpc.Problemf(api.ReasonTokenRevoked, "the token has been revoked; ask an operator for a new one")
	ErrNoLeader = rpc.Problemf(api.ReasonNoMajority, "this replica can reach no leader that has a majority; try again, or at another replica, with the same key")
	errExpired  = rpc.Problemf(api.ReasonTokenExpired, "the token has expired; ask an operator for a new one")
	errStalled  = rateLimited(busyRetry, front.ErrStalled.Error())
)

// Overseer is what a sweep asks of its replica.
type Overseer interface {
	TokenTime() time.Time
	Revoked(ledger.TokenID) bool
	Watches() *watch.Index
	Standing() raftgroup.Status
}

// sweeper is the state of a Sweep.
type sweeper struct {
	shares *Shares
	node   Overseer
	log    *slog.Logger
}

// Sweep ends the calls of tokens that have ended, gives back memory that others need, and forgets the shares that are not in use, until ctx ends.
// rotatedAway says why a rotation of keys has ended a token, if it has.
func (ss *Shares) Sweep(ctx context.Context, node Overseer, rotatedAway func(*token.Claims) *rpc.Problem, log *slog.Logger) {
	s, lobby := &sweeper{ss, node, log}, ss.room.lobby
	defer lobby.close(ErrStopping)
	var controlled atomic.Bool
	controls := watch.Watch{Wake: func() { controlled.Store(true) }}
	controls.Wake()
	var aloneFor time.Duration // counted in sweeps, so that a pause of the process adds nothing
	inLine := false            // whether the last sweep saw a stream in line
	for over := time.Duration(0); rpc.Pause(ctx, loop.OnBeat(sweepEvery)); {
		closed, wall := ss.giveBack(&over), s.node.TokenTime()
		if aloneFor += sweepEvery; !inLine || s.node.Standing().HasMajority {
			aloneFor = 0
		}
		ss.mu.Lock()
		for _, id := range closed {
			if sh := ss.byToken[token.ID(id)]; sh != nil && id != 0 {
				sh.trouble.closed++
			}
		}
		all := slices.Collect(maps.Values(ss.byToken))
		ss.mu.Unlock()
		inLine = false
		for _, sh := range all {
			inLine = s.sweepShare(sh, s.endOf(sh.id, sh.expires, wall), aloneFor > rpc.ElectionWait) || inLine
		}
		// The waiting reads are too many to go through each time.
		if reads, _ := lobby.use(); reads > 0 && controlled.Swap(false) {
			s.node.Watches().Add(&controls, watch.Controls)
			for _, w := range lobby.all() {
				if why := s.endOf(w.ID, w.Expires, wall); why != nil {
					w.end(why)
				} else if why := rotatedAway(w.Claims); why != nil {
					w.end(why)
				}
			}
		}
	}
}

// giveBack frees the memory that others need, and lists the owners of the surplus connections that it closed.
// over is how long the budget has lately been overdrawn. It runs down slowly, so a call that grows in steps waits for the caches only once.
func (ss *Shares) giveBack(over *time.Duration) (closed []uint64) {
	if ss.giveWay(); ss.room.budget.SpareForCallers() >= 0 {
		*over = max(*over-sweepEvery, 0)
	} else if *over = min(*over+sweepEvery, 2*shedAfter); *over > shedAfter {
		ss.room.lobby.shed()
	}
	return ss.room.connections.Trim()
}

// endOf says why a token has ended, if it has.
func (s *sweeper) endOf(id token.ID, expires, now time.Time) *rpc.Problem {
	switch {
	case id == 0:
	case s.node.Revoked(ledger.TokenID(id)):
		return ErrRevoked
	case !now.Before(expires):
		return errExpired
	}
	return nil
}

// sweepShare ends the calls of a token that has ended. If the replica is alone, it ends the streams that are in line, which would not notice that.
func (s *sweeper) sweepShare(sh *share, ended *rpc.Problem, alone bool) (inLine bool) {
	ss, now := s.shares, uptime()
	ss.mu.Lock()
	for c := range sh.calls {
		if inLine = inLine || c.outwaits.Load(); ended != nil {
			c.end(ended)
		} else if alone && c.outwaits.Load() {
			c.end(ErrNoLeader)
		}
		switch why := c.ended.Load(); why {
		case nil:
		case errGaveWay:
			defer c.call.Interrupt(why, 0)
		default: // an answer that is only passing through the socket is left to say why the call ended
			defer c.call.Interrupt(why, sweepEvery)
		}
	}
	report, due := sh.trouble.take(now)
	if sh.unused(now) {
		delete(ss.byToken, sh.id)
	}
	ss.mu.Unlock()
	if due {
		s.logTrouble(sh.id, report)
	}
	return inLine
}

func (s *sweeper) logTrouble(id token.ID, t trouble) {
	name := id.String()
	if id == 0 {
		name = "none"
	}
	if !t.metLimit() {
		s.log.Info("the ledger refused many of a token's requests", "token", name, "requests_refused", t.refused)
		return
	}
	s.log.Warn("a token is taking more than its share", "token", name, "calls_turned_away", t.turnedAway,
		"calls_stalled", t.stalled, "requests_refused", t.refused, "connections_closed", t.closed)
}

// metLimit reports whether the token ran into a limit. A refusal, such as for lack of funds, is an ordinary answer.
func (t *trouble) metLimit() bool { return t.turnedAway+t.stalled+t.closed > 0 }

// take gives the counts if they are due for the log, and starts afresh. The first trouble is reported at once.
func (t *trouble) take(now float64) (report trouble, due bool) {
	report = *t
	switch due = t.metLimit() || t.refused >= manyRefusals; {
	case now < t.nextLog:
		return report, false
	case due:
		*t = trouble{nextLog: now + troubleLogEvery.Seconds()}
	case t.refused == 0:
		*t = trouble{}
	case t.countUntil == 0:
		t.countUntil = now + troubleLogEvery.Seconds()
	case now >= t.countUntil:
		*t = trouble{}
	}
	return report, due
}
