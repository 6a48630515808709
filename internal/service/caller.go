package service

import (
	"context"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// caller is one call in progress that has a good token.
type caller struct {
	*admission.Caller
	bearer
	// caughtUp says that the replica has all that was acknowledged before the call began. behind is why it failed to get there.
	caughtUp bool
	behind   *rpc.Problem
	// overseen is nil for an ordinary payer's call.
	overseen *overseen
}

// bearer is how a request showed its token.
type bearer struct {
	secret    string
	forwarded bool
	early     bool // the token was checked before the replica was known to have applied its log
}

type callerKey struct{}

// callerOf gives the caller that its guard let through.
func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func (c *caller) tokenID() ledger.TokenID { return ledger.TokenID(c.ID) }

func admitRows(ctx context.Context, rows int) error { return callerOf(ctx).AdmitRows(ctx, rows) }
