package console_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// staleNode has heard of no revocation. Its outpost has, and can be cut off from it.
type staleNode struct {
	service.Node
	cutOff *atomic.Bool
}

func (staleNode) Revoked(ledger.TokenID) bool { return false }

func (n staleNode) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	if n.cutOff.Load() {
		return nil, replica.ErrUnavailable
	}
	return n.Node.Inspect(ctx)
}

// willingBoard does whatever it is asked.
type willingBoard struct{ console.Switchboard }

func (willingBoard) Network() *network.Network                               { return network.Reference() }
func (willingBoard) Leader(context.Context, entry.Outpost) (string, error)   { return "earth-1/2", nil }
func (willingBoard) Fault(context.Context, string, string) ([]string, error) { return nil, nil }

func (willingBoard) Voters(context.Context, entry.Outpost) (voting, absent []string) {
	return []string{"earth-1/1", "earth-1/2", "earth-1/3"}, nil
}

func TestOnlyATokenThatIsKnownToBeGoodCausesAFault(t *testing.T) {
	cutOff := new(atomic.Bool)
	n := rig.Start(t, rig.Options{
		Replicas: 1,
		Node:     func(t testing.TB, r *folder.Replica) service.Node { return staleNode{rig.Real(t, r), cutOff} },
		Configure: func(c *service.Config) {
			c.Console = console.New(c.Replica, willingBoard{}, slog.New(slog.DiscardHandler))
		},
	})
	admin := n.Client(0, 0, client.Config{})
	leaked := rig.Must(admin.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleOperator}))(t)
	press := func(action string, want int) {
		t.Helper()
		body := fmt.Sprintf(`{"action": %q, "outpost": "earth-1"}`, action)
		if got := request(t, http.MethodPost, "http://"+n.Address(0, 0)+"/operator/faults", body, "Authorization", "Bearer "+leaked.Secret); got.status != want {
			t.Errorf("%s: %d %s, want %d", action, got.status, got.body, want)
		}
	}
	press("kill", http.StatusOK)
	cutOff.Store(true)
	press("kill", http.StatusMisdirectedRequest)
	press("blackout", http.StatusMisdirectedRequest)
	press("restart", http.StatusOK)
	press("restore", http.StatusOK)
	cutOff.Store(false)
	rig.Must(admin.RevokeToken(rig.Context(t), &api.RevokeTokenRequest{Id: leaked.Token.Id}))(t)
	press("kill", http.StatusUnauthorized)
	press("blackout", http.StatusUnauthorized)
}

type countingBoard struct {
	willingBoard
	faults atomic.Int32
}

func (b *countingBoard) Fault(context.Context, string, string) ([]string, error) {
	b.faults.Add(1)
	return nil, nil
}

func TestAFaultWhoseCallerHasLeftIsNotThrown(t *testing.T) {
	board := new(countingBoard)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real, Configure: func(c *service.Config) {
		buttons := console.New(c.Replica, board, slog.New(slog.DiscardHandler))
		c.Console = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctx, hangUp := context.WithCancel(r.Context())
			defer hangUp()
			if r.URL.RawQuery == "left" {
				hangUp()
			}
			buttons.ServeHTTP(w, r.WithContext(ctx))
		})
	}})
	operator := rig.Must(n.Client(0, 0, client.Config{}).IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleOperator}))(t)
	for want, caller := range []string{"left", "waits"} {
		request(t, http.MethodPost, "http://"+n.Address(0, 0)+"/operator/faults?"+caller, `{"action": "restore", "outpost": "earth-1"}`, "Authorization", "Bearer "+operator.Secret)
		if got := int(board.faults.Load()); got != want {
			t.Errorf("after a caller that %s, %d faults have been thrown", caller, got)
		}
	}
}
