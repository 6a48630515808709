package outlook

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica/status"
)

var noon = entry.TimeOf(time.Date(2031, 1, 1, 12, 0, 0, 0, time.UTC))

func TestEstimate(t *testing.T) {
	const day = 24 * time.Hour
	net := network.Reference()
	net.Genesis = noon.Add(-30 * day).UTC()
	ceres := net.LightTime(network.Ceres, network.Earth1)
	conjunction := ledger.NewPlan(noon.Add(-day), 14*day, time.Minute, time.Hour)
	dark := func(statuses []status.Outpost) {
		statuses[network.Mars].Clock = conjunction.Start
		for s := range statuses {
			statuses[network.Mars].Watermarks[s] -= entry.Stamp(day)
		}
	}
	planned := func(statuses []status.Outpost) {
		dark(statuses)
		statuses[network.Mars].Plans = []ledger.Plan{conjunction}
		statuses[network.Earth1].Watermarks[network.Mars] = entry.Stamp(conjunction.Until)
	}
	// hears sets how old the newest watermark of earth-1 was at an outpost, when that last announced itself.
	hears := func(at entry.Outpost, age time.Duration) func([]status.Outpost) {
		return func(statuses []status.Outpost) {
			statuses[at].Watermarks[network.Earth1] = entry.Stamp(statuses[at].Clock.Add(-age))
		}
	}
	const unknown = -1
	mars, asUsual := net.LightTime(network.Earth1, network.Mars), func([]status.Outpost) {}
	for name, c := range map[string]struct {
		change func([]status.Outpost)
		at     entry.Outpost
		age    time.Duration // of the payment
		want   time.Duration
		silent []entry.Outpost
	}{
		"plain": {asUsual, network.Earth1, 0, ceres, nil},
		"leads": {func(statuses []status.Outpost) {
			for o := range statuses {
				statuses[o].Lead = net.LightTime(entry.Outpost(o), network.Earth1)
			}
		}, network.Earth1, 0, 0, nil},
		"unplanned blackout":          {dark, network.Earth1, 0, unknown, []entry.Outpost{network.Mars}},
		"planned, for the rest":       {planned, network.Earth1, 0, ceres, nil},
		"planned, at Mars":            {planned, network.Mars, 0, 13*day + net.LightTime(network.Earth2, network.Mars), nil},
		"at Mars":                     {asUsual, network.Mars, 0, net.LightTime(network.Luna, network.Mars), nil},
		"due at Mars, and not heard":  {asUsual, network.Mars, mars + time.Minute, unknown, nil},
		"only the way to Mars dark":   {hears(network.Mars, 3*time.Hour), network.Mars, 0, unknown, nil},
		"the same, for an old one":    {hears(network.Mars, 3*time.Hour), network.Mars, 2 * time.Hour, unknown, nil},
		"the same, as it is at Earth": {hears(network.Mars, 3*time.Hour), network.Earth1, 0, ceres, nil},
		"overdue before any silence": {func(statuses []status.Outpost) {
			statuses[network.Earth1].Watermarks[network.Ceres] -= entry.Stamp(2 * time.Minute)
		}, network.Earth1, ceres + time.Minute, unknown, nil},
		"heard, but not stamping": {func(statuses []status.Outpost) {
			statuses[network.Luna].Watermarks[network.Luna] -= entry.Stamp(time.Hour)
		}, network.Earth1, 0, unknown, nil},
		"halted": {func(statuses []status.Outpost) {
			statuses[network.Mars].Alarms = []status.Alarm{{Kind: status.AlarmFork}}
		}, network.Mars, 0, unknown, nil},
	} {
		statuses := steady(net)
		c.change(statuses)
		got := estimateAt(net, statuses, c.age, c.at)
		want := Estimate{Silent: c.silent}
		if c.want != unknown {
			want.At = noon.Add(c.want + handling)
		}
		want.Spendable = got.Spendable // which the next test checks
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

func TestWhenAPayeeBehindABacklogCanSpend(t *testing.T) {
	net := network.Reference()
	net.Genesis = noon.Add(-30 * 24 * time.Hour).UTC()
	statuses := steady(net)
	if e := estimateAt(net, statuses, 0, network.Mars); e.Spendable != e.At || e.At == 0 {
		t.Errorf("with no backlog: %+v", e)
	}
	for _, s := range []entry.Outpost{network.Earth1, network.Earth2, network.Luna} {
		statuses[network.Mars].Watermarks[s] -= entry.Stamp(14 * 24 * time.Hour)
	}
	// Earth-1 must hear from Ceres before it can advise Mars.
	want := noon.Add(net.LightTime(network.Ceres, network.Earth1) + adviceWait + net.LightTime(network.Earth1, network.Mars))
	if e := estimateAt(net, statuses, 0, network.Mars); e.Spendable != want || e.At != 0 {
		t.Errorf("behind a backlog: %+v, want %d", e, want)
	}
	// Ten minutes after it should have cleared, word of that is still on its way.
	age := want.Sub(noon) + 10*time.Minute
	if e := estimateAt(net, statuses, age, network.Mars); e.Spendable != noon.Add(-10*time.Minute) || e.Cleared {
		t.Errorf("before Mars can have told: %+v", e)
	}
	statuses[network.Mars].Cleared = entry.Stamp(noon.Add(-2 * age))
	for age, want := range map[time.Duration]bool{2 * age: true, 2*age - 1: false} {
		if e := estimateAt(net, statuses, age, network.Mars); e.Cleared != want || e.Spendable != 0 {
			t.Errorf("a payment that is %v old: %+v", age, e)
		}
	}
	statuses[network.Ceres].Clock -= entry.Time(time.Hour)
	if e := estimateAt(net, statuses, 0, network.Mars); e.Spendable != 0 {
		t.Errorf("with an outpost silent: %+v", e)
	}
}

func TestOnlyAnAnnouncementSaysThatItIsFinalElsewhere(t *testing.T) {
	net := network.Reference()
	statuses := steady(net)
	statuses[network.Mars].Frontier, statuses[network.Mars].FinalThrough = entry.Stamp(noon), entry.Stamp(noon.Add(-time.Hour))
	for age, want := range map[time.Duration]bool{time.Hour: true, time.Hour - 1: false} {
		if got := estimateAt(net, statuses, age, network.Mars); got.Final != want || got.At != 0 {
			t.Errorf("a payment that is %v old: %+v", age, got)
		}
	}
}

func TestAnEarlierReleaseSaysWhatIsFinalByItsPosition(t *testing.T) {
	row := &ledger.Row{Entry: entry.Entry{Stamp: entry.Stamp(noon)}, Position: 7}
	for status, want := range map[*status.Outpost]bool{
		{FinalPosition: 7}: true,
		{FinalPosition: 6, Frontier: entry.Stamp(noon)}:                      false,
		{FinalPosition: 7, Alarms: []status.Alarm{{Kind: status.AlarmFork}}}: false,
	} {
		if status.HasMadeFinal(row) != want {
			t.Errorf("%+v: want %v", status, want)
		}
	}
}

// steady gives the statuses that earth-1 has at noon, with every link up.
func steady(net *network.Network) []status.Outpost {
	statuses := make([]status.Outpost, len(net.Outposts))
	for o := range entry.Outpost(len(statuses)) {
		statuses[o] = status.Outpost{Heard: true, Clock: noon.Add(-net.LightTime(o, network.Earth1))}
		for s := range entry.Outpost(len(statuses)) {
			statuses[o].Watermarks = append(statuses[o].Watermarks, entry.Stamp(statuses[o].Clock.Add(-net.LightTime(s, o))))
		}
	}
	return statuses
}

// estimateAt asks earth-1 about a payment of its own.
func estimateAt(net *network.Network, statuses []status.Outpost, age time.Duration, at entry.Outpost) Estimate {
	o := Outlook{Forecast: contacts.Forecast{Links: net.Links, Now: noon}, net: net, home: network.Earth1, statuses: statuses}
	return o.estimate(ledger.Row{Entry: entry.Entry{Stamp: entry.Stamp(noon.Add(-age)), AcceptedAt: noon.Add(-age)}}, at)
}

// hourDark gives Mars a planned blackout of an hour that ended some time before noon.
func hourDark(statuses []status.Outpost, ago time.Duration) ledger.Plan {
	p := ledger.NewPlan(noon.Add(-ago-time.Hour), time.Hour, time.Minute, 4*time.Hour)
	statuses[network.Mars].Plans = []ledger.Plan{p}
	return p
}

func TestABlackoutThatEndsOnTimeStillExplainsFartherOutposts(t *testing.T) {
	net := network.Reference()
	net.Genesis = noon.Add(-30 * 24 * time.Hour).UTC()
	statuses, fromCeres := steady(net), net.LightTime(network.Ceres, network.Mars)
	p := hourDark(statuses, fromCeres+time.Minute)
	statuses[network.Mars].Clock, statuses[network.Ceres].Clock, statuses[network.Earth1].Clock = noon, noon.Add(-fromCeres), p.Start
	o := Outlook{Forecast: contacts.Forecast{Links: net.Links, Now: noon}, net: net, home: network.Mars, statuses: statuses}
	if o.overdue(network.Earth1) {
		t.Error("Earth is overdue before light from the blackout's end can have come")
	}
	if o.Now = noon.Add(10 * time.Minute); !o.overdue(network.Earth1) {
		t.Error("Earth is not overdue after that")
	}
}

func TestAnEstimateAllowsForTheBlackoutOfTheOnlyRelay(t *testing.T) {
	net := network.Reference()
	net.Genesis = noon.Add(-30 * 24 * time.Hour).UTC()
	net.Links = slices.DeleteFunc(net.Links, func(l network.Link) bool {
		return (l.From == network.Ceres || l.To == network.Ceres) && l.From != network.Mars && l.To != network.Mars
	})
	statuses, fromMars := steady(net), net.LightTime(network.Mars, network.Earth1)
	p := hourDark(statuses, -10*time.Minute)
	statuses[network.Mars].Clock, statuses[network.Ceres].Clock = p.Start, p.Start.Add(-net.LightTime(network.Ceres, network.Mars))
	for _, s := range []entry.Outpost{network.Mars, network.Ceres} {
		for stream := range statuses {
			statuses[s].Watermarks[stream] = entry.Stamp(statuses[s].Clock.Add(-net.LightTime(entry.Outpost(stream), s)))
		}
	}
	statuses[network.Earth1].Watermarks[network.Mars] = entry.Stamp(p.Until)
	want := p.End.Add(net.LightTime(network.Ceres, network.Mars) + fromMars + handling)
	if e := estimateAt(net, statuses, 0, network.Earth1); e.At != want || e.Silent != nil {
		t.Errorf("got %+v, want %d", e, want)
	}
}

func TestNoTimeIsGivenWhileNeededNewsComesLate(t *testing.T) {
	net := network.Reference()
	net.Genesis = noon.Add(-30 * 24 * time.Hour).UTC()
	o := Outlook{Forecast: contacts.Forecast{Links: net.Links, Now: noon}, net: net, home: network.Earth1, statuses: steady(net)}
	row := ledger.Row{Entry: entry.Entry{Stamp: entry.Stamp(noon), AcceptedAt: noon}}
	if e := o.estimate(row, network.Earth1); e.At == 0 {
		t.Fatal("no time is given although all is well")
	}
	ceres := &o.statuses[network.Ceres]
	ceres.Clock, ceres.Arrived = ceres.Clock.Add(-20*time.Minute), noon
	if e := o.estimate(row, network.Earth1); e.At != 0 || e.Spendable != 0 {
		t.Errorf("it goes by the direct link, and gives %v and %v", e.At.Sub(noon), e.Spendable.Sub(noon))
	}
}

func TestAnOutpostThatHasLeftExpectsNothing(t *testing.T) {
	net := network.Reference()
	net.Genesis = noon.Add(-30 * 24 * time.Hour).UTC()
	own := &ledger.Summary{}
	own.Roster.Members, own.Usable = make([]roster.Member, len(net.Outposts)), make([]entry.Stamp, len(net.Outposts))
	last := entry.Stamp(noon.Add(-time.Second))
	own.Roster.Note(roster.Event{Motion: entry.Motion{Act: entry.Last, Of: network.Luna}, Stream: network.Luna, Number: 1, Stamp: last})
	o := New(contacts.Forecast{Links: net.Links, Now: noon}, net, network.Luna, own, steady(net))
	for stamp, want := range map[entry.Stamp]bool{last: true, last + 1: false} {
		row := ledger.Row{Entry: entry.Entry{Stamp: stamp, AcceptedAt: entry.Time(stamp)}}
		if e := o.Estimate(row, network.Luna); (e.At != 0) != want || (e.Spendable != 0) != want {
			t.Errorf("%d ns after its last entry: %+v", stamp-last, e)
		}
	}
}
