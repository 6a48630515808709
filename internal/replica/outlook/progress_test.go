package outlook

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/status"
)

// farPair is two outposts 20 minutes apart, as the first sees them. The second's
// status left it with 400 of the first's 1,000 entries, and a watermark of the given age.
func farPair(age time.Duration) (*network.Network, []status.Outpost) {
	net := network.Scaled(2, 1)
	for i := range net.Links {
		net.Links[i].Delay = 20 * time.Minute
	}
	left := noon.Add(-20 * time.Minute)
	return net, []status.Outpost{
		{Heard: true, Clock: noon, HeldBackBy: 1, Held: []entry.Number{1000, 7}, Watermarks: []entry.Stamp{entry.Stamp(noon), entry.Stamp(left)}},
		{Heard: true, Clock: left, Held: []entry.Number{400, 7}, Watermarks: []entry.Stamp{entry.Stamp(left.Add(-age)), entry.Stamp(left)}},
	}
}

func TestAnOutpostThatCannotFinalizeBlamesItself(t *testing.T) {
	for kind, want := range map[status.AlarmKind]entry.Outpost{status.AlarmNoMajority: 0, status.AlarmRecovering: 0, status.AlarmFork: 0, status.AlarmDiverged: 0, status.AlarmUpgrade: 0, status.AlarmCertificates: 1} {
		net, statuses := farPair(20 * time.Minute)
		statuses[0].Alarms = []status.Alarm{{Kind: kind}}
		if ExplainProgress(net, statuses); statuses[0].HeldBackBy != want {
			t.Errorf("with the alarm %s it is held back by outpost %d, want %d", kind, statuses[0].HeldBackBy, want)
		}
	}
}

func TestAnOutpostIsBehindOnlyIfWhatItLacksIsOverdue(t *testing.T) {
	for name, c := range map[string]struct {
		age, lead time.Duration
		behind    bool
	}{
		"steady":                       {age: 20 * time.Minute},
		"steady, with a lead":          {lead: 20 * time.Minute},
		"after a blackout":             {age: time.Hour, behind: true},
		"after a blackout, and a lead": {age: 10 * time.Minute, lead: 20 * time.Minute, behind: true},
	} {
		net, statuses := farPair(c.age)
		statuses[0].Lead = c.lead
		ExplainProgress(net, statuses)
		if statuses[1].Behind[0] != c.behind || statuses[0].Behind[1] {
			t.Errorf("%s: behind %v and %v", name, statuses[0].Behind, statuses[1].Behind)
		}
	}
}

// Earth's two stations and Luna are about as far from Mars, so the newest watermark is now of one and now of another.
func TestTheOutpostThatHoldsFinalityBackDoesNotChangeWithJitter(t *testing.T) {
	net := network.Reference()
	blamed := func(lowest entry.Outpost, by time.Duration) entry.Outpost {
		statuses := steady(net)
		mars := &statuses[network.Mars]
		mars.HeldBackBy, mars.Watermarks[lowest] = lowest, mars.Watermarks[lowest]-entry.Stamp(by)
		ExplainProgress(net, statuses)
		return mars.HeldBackBy
	}
	usual := blamed(network.Luna, 3*time.Second)
	for _, near := range []entry.Outpost{network.Earth1, network.Earth2} {
		if got := blamed(near, 3*time.Second); got != usual {
			t.Errorf("with outpost %d three seconds late the blame goes to %d, and not to %d", near, got, usual)
		}
		if got := blamed(near, 2*time.Minute); got != near {
			t.Errorf("with outpost %d two minutes late the blame goes to %d", near, got)
		}
	}
}
