package outlook

import (
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

func TestAReplicaThatHasJustStartedJudgesAnOutpostByItsLedger(t *testing.T) {
	net := network.Reference()
	net.Genesis = noon.Add(-30 * 24 * time.Hour).UTC()
	light := net.LightTime(network.Mars, network.Earth1)
	for name, c := range map[string]struct {
		// The ledger is as it was some time ago, when the watermark of Mars had an age.
		ago, age, listened time.Duration
		want               string
	}{
		"it was heard":                     {0, light, time.Second, api.NewsCurrent},
		"it was heard before the downtime": {time.Hour, light, time.Second, api.NewsCurrent},
		"it was dark":                      {0, light + time.Hour, time.Second, api.NewsDark},
		"it has not been heard since":      {time.Hour, light, light + 10*time.Minute, api.NewsDark},
		"a promise is no news":             {0, -24 * time.Hour, light + 10*time.Minute, api.NewsDark},
	} {
		statuses, own := steady(net), &ledger.Summary{}
		statuses[network.Mars] = status.Outpost{AwaitedSince: noon.Add(-c.listened)}
		own.Reading, own.Usable = noon.Add(-c.ago), make([]entry.Stamp, len(statuses))
		own.Usable[network.Mars] = entry.Stamp(own.Reading.Add(-c.age))
		o := New(contacts.Forecast{Links: net.Links, Now: noon}, net, network.Earth1, own, statuses)
		if got := o.news(network.Mars).State; got != c.want {
			t.Errorf("%s: Mars is %s, want %s", name, got, c.want)
		}
	}
}
