package service_test

import (
	"context"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// interrupted is a node that can be made to do something in the middle of the next read.
type interrupted struct {
	service.Node
	next *atomic.Pointer[func()]
}

func (n interrupted) Confirm(ctx context.Context, l *ledger.Ledger) error {
	if f := n.next.Swap(nil); f != nil {
		(*f)()
	}
	return n.Node.Confirm(ctx, l)
}

// A read may wait long for its turn, and then see what was paid after the revocation.
func TestAReadThatARevocationOvertakesIsNotAnswered(t *testing.T) {
	t.Parallel()
	next := new(atomic.Pointer[func()])
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return interrupted{rig.Real(t, r), next} }})
	operator, ctx := n.Client(0, 0, client.Config{}), rig.Context(t)
	issued := rig.Must(operator.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:2"}))(t)
	next.Store(new(func() {
		if _, err := operator.RevokeToken(ctx, &api.RevokeTokenRequest{Id: issued.Token.Id}); err != nil {
			t.Error(err)
		}
	}))
	_, err := n.Client(0, 0, client.Config{Token: issued.Secret}).GetStatement(ctx, &api.GetStatementRequest{Account: "earth-1:2"})
	wantReason(t, err, api.ReasonTokenRevoked)
}

// cutOff is a node that, once cut is set, hears of no revocation and reaches no majority.
type cutOff struct {
	service.Node
	cut *atomic.Bool
}

func (n cutOff) Revoked(id ledger.TokenID) bool { return !n.cut.Load() && n.Node.Revoked(id) }

func (n cutOff) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	if n.cut.Load() {
		return nil, replica.ErrNoMajority
	}
	return n.Node.Inspect(ctx)
}

func TestLimitACutOffReplicaShowsItsStatusToARevokedToken(t *testing.T) {
	t.Parallel()
	cut := new(atomic.Bool)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return cutOff{rig.Real(t, r), cut} }})
	operator, ctx := n.Client(0, 0, client.Config{}), rig.Context(t)
	issued := rig.Must(operator.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleAuditor}))(t)
	rig.Must(operator.RevokeToken(ctx, &api.RevokeTokenRequest{Id: issued.Token.Id}))(t)
	cut.Store(true)
	_, err := n.Client(0, 0, client.Config{Token: issued.Secret, MaxAttempts: 1}).GetStatus(ctx, &api.GetStatusRequest{})
	knowntest.Limit(t, err == nil, "GetStatus with a revoked token gave the error %v", err)
}
