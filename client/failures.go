package client

import (
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/rpc"
)

// misdirected reports whether a problem may only show that the address is not, or no longer, that of a sound replica of this outpost.
func misdirected(p *rpc.Problem) bool {
	return p.Foreign || p.Reason == rpc.ReasonUntrusted || p.Reason == api.ReasonBadToken
}

// failsAlone reports whether another address might not have the same problem.
func failsAlone(p *rpc.Problem) bool {
	switch p.Reason {
	case api.ReasonRateLimited, api.ReasonOverloaded, api.ReasonDiskFull:
		return misdirected(p)
	}
	return misdirected(p) || p.Outcome() != api.OutcomeInvalid
}

// failures sums up the failed attempts of one call.
type failures struct {
	doubt bool
	// refusal is the last error that blamed the request, of those that may be the fault of their address.
	refusal *Error
	// pending is the last answer that the vault lacks the change.
	pending        *Error
	tried, refused []*replica
}

// add gives the call's error if no attempt follows this one, and reports whether none should.
//
// A refusal that may be its address's fault stands only once every address has been tried. If
// the outpost has ever answered this client, its settings are right, and all of them must refuse.
func (f *failures) add(router *router, at *replica, own *Error, misdirected bool) (_ *Error, last bool) {
	failure, invalid := *own, own.Outcome == api.OutcomeInvalid
	f.doubt, f.tried = f.doubt || own.Outcome == api.OutcomeUnknown, with(f.tried, at)
	switch {
	case own.Reason == api.ReasonVaultPending:
		f.pending = own
	case own.Reason == api.ReasonTokenRevoked && f.pending != nil: // a token that has revoked itself can't ask again
		return f.pending, true
	case invalid && misdirected:
		f.refusal, f.refused = own, with(f.refused, at)
	case invalid:
		last = true
	case !misdirected && own.Outcome == api.OutcomeUnavailable && own.Reason != api.ReasonUnreachable:
		router.noteReached()
	}
	if f.refusal != nil && !last {
		credible := !router.reached.Load() || f.refusal.Reason == api.ReasonTooLarge // a proxy's limit is met by some requests only
		switch {
		case router.allAmong(f.refused), credible && router.allAmong(f.tried):
			failure, last = *f.refusal, true
		case invalid && !credible:
			failure = Error{Outcome: api.OutcomeUnavailable, Reason: api.ReasonUnreachable, Message: at.Address + ": " + own.Error()}
		}
	}
	// If the key belongs to other fields now, it did for the earlier attempts too.
	// A possible duplicate names the only effect that they can have had.
	if f.doubt && failure.Reason != api.ReasonKeyReused && failure.Reason != api.ReasonPossibleDuplicate {
		failure.Outcome = api.OutcomeUnknown
	}
	return &failure, last
}

func with(set []*replica, p *replica) []*replica {
	if slices.Contains(set, p) {
		return set
	}
	return append(set, p)
}
