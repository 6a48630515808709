package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	surveyGap     = 25 * time.Millisecond
	surveyTimeout = time.Second
	// A client that makes calls asks for the list of replicas this often.
	refreshGap = 5 * time.Second
	// A replica that has failed is probed this often while others name it as leader. The client returns only
	// once it answers, since the others may not have noticed yet, or may reach it where the client can't.
	probeGap = 250 * time.Millisecond
	// A leader from a later term outranks one from an earlier term for this long only,
	// since terms start again when an outpost is restored.
	termMemory  = 10 * time.Second
	maxReplicas = 32
)

type replica struct {
	*rpc.Peer
	// prober has a connection of its own, so that a probe never waits behind calls.
	prober *rpc.Peer
	// learned says that another replica named it, and the caller didn't.
	learned bool
	// Guarded by router.mu.
	failedAt time.Time
	asking   bool
	// The last probe was sent at askedAt, and the last that it answered at answeredAt. One was last given up at silentAt.
	askedAt, answeredAt, silentAt time.Time
	// silentFrom is when the first of the probes since its last answer was given up.
	silentFrom time.Time
	names      string // the leader that it named
	crowded    bool
}

// usable is false from when the replica fails until it answers a probe.
func (p *replica) usable() bool { return !p.failedAt.After(p.answeredAt) }

func (p *replica) close() {
	p.Close()
	p.prober.Close()
}

// router decides which replica gets the next attempt.
type router struct {
	ctx    context.Context
	config Config
	// onlyTLS keeps a caller who asked for TLS from being led to a replica without it. Behind
	// a proxy, replicas name loopback addresses, which may be another machine's.
	onlyTLS bool
	current atomic.Pointer[replica]
	count   atomic.Int32
	located atomic.Bool
	// reached says that a replica has taken this client's token, at any time.
	reached atomic.Bool

	mu         sync.Mutex
	replicas   []*replica
	surveyedAt time.Time
	leader     *replica // by the last survey, which was asked at leaderAt
	leaderAt   time.Time
	term       uint64
}

func newRouter(ctx context.Context, config Config, endpoints []rpc.Endpoint) *router {
	r := &router{ctx: ctx, config: config}
	for _, e := range endpoints {
		if r.find(e.Address) == nil {
			r.add(e)
		}
		r.onlyTLS = r.onlyTLS || e.TLS
	}
	r.current.Store(r.replicas[0])
	r.located.Store(config.Pinned)
	return r
}

func (r *router) find(address string) *replica {
	if i := slices.IndexFunc(r.replicas, func(p *replica) bool { return p.Address == address }); i >= 0 {
		return r.replicas[i]
	}
	return nil
}

func (r *router) add(e rpc.Endpoint) *replica {
	p := &replica{Peer: rpc.NewPeer(e, r.config.TLS), prober: rpc.NewPeer(e, r.config.TLS)}
	r.replicas = append(r.replicas, p)
	r.count.Add(1)
	return p
}

// learn finds or adds a replica that another has named. It returns nil if there are too many, or it can't be used.
func (r *router) learn(address string) *replica {
	e := rpc.EndpointAt(address)
	if p := r.find(address); p != nil || len(r.replicas) >= maxReplicas || r.onlyTLS && !e.TLS {
		return p
	}
	p := r.add(e)
	p.learned = true
	return p
}

// forget drops the learned replicas that have failed and are no longer listed.
func (r *router) forget(listed []string) {
	r.replicas = slices.DeleteFunc(r.replicas, func(p *replica) bool {
		gone := p.learned && !p.usable() && !slices.Contains(listed, p.Address)
		if gone {
			p.close()
		}
		return gone
	})
	r.count.Store(int32(len(r.replicas)))
}

func (r *router) noteReached() {
	if !r.reached.Load() {
		r.reached.Store(true)
	}
}

// allAmong reports whether a set has every replica that is known.
func (r *router) allAmong(set []*replica) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !slices.ContainsFunc(r.replicas, func(p *replica) bool { return !slices.Contains(set, p) })
}

// crowded reports whether any replica last said that it has many waiting callers.
func (r *router) crowded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.replicas, func(p *replica) bool { return p.crowded })
}

