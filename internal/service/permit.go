package service

import (
	"context"
	"net/http"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/rpc"
)

// ConfirmToken is for a console's handler that is about to do harm. Admission goes by what this replica knows,
// which may lack a revocation. This asks a majority, and fails if the token has ended or none answers.
func ConfirmToken(r *http.Request) error {
	if callerOf(r.Context()).Direct {
		return nil
	}
	return serviceOf(r).reading.confirmToken(r.Context())
}

// confirmingToken runs next only if ConfirmToken passes.
func (s *reading) confirmingToken(next http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := ConfirmToken(r); err != nil {
			_ = errorWriter.Write(w, r, s.failures.problemOf(r.Pattern, err).Wire()) // a caller that has gone needs no answer
			return
		}
		next(w, r)
	})
}

// readable parses an account that the caller must be allowed to see.
func (s *reading) readable(ctx context.Context, text string) (entry.Account, error) {
	return s.permitted(ctx, token.Read, text)
}

// permitted parses an account on which the caller must be allowed an act.
func (s *reading) permitted(ctx context.Context, act token.Act, text string) (entry.Account, error) {
	account, problem := s.account(ctx, text)
	if problem != nil {
		return 0, problem
	}
	if !callerOf(ctx).May(act, account) {
		return 0, rpc.Problemf(api.ReasonForbidden, "this token may not %s %s", act, text)
	}
	return account, nil
}

// confirmToken fails unless a majority knows that the caller's token still holds.
func (s *reading) confirmToken(ctx context.Context) error {
	if !s.node.LogPaused() {
		_, err := s.ledgerFrom(ctx, s.node.Inspect)
		return err
	}
	if _, problem := s.verifier.verifyAtLeader(ctx, &callerOf(ctx).bearer); problem != nil {
		return problem
	}
	return nil
}
