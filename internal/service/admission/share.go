package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/token"
)

// share is one token's use of this replica.
type share struct {
	id      token.ID // 0 for anonymous callers
	expires time.Time
	limits  *limits
	answers token.Share
	// speed divides the cost of work. A holder's rises with a share that an operator has raised.
	speed float64
	// inProgress is the bytes of its slots, and inLine counts its calls that wait for one.
	inProgress [kinds]atomic.Int64
	inLine     atomic.Int64
	// impatientUntil is an uptime in nanoseconds. See take.
	impatientUntil atomic.Int64
	// scans and submissions have a slot for each that may be in progress. lateScan has one, for a scan that waits its turn.
	scans, submissions, lateScan chan struct{}
	// streamInLine has a place for the one stream that may be in line for scans.
	streamInLine chan struct{}
	// lookUps bounds its requests in progress that name an earlier entry.
	lookUps *semaphore.Weighted
	// turns spreads out the token's work while it yields. It is guarded by the one slot of firstInQueue.
	turns        meter
	firstInQueue chan struct{}

	// The rest is guarded by shares.mu.
	calls                      map[*Caller]struct{}
	work, rejections, recorded meter
	scanning                   meter // for staff, whose scans must not hold up their payments
	// demand tells whether the token is heavy, which it then is until heavyUntil.
	demand     meter
	heavyUntil float64
	// promised gives, by its number of rows, the time at which a batch that found no room for its answers was told to retry.
	promised map[int]float64
	trouble  trouble
}

// Shares is the use of this replica by every token that has called lately.
type Shares struct {
	room     *room
	staff    *limits
	forwards *forwards

	mu      sync.Mutex
	byToken map[token.ID]*share
	// recent tracks the callers of all calls, and light only those that heavy tokens yield to.
	recent, light recentCallers
	// yieldingUntil is yieldSeconds after a heavy token last had to yield.
	yieldingUntil float64
}

// New takes the callers' shares of a budget, and of a limit on open files, at one of so many replicas.
func New(budget *memory.Budget, files uint64, replicas int) *Shares {
	room := newRoom(budget, files, replicas)
	return &Shares{room: room, forwards: newForwards(room.forwards), staff: room.staffLimits(), byToken: map[token.ID]*share{}}
}

// of finds or creates a token's share. With nil claims it gives the one that anonymous callers share. The caller holds the lock.
func (ss *Shares) of(claims *token.Claims) *share {
	var id token.ID
	if claims != nil {
		id = claims.ID
	}
	sh := ss.byToken[id]
	if sh == nil {
		sh = &share{id: id, limits: anonymousLimits, speed: 1, calls: map[*Caller]struct{}{}}
		if claims != nil {
			if sh.limits = ss.staff; claims.Role == token.Holder {
				sh.limits = holderLimits
			}
			sh.answers, sh.expires, sh.scans = claims.Answers(), claims.Expires, make(chan struct{}, sh.limits.scans)
			sh.promised, sh.firstInQueue = map[int]float64{}, make(chan struct{}, 1)
			sh.lookUps, sh.streamInLine = semaphore.NewWeighted(int64(lookUpsInProgress)), make(chan struct{}, 1)
			sh.speed = max(float64(sh.answers.PerSecond)/float64(token.HolderShare.PerSecond), 1)
			sh.submissions, sh.lateScan = make(chan struct{}, int(pacedSubmissions*sh.speed)), make(chan struct{}, 1)
			if !sh.limits.public {
				sh.speed = staffSpeed
			}
		}
		ss.byToken[id] = sh
	}
	return sh
}

// unused reports whether forgetting the share would change nothing. The caller holds the lock.
func (sh *share) unused(now float64) bool {
	return len(sh.calls) == 0 && sh.trouble == trouble{} && now >= sh.heavyUntil &&
		sh.demand.owed(now)+sh.work.owed(now)+sh.scanning.owed(now)+sh.rejections.owed(now)+sh.recorded.owed(now) == 0
}

// owe raises the token's recorded answers to the ledger's count, which has what earlier leaders let in, and lacks the batches in progress.
func (ss *Shares) owe(sh *share, debt time.Duration) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	sh.recorded.paidAt = max(sh.recorded.paidAt, uptime()+debt.Seconds())
}

// reserveAnswers takes n from the token's share of recorded answers, or says how long until it has that many.
// A batch that is larger than the whole burst needs a full one, and leaves a debt.
// So does one that has waited as long as it was told to, or smaller ones could take its room for ever.
func (ss *Shares) reserveAnswers(sh *share, n int) (wait time.Duration) {
	if sh.answers == (token.Share{}) {
		return 0
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	now, rate := uptime(), float64(sh.answers.PerSecond)
	spare := max(float64(sh.answers.Burst)-float64(n), 0)
	due, promised := sh.promised[n]
	if promised && now >= due {
		spare = float64(sh.answers.Burst)
	}
	if short := sh.recorded.owed(now) - spare/rate; short > 0 {
		if !promised && n > 1 {
			sh.promised[n] = now + short
		}
		if promised && now < due {
			short = min(short, due-now)
		}
		return max(seconds(short), time.Millisecond)
	}
	delete(sh.promised, n)
	sh.recorded.charge(now, float64(n)/rate)
	return 0
}

// settleAnswers gives back what was reserved and not recorded, and counts refusals for the log.
func (ss *Shares) settleAnswers(sh *share, unrecorded, refused int) {
	if refused == 0 && (unrecorded == 0 || sh.answers == token.Share{}) {
		return
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if sh.trouble.refused += refused; sh.answers != (token.Share{}) {
		sh.recorded.charge(uptime(), -float64(unrecorded)/float64(sh.answers.PerSecond))
	}
}
