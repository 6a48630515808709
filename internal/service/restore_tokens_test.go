package service_test

import (
	"context"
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

// replaying is a replica that has just started. While behind is set, it has an earlier life and time, until a call waits for its log.
type replaying struct {
	service.Node
	behind *atomic.Bool
}

const replayingBehind = 72 * time.Hour

func (n replaying) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	if !service.IsCall(ctx) {
		return nil, replica.ErrNoMajority
	}
	n.behind.Store(false)
	return n.Node.Inspect(ctx)
}

// TokenLife is what a replica would say if it were asked in place of its ledger.
func (n replaying) TokenLife() entry.Incarnation {
	if n.behind.Load() {
		return 5
	}
	return 0
}

func (n replaying) TokenTime() time.Time {
	if n.behind.Load() {
		return n.Node.TokenTime().Add(-replayingBehind)
	}
	return n.Node.TokenTime()
}

func (n replaying) Now() entry.Time {
	if n.behind.Load() {
		return n.Node.Now().Add(-replayingBehind)
	}
	return n.Node.Now()
}

func startReplaying(t *testing.T) (operator *client.Client, behind *atomic.Bool) {
	behind = new(atomic.Bool)
	n := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return replaying{rig.Real(t, r), behind} }})
	operator = n.Client(0, 0, client.Config{})
	rig.Must(operator.Pay(rig.Context(t), payment("ready")))(t)
	return operator, behind
}

func TestATokenIsMadeOnlyOnceTheLogIsApplied(t *testing.T) {
	t.Parallel()
	operator, behind := startReplaying(t)
	issue := func() *api.Token {
		return rig.Must(operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Key: "k", Role: api.RoleGateway, Lifetime: durationpb.New(time.Hour)}))(t).Token
	}
	behind.Store(true)
	first := issue()
	if first.ExpiresAt.AsTime().Before(time.Now()) {
		t.Errorf("a new token expired at %v", first.ExpiresAt.AsTime())
	}
	equal(t, "the token of a retry", issue().Id, first.Id)
}

func TestAContactPlanStartsByTheClockOfTheWholeLog(t *testing.T) {
	t.Parallel()
	operator, behind := startReplaying(t)
	behind.Store(true)
	loaded := rig.Must(operator.LoadContacts(rig.Context(t), &api.LoadContactsRequest{File: []byte("a contact +0 +3600 1 2 100000\na contact +0 +3600 2 1 100000\n"), Map: map[string]string{"1": "earth-1", "2": "earth-2"}}))(t)
	if plan := loaded.Plan; plan.End.AsTime().Before(plan.LoadedAt.AsTime()) {
		t.Errorf("a plan for the next hour ended at %v", plan.End.AsTime())
	}
}

// restoreEnding is a replica whose restore ends, and ends every token of the backup, at the moment that the test names.
type restoreEnding struct {
	service.Node
	at              string
	caughtUp, ended atomic.Bool
}

func (n *restoreEnding) reach(moment string) {
	if moment == n.at && n.caughtUp.Load() {
		n.ended.Store(true)
	}
}

func (n *restoreEnding) EndedByRestore(ledger.TokenID, entry.Incarnation) bool { return n.ended.Load() }

func (n *restoreEnding) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	l, err := n.Node.Inspect(ctx)
	if err == nil {
		n.caughtUp.Store(true)
	}
	return l, err
}

func (n *restoreEnding) Leader() network.Slot {
	n.reach("after admission")
	return n.Node.Leader()
}

func (n *restoreEnding) TakesPayments() error {
	defer n.reach("while the payment waits")
	if n.reach("as the payment is offered"); !n.ended.Load() {
		return replica.ErrHalted
	}
	return nil
}

func (n *restoreEnding) Debt(ledger.TokenID) time.Duration {
	n.reach("while the payment waits")
	return 0
}

func (n *restoreEnding) Submit(ctx context.Context, b *ledger.Batch) (ledger.Receipt, error) {
	if err := n.TakesPayments(); err != nil {
		return ledger.Receipt{}, err
	}
	return n.Node.Submit(ctx, b)
}

func (n *restoreEnding) Control(ctx context.Context, c ledger.Control) error {
	n.reach("as the command is logged")
	return n.Node.Control(ctx, c)
}

func TestATokenThatARestoreEndsDuringItsCallDoesNothing(t *testing.T) {
	t.Parallel()
	pay := func(c *client.Client) error {
		_, err := c.Pay(rig.Context(t), payment("k"))
		return err
	}
	revoke := func(c *client.Client) error {
		_, err := c.RevokeToken(rig.Context(t), &api.RevokeTokenRequest{Id: "0000000000000003"})
		return err
	}
	issue := func(c *client.Client) error {
		_, err := c.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleGateway})
		return err
	}
	for moment, call := range map[string]func(*client.Client) error{
		"after admission": revoke, "as the payment is offered": pay, "while the payment waits": pay, "as the command is logged": issue,
	} {
		node := &restoreEnding{at: moment}
		n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node {
			node.Node = rig.Real(t, r)
			return node
		}})
		eventually(t, "the replica to apply its log", node.caughtUp.Load)
		err := call(n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Operator, Recorded: true}), Pinned: true}))
		if client.Reason(err) != api.ReasonTokenRevoked {
			t.Errorf("ended %s, the token's call gave %v", moment, err)
		}
	}
}
