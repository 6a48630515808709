package service_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// severable is a node that can be cut off from its majority, and so from news of revocations.
type severable struct {
	service.Node
	cutOff *atomic.Bool
}

func (n severable) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	if n.cutOff.Load() {
		return nil, replica.ErrUnavailable
	}
	return n.Node.Inspect(ctx)
}

func TestProfilesNeedAnOperatorsTokenThatAMajorityKnowsToBeGood(t *testing.T) {
	t.Parallel()
	cutOff := new(atomic.Bool)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return severable{rig.Real(t, r), cutOff} }})
	rig.Must(n.Client(0, 0, client.Config{}).Pay(rig.Context(t), payment("k")))(t)
	status := func(path, secret string) int {
		code, _ := request(t, n, http.MethodGet, "/debug/pprof/"+path, secret, nil)
		return code
	}
	operator := n.Mint(token.Claims{Role: token.Operator})
	equal(t, "with no token", status("goroutine", ""), http.StatusUnauthorized)
	equal(t, "an auditor", status("goroutine", n.Mint(token.Claims{Role: token.Auditor})), http.StatusForbidden)
	eventually(t, "an operator to get one", func() bool { return status("goroutine", operator) == http.StatusOK })
	cutOff.Store(true)
	for _, path := range []string{"goroutine", "profile?seconds=1", "trace"} {
		equal(t, path+" at a replica that is cut off", status(path, operator), http.StatusServiceUnavailable)
	}
}
