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
	// For this long after a replica fails, the client doesn't return to it just because another names it
	// as leader. The others may not have noticed yet, or may reach it where the client can't.
	shunFor = 250 * time.Millisecond
	// A leader from a later term outranks one from an earlier term for this long only,
	// since terms start again when an outpost is restored.
	termMemory  = 10 * time.Second
	maxReplicas = 32
)

type replica struct {
	*rpc.Peer
	// Guarded by router.mu.
	failedAt time.Time
	asking   bool
	names    string // the leader that it named, when asked at namedAt
	namedAt  time.Time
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
	p := &replica{Peer: rpc.NewPeer(e, r.config.TLS)}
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

// follow turns to the replica that a write was forwarded to.
func (r *router) follow(address string) {
	if r.config.Pinned {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.turnTo(address)
}

func (r *router) turnTo(address string) *replica {
	p := r.learn(address)
	if p == nil || time.Since(p.failedAt) < shunFor {
		return nil
	}
	r.current.Store(p)
	return p
}

// outdated reports whether a replica other than an attempt's target has been named as leader since
// the attempt began. If the target names that leader too, it is forwarding the call, and is left to finish.
func (r *router) outdated(target *replica, began time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leader == nil || r.leader == target || !r.leaderAt.After(began) {
		return false
	}
	return target.names != r.leader.Address || r.leaderAt.Sub(target.namedAt) > stallAfter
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
		if !p.asking {
			p.asking = true
			go r.ask(p, now)
		}
	}
}

func (r *router) ask(p *replica, at time.Time) {
	var location api.Location
	_, problem := p.Do(r.ctx, &rpc.Call{
		Procedure: apiconnect.LedgerLocateProcedure, Token: r.config.Token,
		Request: &api.LocateRequest{}, Response: &location, Deadline: at.Add(surveyTimeout),
	})

	r.mu.Lock()
	defer r.mu.Unlock()
	p.asking = false
	if problem != nil {
		return
	}
	r.located.Store(true)
	p.names, p.namedAt = location.Leader, at
	for _, site := range location.Outposts {
		if site.Name == location.Outpost {
			for _, address := range site.Replicas {
				r.learn(address)
			}
		}
	}
	if location.Leader != "" && (location.Term >= r.term || at.Sub(r.leaderAt) > termMemory) {
		r.leader, r.leaderAt, r.term = r.turnTo(location.Leader), at, location.Term
	}
}

func (r *router) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.replicas {
		p.Close()
	}
}
