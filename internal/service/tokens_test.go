package service_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

func TestALinkWorksOnce(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: rig.Real})
	operator, ctx := n.Client(0, 0, client.Config{}), rig.Context(t)
	link := func() *api.IssueTokenResponse {
		return rig.Must(operator.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1", Link: true}))(t)
	}
	signIn := func(slot network.Slot, code string) (*api.SignInResponse, error) {
		return n.Client(0, slot, client.Config{Token: code, Pinned: true}).SignIn(ctx, &api.SignInRequest{})
	}

	issued, secrets := link(), make(chan string, 12)
	var racing sync.WaitGroup
	for i := range cap(secrets) {
		racing.Go(func() {
			if answer, err := signIn(network.Slot(i%3), issued.Secret); err == nil {
				secrets <- answer.Secret
			} else if client.Reason(err) != api.ReasonLinkUsed {
				t.Errorf("a sign-in that came second got %v", err)
			}
		})
	}
	racing.Wait()
	if len(secrets) != 1 {
		t.Fatalf("one link signed in %d times", len(secrets))
	}
	holder := n.Client(0, 0, client.Config{Token: <-secrets})
	equal(t, "the outcome", rig.Must(holder.Pay(ctx, payment("k")))(t).Outcome, api.OutcomeAccepted)
	equal(t, "the list", describeTokens(rig.Must(operator.ListTokens(ctx, &api.ListTokensRequest{}))(t).Tokens),
		`holder "earth-1:1" "" revoked=false; operator "" "`+token.AdminLabel+`" revoked=false`)

	// The listed id ends the token, and a link that has yet to be used.
	unused := link()
	for _, id := range []string{issued.Token.Id, unused.Token.Id} {
		rig.Must(operator.RevokeToken(ctx, &api.RevokeTokenRequest{Id: id}))(t)
	}
	_, err := holder.Pay(ctx, payment("later"))
	wantReason(t, err, api.ReasonTokenRevoked)
	_, err = signIn(1, unused.Secret)
	wantReason(t, err, api.ReasonTokenRevoked)
}

// restoring is a replica that has started on a backup. It gets a majority, and so applies the
// restore, just after it has let a write in.
type restoring struct {
	service.Node
	applied atomic.Bool
}

func (n *restoring) Leader() network.Slot {
	n.applied.Store(true)
	return n.Node.Leader()
}

func (n *restoring) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	if !n.applied.Load() {
		return nil, replica.ErrNoMajority
	}
	return n.Node.Inspect(ctx)
}

func (n *restoring) AdminLife() entry.Incarnation {
	if n.applied.Load() {
		return 7
	}
	return 0
}

func TestATokenThatComesBeforeARestoreIsAppliedWritesNothing(t *testing.T) {
	t.Parallel()
	script := new(rig.Script)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return &restoring{Node: script.Node(t, r)} }})
	pay := func(claims token.Claims) error {
		claims.Role = token.Operator
		_, err := n.Client(0, 0, client.Config{Token: n.Mint(claims), Pinned: true}).Pay(rig.Context(t), payment("k"))
		return err
	}
	wantReason(t, pay(token.Claims{}), api.ReasonTokenRevoked)
	wantReason(t, pay(token.Claims{Life: 5}), api.ReasonTokenRevoked)
	equal(t, "payments", script.Accepted(), 0)
	equal(t, "the error of the restore's own token", pay(token.Claims{Life: 7}), nil)
	equal(t, "the error of a direct token", pay(token.Claims{Direct: true}), nil)
}

// betweenRestores has applied the first of two restores, and applies the second when a read waits for it.
type betweenRestores struct {
	service.Node
	current, cutOff atomic.Bool
}

func (n *betweenRestores) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	if n.cutOff.Load() {
		return nil, replica.ErrNoMajority
	}
	n.current.Store(true)
	return n.Node.Inspect(ctx)
}

func (n *betweenRestores) AdminLife() entry.Incarnation {
	if n.current.Load() {
		return 7
	}
	return 5
}

func TestAReplicaThatIsBehindCallsNoGoodTokenRevoked(t *testing.T) {
	t.Parallel()
	script, node := new(rig.Script), new(betweenRestores)
	node.cutOff.Store(true)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node {
		node.Node = script.Node(t, r)
		return node
	}})
	pay := func(life entry.Incarnation) error {
		config := client.Config{Token: n.Mint(token.Claims{Role: token.Operator, Life: life}), Pinned: true, MaxAttempts: 1}
		_, err := n.Client(0, 0, config).Pay(rig.Context(t), payment("k"))
		return err
	}
	wantReason(t, pay(7), api.ReasonNoMajority)
	node.cutOff.Store(false)
	equal(t, "the error once it has caught up", pay(7), nil)
	wantReason(t, pay(5), api.ReasonTokenRevoked)
}

func TestNoIssuedTokenPassesForAnAdminFolders(t *testing.T) {
	t.Parallel()
	operator := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{})
	for _, label := range []string{token.AdminLabel, token.RestoreLabel} {
		_, err := operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleGateway, Label: label})
		wantReason(t, err, api.ReasonMalformed)
	}
}

func seconds(n int) *durationpb.Duration { return durationpb.New(time.Duration(n) * time.Second) }

func awaitExpiry(t *testing.T, n *rig.Network, secret string) {
	t.Helper()
	eventually(t, "the token to expire", func() bool {
		_, err := n.Client(0, 0, client.Config{Token: secret}).GetBalance(rig.Context(t), &api.GetBalanceRequest{Account: "earth-1:1"})
		return client.Reason(err) == api.ReasonTokenExpired
	})
}
