package service

import (
	"context"
	"fmt"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

// Whoever issues a token sees its secret. So the rule of two people goes on only once both have agreed to each earlier token that can pay alone.

// checkKept makes sure that the request covers all such tokens. It gives the trail's count at that time.
func (s *approvals) checkKept(ctx context.Context, in *api.SetFourEyesRequest) (seen uint64, _ error) {
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err != nil {
		return 0, err
	}
	desk, trail, _ := l.Oversight()
	if !in.Required || desk.Rule.On || callerOf(ctx).Person == "" { // the ledger refuses a token that names nobody
		return trail.Count(), nil
	}
	until := in.KeepHoldersUntil.AsTime()
	if until.After(s.node.TokenTime()) { // it would cover tokens that the approver can't have seen
		return 0, malformed("holders' tokens can be kept only up to a time that has passed")
	}
	named := map[ledger.TokenID]bool{}
	for _, text := range in.KeepTokens {
		id, err := token.ParseID(text)
		if err != nil {
			return 0, malformed("%v", err)
		}
		named[ledger.TokenID(id)] = true
	}
	var left unkept
	for t := range l.Tokens(0) {
		switch {
		case t.Role == api.RoleGateway, t.Role == api.RoleBank:
		case t.Role != api.RoleHolder, t.ReadOnly, named[t.Issuer], !t.Issued.After(until):
			continue
		}
		if !named[t.ID] && s.verifier.isGood(&t) {
			left.add(&t)
		}
	}
	return trail.Count(), unlessUnread(l, left.refusal())
}

// unkept is the tokens that a request for the rule leaves out.
type unkept struct {
	institutions []string
	// holders is too many to list, and newest is when the last of them was issued.
	holders int
	newest  time.Time
}

func (u *unkept) add(t *ledger.Token) {
	if t.Role != api.RoleHolder {
		u.institutions = append(u.institutions, token.ID(t.ID).String())
	} else if u.holders++; t.Issued.After(u.newest) {
		u.newest = t.Issued
	}
}

func (u *unkept) refusal() error {
	var steps []string
	if u.holders > 0 {
		steps = append(steps, fmt.Sprintf("Holders have %d. Revoke those that you doubt, and keep the rest with --keep-holders-until %s. "+
			"Or end every token with `meridian keys rotate --now`, which signs every customer out", u.holders, u.newest.UTC().Format(time.RFC3339Nano)))
	}
	if u.institutions != nil {
		steps = append(steps, "Revoke each of these gateways' and banks', or name it with --keep-tokens: "+strings.Join(u.institutions, ","))
	}
	if steps == nil {
		return nil
	}
	return rpc.Problemf(api.ReasonRejected, "one operator may have kept tokens that would still move money alone; look them up with `meridian token list`. %s", strings.Join(steps, ". "))
}
