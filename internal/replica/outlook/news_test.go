package outlook

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func TestOneVerdictOnEachOutpost(t *testing.T) {
	const (
		home, mars, ceres = 0, 1, 2
		light             = 10 * time.Minute
		current, late     = api.NewsCurrent, api.NewsLate
		gap, dark, away   = api.NewsGap, api.NewsDark, api.NewsConjunction
	)
	at := func(minutes int) entry.Time { return noon.Add(time.Duration(minutes) * time.Minute) }
	// Each change is to what the first of three outposts knows at noon. Times are minutes after noon.
	type change func(*Outlook)
	heard := func(s entry.Outpost, sent int) change {
		return func(o *Outlook) { o.statuses[s].Clock, o.statuses[s].Arrived = at(sent), at(sent).Add(light) }
	}
	conjunction := func(s entry.Outpost, start, end int) change {
		return func(o *Outlook) {
			o.statuses[s].Plans = append(o.statuses[s].Plans, ledger.NewPlan(at(start), at(end).Sub(at(start)), time.Minute, 4*time.Hour))
		}
	}
	onlyFrom := func(links ...network.LinkID) change {
		return func(o *Outlook) {
			o.Links = slices.DeleteFunc(slices.Clone(o.Links), func(l network.Link) bool { return !slices.Contains(links, l.ID()) })
		}
	}
	direct := onlyFrom(network.LinkID{From: mars, To: home}, network.LinkID{From: ceres, To: home})
	passes := func(times ...int) change {
		return func(o *Outlook) {
			var list []contacts.Contact
			for pass := range slices.Chunk(times, 2) {
				list = append(list, contacts.Contact{Link: network.LinkID{From: mars, To: home}, Start: at(pass[0]), End: at(pass[1]), Delay: light, Rate: 1e6})
			}
			var err error
			if o.Plan, err = contacts.New(0, list); err != nil {
				t.Fatal(err)
			}
			direct(o)
		}
	}
	// Ceres is the quickest way from Mars, whose own link takes an hour.
	detour := func(o *Outlook) {
		o.Links = slices.Clone(o.Links)
		o.Links[slices.IndexFunc(o.Links, func(l network.Link) bool { return l.From == mars && l.To == home })].Delay = time.Hour
	}
	for name, c := range map[string]struct {
		changes []change
		want    [3]string
		due     int // of mars
		of      entry.Outpost
	}{
		"all well":                   {nil, [3]string{current, current, current}, 0, 0},
		"nearly overdue":             {[]change{heard(mars, -14)}, [3]string{current, current, current}, 0, 0},
		"an outage":                  {[]change{heard(mars, -16)}, [3]string{current, dark, current}, 0, 0},
		"cut off":                    {[]change{heard(mars, -16), heard(ceres, -60)}, [3]string{dark, dark, dark}, 0, 0},
		"by a detour":                {[]change{heard(mars, -20), func(o *Outlook) { o.statuses[mars].Arrived = noon }}, [3]string{current, late, current}, 0, 0},
		"its conjunction":            {[]change{heard(mars, -60), conjunction(mars, -60, 60)}, [3]string{current, away, current}, 70, mars},
		"its news is on the way":     {[]change{heard(mars, -60), conjunction(mars, -60, -9)}, [3]string{current, away, current}, 1, mars},
		"it has not come back":       {[]change{heard(mars, -60), conjunction(mars, -60, -16)}, [3]string{current, dark, current}, 0, 0},
		"it failed beforehand":       {[]change{heard(mars, -120), conjunction(mars, -60, 60)}, [3]string{current, dark, current}, 0, 0},
		"two conjunctions in a row":  {[]change{heard(mars, -60), conjunction(home, -30, 60), conjunction(mars, -60, -30), heard(ceres, -30)}, [3]string{away, away, away}, 70, home},
		"our conjunction":            {[]change{heard(mars, -60), heard(ceres, -60), conjunction(home, -60, 60)}, [3]string{away, away, away}, 70, home},
		"an outage after ours":       {[]change{heard(ceres, -20), conjunction(home, -90, -60)}, [3]string{current, current, dark}, 0, 0},
		"an outage during ours":      {[]change{heard(ceres, -90), conjunction(home, -90, -60)}, [3]string{current, current, dark}, 0, 0},
		"another's excuses nobody":   {[]change{heard(mars, -60), heard(ceres, -60), conjunction(mars, -60, 60)}, [3]string{current, away, dark}, 70, mars},
		"a gap and an outage":        {[]change{passes(-90, -60, 60, 90), heard(mars, -60), heard(ceres, -30)}, [3]string{current, gap, dark}, 70, 0},
		"a missed pass":              {[]change{passes(-200, -180, -90, -60, 60, 90), heard(mars, -180)}, [3]string{current, dark, current}, 0, 0},
		"a pass in a conjunction":    {[]change{passes(-200, -180, -90, -60, 60, 90), heard(mars, -180), conjunction(mars, -100, 30)}, [3]string{current, away, current}, 70, mars},
		"a gap after a conjunction":  {[]change{passes(-200, -180, -90, -60, 60, 90), heard(mars, -180), conjunction(mars, -100, -30)}, [3]string{current, gap, current}, 70, 0},
		"a gap before a conjunction": {[]change{passes(-90, -60, 60, 90, 200, 220), heard(mars, -60), conjunction(mars, 30, 100)}, [3]string{current, gap, current}, 210, 0},
		"its quickest relay's conjunction": {[]change{
			detour, heard(mars, -40), heard(ceres, -30), conjunction(ceres, -30, 60),
		}, [3]string{current, away, away}, 20, ceres},
		"by the planned detour": {[]change{
			detour, heard(mars, -60), func(o *Outlook) { o.statuses[mars].Arrived = noon }, heard(ceres, -90), conjunction(ceres, -90, 60),
		}, [3]string{current, current, away}, 0, 0},
		"not by the planned detour either": {[]change{
			detour, heard(mars, -100), heard(ceres, -90), conjunction(ceres, -90, 60),
		}, [3]string{current, dark, away}, 0, 0},
		"its only relay's conjunction": {[]change{
			onlyFrom(network.LinkID{From: mars, To: ceres}, network.LinkID{From: ceres, To: home}), heard(mars, -70), heard(ceres, -60), conjunction(ceres, -60, 60),
		}, [3]string{current, away, away}, 80, ceres},
	} {
		net := network.Scaled(3, 1)
		net.Genesis, net.Speed = at(-1000).UTC(), 1
		for i := range net.Links {
			net.Links[i].Delay = light
		}
		o := &Outlook{Forecast: contacts.Forecast{Links: net.Links, Now: noon}, net: net, home: home, statuses: steady(net)}
		for _, change := range c.changes {
			change(o)
		}
		news := o.allNews()
		got := news[mars]
		if states := [3]string{news[home].State, got.State, news[ceres].State}; states != c.want {
			t.Errorf("%s: the outposts are %v, want %v", name, states, c.want)
		} else if (got.Due != 0) != (c.due != 0) || c.due != 0 && got.Due != at(c.due) || got.State == away && got.Of != c.of {
			t.Errorf("%s: mars is due in %v, for outpost %d; want %d minutes and %d", name, got.Due.Sub(noon), got.Of, c.due, c.of)
		}
	}
}