func (r *router) size() int { return int(r.count.Load()) }

func (r *router) pick() *replica {
	if !r.located.Load() {
		r.survey()
	}
	return r.current.Load()
}

// leave moves on from a replica that failed, unless another call already has.
// It reports whether the next attempt goes elsewhere.
func (r *router) leave(failed *replica) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	failed.failedAt = time.Now()
	r.current.CompareAndSwap(failed, r.replicas[(slices.Index(r.replicas, failed)+1)%len(r.replicas)])
	return r.current.Load() != failed
}

// follow turns to the replica that a write was forwarded to, or else probes it in the background.
func (r *router) follow(address string) {
	if r.config.Pinned {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch p, now := r.learn(address), time.Now(); {
	case p == nil:
	case p.usable():
		r.current.Store(p)
	case now.Sub(p.askedAt) >= probeGap:
		r.probe(p, now)
	}
}

var errOthersAnswer = errors.New("it is silent, and another replica answers")

// outdated says why an attempt would do better at another replica, by what was learned since it began. That is so
// if its target has fallen silent and another replica has answered since, or if another has been named as leader.
// If the target names that leader too, it is forwarding the call, and is left to finish.
func (r *router) outdated(target *replica, began time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	answersSince := func(p *replica) bool { return p.answeredAt.After(target.silentFrom) && p.answeredAt.After(began) }
	switch {
	case r.leader == nil || !r.leaderAt.After(began):
	case !target.silentFrom.IsZero() && target.silentAt.After(began) && slices.ContainsFunc(r.replicas, answersSince):
		return errOthersAnswer
	case r.leader != target && (target.names != r.leader.Address || r.leaderAt.Sub(target.answeredAt) > stallAfter):
		return rpc.ErrOtherLeader
	}
	return nil
}

// survey asks every replica who leads, and doesn't wait. A paused leader keeps
// its connections open, so only the other replicas can say that it has been replaced.
func (r *router) survey() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.config.Pinned || now.Sub(r.surveyedAt) < surveyGap {
		return
	}
	r.surveyedAt = now
	for _, p := range r.replicas {
		r.probe(p, now)
	}
}

// refresh learns of added replicas while there is still one to ask, and doesn't wait.
func (r *router) refresh() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.config.Pinned && r.located.Load() && time.Since(r.surveyedAt) >= refreshGap {
		r.surveyedAt = time.Now()
		r.probe(r.current.Load(), r.surveyedAt)
	}
}

// probe asks one replica who leads, unless it is being asked already.
func (r *router) probe(p *replica, now time.Time) {
	if !p.asking {
		p.asking, p.askedAt = true, now
		go r.ask(p, now)
	}
}

func (r *router) ask(p *replica, at time.Time) {
	var location api.Location
	_, problem := p.prober.Do(r.ctx, &rpc.Call{
		Procedure: apiconnect.LedgerLocateProcedure, Token: r.config.Token,
		Request: &api.LocateRequest{}, Response: &location, Deadline: at.Add(surveyTimeout),
	})

	r.mu.Lock()
	defer r.mu.Unlock()
	p.asking = false
	if problem != nil {
		if problem.Reason == api.ReasonUnreachable || problem.Reason == api.ReasonUnknown || misdirected(problem) {
			p.silentAt = time.Now()
			if p.failedAt = p.silentAt; p.silentFrom.IsZero() {
				p.silentFrom = p.silentAt
			}
		}
		return
	}
	r.located.Store(true)
	r.noteReached()
	p.names, p.crowded, p.answeredAt, p.silentFrom = location.Leader, location.Crowded, at, time.Time{}
	for _, site := range location.Outposts {
		if site.Name == location.Outpost {
			r.forget(site.Replicas)
			for _, address := range site.Replicas {
				r.learn(address)
			}
		}
	}
	if location.Leader != "" && (location.Term >= r.term || at.Sub(r.leaderAt) > termMemory) {
		r.leader, r.leaderAt, r.term = r.learn(location.Leader), at, location.Term
		if r.leader != nil && r.leader.usable() {
			r.current.Store(r.leader)
		}
	}
}

func (r *router) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.replicas {
		p.close()
	}
}
