package service

import (
	"context"
	"errors"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

// maxAccountText keeps an error from echoing a huge field back.
const maxAccountText = 80

var invalidAccount = ledger.InvalidAccount.String()

func (s *reading) account(ctx context.Context, text string) (entry.Account, *rpc.Problem) {
	return parseName(ctx, s, (*network.Network).ParseAccount, text[:min(len(text), maxAccountText)], invalidAccount)
}

// parseName reads text that has an outpost's name in it. Text that is wrong gets a problem with the given reason.
//
// To deny that an outpost exists is a read of the roster (R8). This replica may lag, or come from a backup,
// while its outpost has already paid a newcomer's account.
func parseName[T any](ctx context.Context, s *reading, parse func(*network.Network, string) (T, error), text, reason string) (T, *rpc.Problem) {
	named, err := parse(s.net(), text)
	if err == nil {
		return named, nil
	}
	if who := callerOf(ctx); errors.Is(err, network.ErrNoOutpost) && !who.caughtUp {
		if who.behind == nil {
			if _, unread := s.node.Read(ctx); unread != nil {
				why := s.failures.problemOf("", unread)
				who.behind = rpc.Problemf(why.Reason, "this replica doesn't know the outpost in %.80q, and can't tell now whether it has joined: %s", text, why.Message)
			}
		}
		if who.behind != nil {
			return named, who.behind
		}
		who.caughtUp = true
		return parseName(ctx, s, parse, text, reason)
	}
	return named, rpc.Problemf(reason, "%v", err)
}
