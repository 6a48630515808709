package service

import (
	"context"
	"maps"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// sweepEvery is how soon a revocation ends a token's calls. One sweep for all calls spares each its own timers.
	sweepEvery = 50 * time.Millisecond
	// A call is ended once it has waited this long for more of its request, or for its caller to take more of the response.
	uploadStall   = 10 * time.Second
	downloadStall = 30 * time.Second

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

var (
	errExpired = rpc.Problemf(api.ReasonTokenExpired, "the token has expired; ask an operator for a new one")
	errStalled = rateLimited(busyRetry, "the call stalled, with its request unsent or its response unread")
)

// sweep enforces deadlines and revocations, and forgets the shares that are not in use, until ctx ends.
func (s *service) sweep(ctx context.Context, short, over memory.Short) {
	var all []*share
	for rpc.Pause(ctx, sweepEvery) {
		if s.shares.tendLanes(short); over.Now() {
			s.shares.shedWaiting()
		}
		closed := s.shares.room.connections.Trim(s.shares.room.tight(short).Now())
		s.shares.mu.Lock()
		for id, count := range closed {
			if sh := s.shares.byToken[token.ID(id)]; sh != nil {
				sh.trouble.closed += count
			}
		}
		all = slices.AppendSeq(all[:0], maps.Values(s.shares.byToken))
		s.shares.mu.Unlock()
		wall := s.node.TokenTime()
		for _, sh := range all {
			var ended *rpc.Problem
			switch {
			case sh.id == 0:
			case s.node.Revoked(ledger.TokenID(sh.id)):
				ended = errRevoked
			case !wall.Before(sh.expires):
				ended = errExpired
			}
			s.sweepShare(sh, ended)
		}
		clear(all)
	}
}

func (s *service) sweepShare(sh *share, ended *rpc.Problem) {
	ss, now := s.shares, uptime()
	var interrupted []*caller
	ss.mu.Lock()
	for c := range sh.calls {
		switch {
		case ended != nil:
			c.end(ended)
			interrupted = append(interrupted, c)
		case c.upload.waited(now) > uploadStall, c.download.waited(now) > downloadStall:
			if c.end(errStalled) {
				sh.trouble.stalled++
			}
			interrupted = append(interrupted, c)
		case c.ended.Load() != nil:
			interrupted = append(interrupted, c)
		}
	}
	report, due := sh.trouble.take(now)
	if sh.unused(now) {
		delete(ss.byToken, sh.id)
	}
	ss.mu.Unlock()

	for _, c := range interrupted {
		c.interrupt(now)
	}
	if due {
		s.logTrouble(sh.id, report)
	}
}

func (s *service) logTrouble(id token.ID, t trouble) {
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
