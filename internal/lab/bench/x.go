package bench

import (
	"fmt"
	"io"
	"net/http"
	"runtime/debug"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/xdiag"
)

func (r *rig) diag() func() {
	leader, _ := r.lab.Leader(r.ctx, 0)
	config, _ := r.lab.ClientConfig(0)
	get := func() string {
		q, _ := http.NewRequest("GET", network.Origin(leader.API)+"/xdiag", nil)
		a, err := (&http.Transport{TLSClientConfig: config.TLS, DisableKeepAlives: true}).RoundTrip(q)
		if err != nil {
			return err.Error()
		}
		b, _ := io.ReadAll(a.Body)
		return string(b)
	}
	if xdiag.On("cnogc") {
		debug.SetGCPercent(-1)
	}
	m := r.scrape(leader)
	get()
	xdiag.Delta()
	fmt.Println("LEADER", leader.API)
	return func() {
		c, s, n := xdiag.Delta(), get(), r.scrape(leader)
		d := func(k string) float64 { return n.value(k) - m.value(k) }
		fmt.Printf("DIAG C %s S %s cmd%.0f ap%.1f\n", c, s, d("meridian_raft_applied_index"), d(`meridian_stage_seconds_total\S*applying_payments`))
	}
}
