package replica

import (
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func TestEstimate(t *testing.T) {
	const day = 24 * time.Hour
	net := network.Reference()
	net.Genesis = noon.Add(-30 * day).UTC()
	ceres := net.LightTime(network.Ceres, network.Earth1)
	conjunction := ledger.NewPlan(noon.Add(-day), 14*day, time.Minute, time.Hour)
	dark := func(statuses []OutpostStatus) { statuses[network.Mars].Clock = conjunction.Start }
	planned := func(statuses []OutpostStatus) {
		dark(statuses)
		statuses[network.Mars].Plans = []ledger.Plan{conjunction}
		statuses[network.Earth1].Watermarks = []entry.Stamp{network.Mars: entry.Stamp(conjunction.Until), network.Ceres: 0}
	}
	for name, c := range map[string]struct {
		change func([]OutpostStatus)
		at     entry.Outpost
		want   time.Duration
		silent []entry.Outpost
	}{
		"plain": {func([]OutpostStatus) {}, network.Earth1, ceres, nil},
		"leads": {func(statuses []OutpostStatus) {
			for o := range statuses {
				statuses[o].Lead = net.LightTime(entry.Outpost(o), network.Earth1)
			}
		}, network.Earth1, 0, nil},
		"unplanned blackout":    {dark, network.Earth1, ceres, []entry.Outpost{network.Mars}},
		"planned, for the rest": {planned, network.Earth1, ceres, nil},
		"planned, at Mars":      {planned, network.Mars, 13*day + net.LightTime(network.Earth2, network.Mars), nil},
	} {
		statuses := make([]OutpostStatus, len(net.Outposts))
		for o := range statuses {
			statuses[o] = OutpostStatus{Heard: true, Clock: noon.Add(-net.LightTime(entry.Outpost(o), network.Earth1))}
		}
		c.change(statuses)
		o := outlook{contacts.Forecast{Links: net.Links, Now: noon}, net, network.Earth1, statuses}
		got := o.estimate(ledger.Row{Entry: entry.Entry{Stamp: entry.Stamp(noon), AcceptedAt: noon}}, c.at)
		if wait := got.At.Sub(noon) - handling; wait != c.want || !reflect.DeepEqual(got.Silent, c.silent) {
			t.Errorf("%s: a wait of %v with %v silent, want %v and %v", name, wait, got.Silent, c.want, c.silent)
		}
	}
}
