// Package rpc is the plumbing that the API's server and client share: codecs,
// the form of errors, and calls to a single replica.
package rpc

import (
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
)

// Headers beyond those of the protocols.
const (
	// HeaderForwarded marks a call from another replica of the outpost, which is not forwarded again.
	HeaderForwarded = "Meridian-Forwarded"
	// HeaderPatience is the milliseconds for which the caller will wait. Unlike a protocol's timeout it ends nothing, which spares the server a timer.
	HeaderPatience = "Meridian-Patience-Ms"
	// HeaderReason is the reason of a refusal that has no body.
	HeaderReason = "Meridian-Reason"
	// HeaderLeader is the leader's address, in the response to a write that was forwarded to it.
	HeaderLeader = "Meridian-Leader"
)

// ElectionWait is how long a replica holds a write while it can reach no leader.
// Holding it makes a failover cost a client no more than the election itself.
const ElectionWait = time.Second

var codes = map[string]connect.Code{
	api.ReasonNoMajority:     connect.CodeUnavailable,
	api.ReasonOverloaded:     connect.CodeUnavailable,
	api.ReasonRateLimited:    connect.CodeUnavailable,
	api.ReasonDiskFull:       connect.CodeUnavailable,
	api.ReasonHalted:         connect.CodeUnavailable,
	api.ReasonClockInDoubt:   connect.CodeUnavailable,
	api.ReasonPayeeInDoubt:   connect.CodeUnavailable,
	api.ReasonRequestInDoubt: connect.CodeUnavailable,
	api.ReasonNotLeader:      connect.CodeUnavailable,
	api.ReasonUnreachable:    connect.CodeUnavailable,
	api.ReasonUnknown:        connect.CodeUnknown,
	api.ReasonInternal:       connect.CodeInternal,
	api.ReasonKeyReused:      connect.CodeAlreadyExists,
	api.ReasonNotFound:       connect.CodeNotFound,
	api.ReasonLateCredit:     connect.CodeFailedPrecondition,
	api.ReasonOneCopy:        connect.CodeFailedPrecondition,
	api.ReasonNotFinal:       connect.CodeOutOfRange,
	api.ReasonRejected:       connect.CodeFailedPrecondition,
	api.ReasonTooLate:        connect.CodeFailedPrecondition,
	api.ReasonNoToken:        connect.CodeUnauthenticated,
	api.ReasonBadToken:       connect.CodeUnauthenticated,
	api.ReasonTokenExpired:   connect.CodeUnauthenticated,
	api.ReasonTokenRevoked:   connect.CodeUnauthenticated,
	api.ReasonLinkUsed:       connect.CodeUnauthenticated,
	api.ReasonForbidden:      connect.CodePermissionDenied,

	api.ReasonApprovalNeeded: connect.CodeFailedPrecondition,

	api.ReasonPossibleDuplicate: connect.CodeFailedPrecondition,
	api.ReasonHistoryChanged:    connect.CodeFailedPrecondition,
	api.ReasonRemade:            connect.CodeNotFound,
	api.ReasonLost:              connect.CodeNotFound,
}

// Problem is why a call failed. It crosses the wire as a Connect error whose
// code follows from the reason.
type Problem struct {
	Reason  string
	Message string
	// RetryAfter comes with api.ReasonRateLimited.
	RetryAfter time.Duration
	// Matches and DuplicateOf come with api.ReasonPossibleDuplicate.
	Matches     *api.Matches
	DuplicateOf string
	// FirstAnswer can come with api.ReasonKeyReused.
	FirstAnswer *api.FirstAnswer
	// KeyMayBeLost can come with api.ReasonNotFound.
	KeyMayBeLost bool
	// Approval comes with api.ReasonApprovalNeeded.
	Approval *api.Approval
	// Foreign says that no replica wrote the response.
	Foreign bool
}

// Problemf makes a Problem.
func Problemf(reason, format string, args ...any) *Problem {
	return &Problem{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

func (p *Problem) Error() string { return p.Reason + ": " + p.Message }

// Code is the Connect code. Reasons that have no other are errors in the request.
func (p *Problem) Code() connect.Code {
	if code, ok := codes[p.Reason]; ok {
		return code
	}
	return connect.CodeInvalidArgument
}

// Outcome says what the problem means for a request that writes.
func (p *Problem) Outcome() string {
	switch p.Code() {
	case connect.CodeUnavailable:
		return api.OutcomeUnavailable
	case connect.CodeUnknown, connect.CodeInternal:
		return api.OutcomeUnknown
	default:
		return api.OutcomeInvalid
	}
}

// Wire is the error for a handler to return.
func (p *Problem) Wire() *connect.Error {
	err := connect.NewError(p.Code(), strings.ToValidUTF8(p.Error(), "?"))
	problem := &api.Problem{Reason: p.Reason, Matches: p.Matches, DuplicateOf: p.DuplicateOf, FirstAnswer: p.FirstAnswer, KeyMayBeLost: p.KeyMayBeLost, Approval: p.Approval}
	if p.RetryAfter > 0 {
		problem.RetryAfter = durationpb.New(p.RetryAfter)
	}
	detail, _ := connectproto.NewErrorDetail(problem) // reasons are ASCII, so this cannot fail
	// Browsers and curl can't read the detail's binary form.
	detail.Debug, _ = AppendJSON(nil, problem)
	return err.WithDetail(detail)
}

// problemFromWire undoes Wire.
func problemFromWire(detail *api.Problem, message string) *Problem {
	return &Problem{
		Reason: detail.Reason, Message: strings.TrimPrefix(message, detail.Reason+": "),
		RetryAfter: detail.RetryAfter.AsDuration(), Matches: detail.Matches, DuplicateOf: detail.DuplicateOf, FirstAnswer: detail.FirstAnswer, KeyMayBeLost: detail.KeyMayBeLost,
		Approval: detail.Approval,
	}
}
