//go:build long

package service_test

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service"
)

// A feed has no deadline but the one for an unread response.
func TestAnUnreadResponseIsEnded(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]*http.Client{"HTTP 1": http.DefaultClient, "HTTP 2": http2Client(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var log logText
			n := rig.Start(t, rig.Options{Node: rig.Real, Configure: func(c *service.Config) { c.Log = slog.New(slog.NewTextHandler(&log, nil)) }})
			for _, prefix := range []string{"a", "b", "c"} {
				batch := batchFrom("earth-1:1", prefix, api.MaxBatch, 1)
				for _, p := range batch.Payments {
					p.Memo = strings.Repeat("水", entry.MaxMemoRunes)
				}
				rig.Must(n.Client(0, 0, client.Config{}).PayBatch(rig.Context(t), batch))(t)
			}
			const query = `{"account":"earth-1:1","limit":10000,"since":{"position":"1"}}`
			secret, body := holderToken(n, 1), bytes.NewReader(append([]byte{0, 0, 0, 0, byte(len(query))}, query...))
			ctx := rig.Context(t)
			r := rig.Must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.Address(0, 0)+apiconnect.LedgerFollowAccountProcedure, body))(t)
			r.Header = http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {"application/connect+json"}, "Accept-Encoding": {"identity"}}
			response, err := c.Do(r)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()

			eventually(t, "the stall to be logged", func() bool { return log.has("calls_stalled=1") })
			eventually(t, "the page's memory to be free, with the response still unread", func() bool {
				_, err := triesOnce(n, secret).GetStatement(rig.Context(t), &api.GetStatementRequest{Account: "earth-1:1"})
				return err == nil
			})
			if _, err := io.Copy(io.Discard, response.Body); err == nil || ctx.Err() != nil {
				t.Errorf("the response was not cut off: %v", err)
			}
		})
	}
}
