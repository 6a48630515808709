package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service/rpc"
)

func TestQuickCallsLearnOfAddedReplicas(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	var located atomic.Int64
	// The first replica is alone when first asked, and dies once it has named another.
	first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if located.Load() >= 2 {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Content-Type", rpc.ContentType)
		if r.URL.Path == apiconnect.LedgerLocateProcedure && located.Add(1) == 2 {
			site := &api.Location_Site{Name: "earth-1", Replicas: []string{n.Address(0, 0)}}
			location, _ := proto.Marshal(&api.Location{Outpost: site.Name, Outposts: []*api.Location_Site{site}})
			_, _ = w.Write(location)
		}
	}))
	c, ctx := connect(t, n, first, first.URL, client.Config{MaxAttempts: 2}), rig.Context(t)
	for i := 0; rpc.Pause(ctx, 250*time.Millisecond); i++ {
		if answer, _ := c.Pay(ctx, payment(fmt.Sprint(i))); answer.GetOutcome() == api.OutcomeAccepted {
			return
		}
	}
	t.Fatal("no payment reached the added replica")
}
