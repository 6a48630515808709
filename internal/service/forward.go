package service

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// writing has the leader carry out a call.
type writing struct {
	*local
	verifier *verifier
	peers    *peers
	audits   *auditLog
	metrics  *metrics
}

const (
	leaderPoll = 2 * time.Millisecond
	// redial is how soon a leader that could not be reached is tried again.
	redial = 50 * time.Millisecond
	// A forwarded call is abandoned once its target is no longer the leader, as a paused leader never answers.
	forwardCheck = 25 * time.Millisecond
	forwardLimit = 15 * time.Second
)

var errNoLeader = admission.ErrNoLeader

// write runs local if this replica leads, and otherwise passes the request to the
// leader under the caller's own token. A request is passed on only once, and is
// tried again only after an attempt that certainly had no effect.
//
// A "no majority" from the leader itself is waited out like an election. A new leader
// says that too, until it has applied its log and heard the other replicas' clocks.
func write[Response any](ctx context.Context, s *writing, procedure string, request proto.Message, local func() (*Response, error)) (*Response, error) {
	return writeAs(ctx, s, procedure, request, func() *Response { return new(Response) }, local)
}

// writeAs is write for a response whose type only blank knows.
func writeAs[Response any](ctx context.Context, s *writing, procedure string, request proto.Message, blank func() Response, local func() (Response, error)) (none Response, _ error) {
	who, start := callerOf(ctx), time.Now()
	here := func() (Response, error) {
		if err := s.verifier.recheck(ctx, who); err != nil {
			return none, err
		}
		return local()
	}
	if who.forwarded {
		return here()
	}
	for {
		// Most leaders are ready within milliseconds. One that isn't is asked ever less often.
		leader, wait := s.node.Leader(), leaderPoll+time.Since(start)/8
		switch {
		case leader == s.slot:
			if response, err := here(); !mayTryAgain(err) {
				return response, err
			}
		case leader >= 0:
			response := blank()
			switch problem := s.forward(ctx, leader, procedure, request, any(response).(proto.Message)); {
			case problem == nil:
				who.Header().Set(rpc.HeaderLeader, s.peers.peer(leader).Address)
				return response, nil
			case problem.Reason == api.ReasonNotLeader, problem.Reason == api.ReasonNoMajority:
			case problem.Reason == api.ReasonUnreachable && ctx.Err() != nil:
				return none, ctx.Err()
			case problem.Reason == api.ReasonUnreachable, problem.Reason == rpc.ReasonUntrusted:
				wait = redial
			default:
				return none, problem
			}
		}
		for ; wait > 0 && s.node.Leader() == leader; wait -= leaderPoll {
			time.Sleep(leaderPoll)
		}
		if ctx.Err() != nil || s.stopped() || s.node.Standing().CutOff || time.Since(start) > rpc.ElectionWait {
			if why := s.node.CheckDisks(); why != nil && s.node.Standing().HasMajority {
				return none, rpc.Problemf(api.ReasonNoMajority, "%v; try again with the same key", why)
			}
			return none, errNoLeader
		}
	}
}

// mayTryAgain reports whether a local attempt had no effect, and another leader might take the request.
func mayTryAgain(err error) bool {
	return errors.Is(err, replica.ErrNotLeader) || errors.Is(err, replica.ErrNoMajority)
}

func (s *writing) forward(ctx context.Context, leader network.Slot, procedure string, request, response proto.Message) *rpc.Problem {
	who := callerOf(ctx)
	if problem := who.AwaitForward(ctx, forwardLimit); problem != nil {
		return problem
	}
	defer who.EndForward()
	if s.node.Leader() != leader {
		return errNoLeader
	}
	s.metrics.forwarded.Inc()
	start := time.Now()
	// doubted is how long into the call no leader was first known, or 0. It counts from a look, since this process may have stood still before that.
	var doubted atomic.Int64
	_, problem := s.peers.peer(leader).Do(ctx, &rpc.Call{
		Procedure: procedure, Token: who.secret, Forwarded: true, Request: request, Response: response,
		Deadline: start.Add(forwardLimit), FirstLeaves: who.LeavesAt(), Patience: forwardCheck,
		// With no leader known, the old one may be handing over, or this replica may have missed its heartbeats.
		Abandon: func() error {
			if now := s.node.Leader(); now == leader {
				doubted.Store(0)
			} else if doubted.CompareAndSwap(0, int64(time.Since(start))); now >= 0 || time.Since(start)-time.Duration(doubted.Load()) > rpc.ElectionWait {
				return rpc.ErrOtherLeader
			}
			return nil
		},
	})
	return problem
}

func (s *local) stopped() bool { return rpc.IsClosed(s.stopping) }
