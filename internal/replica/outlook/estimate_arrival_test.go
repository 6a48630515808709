package outlook

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

func TestWhenACreditCanBeSpentOnArrival(t *testing.T) {
	const unknown = -1
	net := network.Reference()
	net.Genesis = noon.Add(-30 * 24 * time.Hour).UTC()
	luna, mars := net.LightTime(network.Earth1, network.Luna), net.LightTime(network.Earth1, network.Mars)
	silent := func(o entry.Outpost) func([]status.Outpost) {
		return func(statuses []status.Outpost) {
			statuses[o].Clock = statuses[o].Clock.Add(-24 * time.Hour)
			for s := range statuses {
				statuses[o].Watermarks[s] -= entry.Stamp(24 * time.Hour)
			}
		}
	}
	for name, c := range map[string]struct {
		change     func([]status.Outpost)
		at         entry.Outpost
		lead, want time.Duration
	}{
		"a third outpost is silent":   {silent(network.Ceres), network.Luna, 0, luna},
		"the same, for a far payee":   {silent(network.Ceres), network.Mars, 0, mars},
		"the payee's home is silent":  {silent(network.Mars), network.Mars, 0, unknown},
		"the payer's home has a lead": {func([]status.Outpost) {}, network.Luna, time.Hour, time.Hour},
		"the payee's home has a greater one": {func(statuses []status.Outpost) {
			statuses[network.Luna].Lead = 2 * time.Hour
		}, network.Luna, time.Hour, time.Hour},
		"advices are in force, and wait for a third outpost": {func(statuses []status.Outpost) {
			silent(network.Ceres)(statuses)
			statuses[network.Luna].Cleared = entry.Stamp(noon.Add(-24 * time.Hour))
		}, network.Luna, 0, luna},
		"a closing": {func(statuses []status.Outpost) {
			statuses[network.Luna].Alarms = []status.Alarm{{Kind: status.AlarmClosing}}
		}, network.Luna, 0, unknown},
	} {
		o := Outlook{Forecast: contacts.Forecast{Links: net.Links, Now: noon}, net: net, home: network.Earth1, statuses: steady(net)}
		c.change(o.statuses)
		row := ledger.Row{Entry: entry.Entry{Stamp: entry.Stamp(noon.Add(c.lead)), AcceptedAt: noon}}
		want := noon.Add(c.want + handling)
		if c.want == unknown {
			want = 0
		}
		if got := o.onArrival(o.estimate(row, c.at), row, c.at).Spendable; got != want {
			t.Errorf("%s: it is spendable at %v, want %v", name, got.UTC(), want.UTC())
		}
	}
}

func TestAStatusConfirmsWhatHasClearedOnArrival(t *testing.T) {
	net := network.Reference()
	o := Outlook{Forecast: contacts.Forecast{Links: net.Links, Now: noon}, net: net, home: network.Earth1, statuses: steady(net)}
	n, luna := len(o.statuses), &o.statuses[network.Luna]
	through := luna.Watermarks[network.Earth1] - 7
	luna.Held, luna.FinalThrough, luna.OnArrival = make([]entry.Number, n), 1, make([]entry.Stamp, n)
	luna.OnArrival[network.Earth1] = through
	heard, err := status.DecodePeer((&status.Peer{Outpost: *luna, Chains: make([]status.ChainPrefix, n)}).Encode(), n)
	if *luna = heard.Outpost; err != nil {
		t.Fatal(err)
	}
	for stamp, want := range map[entry.Stamp]bool{through: true, through + 1: false} {
		if got := o.onArrival(Estimate{}, ledger.Row{Entry: entry.Entry{Stamp: stamp}}, network.Luna); got.Cleared != want {
			t.Errorf("%d ns after the announced stamp, the estimate is %+v", stamp-through, got)
		}
	}
}
