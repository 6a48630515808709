package client

import (
	"context"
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
	// Guarded by router.mu.
	failedAt time.Time
	asking   bool
	// The last probe was sent at askedAt, and the last that it answered at answeredAt. One was last given up at silentAt.
	askedAt, answeredAt, silentAt time.Time
	names                         string // the leader that it named
}

// usable is false from when the replica fails until it answers a probe.
func (p *replica) usable() bool { return !p.failedAt.After(p.answeredAt) }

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
	return r.add(e)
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

// outdated reports whether an attempt would do better at another replica, by what was learned since it began. That is so
// if its target is silent while another replica answers, or if another has been named as leader. If the target
// names that leader too, it is forwarding the call, and is left to finish.
func (r *router) outdated(target *replica, began time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.leader == nil || !r.leaderAt.After(began):
		return false
	case target.silentAt.After(began) && !target.usable():
		return true
	}
	return r.leader != target && (target.names != r.leader.Address || r.leaderAt.Sub(target.answeredAt) > stallAfter)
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
		if problem.Reason == api.ReasonUnreachable || problem.Reason == api.ReasonUnknown {
			p.silentAt = time.Now()
			p.failedAt = p.silentAt
		}
		return
	}
	r.located.Store(true)
	p.names, p.answeredAt = location.Leader, at
	for _, site := range location.Outposts {
		if site.Name == location.Outpost {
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
		p.Close()
		p.prober.Close()
	}
}
