//go:build long

package console_test

import (
	"net/http"
	"regexp"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAPlannedGapIsNotShownAsAnOutage(t *testing.T) {
	l, p := start(t, lab.Options{Outposts: 2, Replicas: 1, Speed: 600})
	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	load := func(times string) {
		plan := "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\n" +
			"earth-1,earth-2," + times + ",1000000,1\nearth-2,earth-1," + times + ",1000000,1\n"
		rig.Must(c.LoadContacts(t.Context(), &api.LoadContactsRequest{File: []byte(plan)}))(t)
	}
	labtest.Await(t, "format 2", func() bool {
		_, err := c.ClearContacts(t.Context(), &api.ClearContactsRequest{})
		return err == nil
	})
	p.await("#attention", "Nothing.")
	load("9000000,9003600")
	p.fault("blackout", "earth-2")
	p.await("#attention", "earth-2 is in a planned gap. News is due again at 20")
	p.await("#links", "planned gap next contact starts 20")
	p.await("#figures", "held back by earth-2, which is in a planned gap")
	p.await("#map .line.gap", "earth-1 → earth-2")

	load("0,9000000")
	p.await("#attention", "A planned contact has not come: earth-2 → earth-1.")
	p.await("#attention", "earth-2 is dark.")
	metrics := request(t, http.MethodGet, "http://"+l.Replica(network.Earth1, 0).API+"/metrics", "").body
	if !regexp.MustCompile(`meridian_contact_missed_seconds\{from="earth-2",outpost="earth-1"\} \d{4}`).MatchString(metrics) {
		t.Errorf("the metrics don't show the missed contact:\n%s", metrics)
	}
}
