package replica

import (
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

var noon = entry.TimeOf(time.Date(2031, 1, 1, 12, 0, 0, 0, time.UTC))

var sampleNote = note{OutpostStatus{
	Heard: true, Clock: noon, Leader: 1, Roles: []string{"follower", "leader", roleUnreachable}, Version: "v1",
	FinalPosition: 9, FinalHash: entry.Hash{1, 2}, Frontier: entry.Stamp(noon) - 5, HeldBackBy: 1,
	Held: []entry.Number{4, 7}, Watermarks: []entry.Stamp{entry.Stamp(noon), entry.Stamp(noon) - 5},
	Lead: time.Minute, Plans: []ledger.Plan{ledger.NewPlan(noon, time.Hour, time.Minute, time.Second)},
	Alarms: []Alarm{{Kind: AlarmDisk}}, DiskDays: -1, CertsExpire: noon.UTC(), ReadsFormat: 1,
}, []chainPrefix{{1}, {2}}, closing.Answer{
	State: closing.State{
		Life: 5, Recovering: true, Promised: closing.Call{Ballot: sampleBallot, Lives: []entry.Incarnation{0, 5}},
		AtPromise: entry.Watermark{Count: 4, Time: 8}, Accepted: &closing.Proposal{Ballot: sampleBallot, Closing: sampleClosing},
	},
	Closings: 2, Lineage: 11, Extended: noon, Final: []entry.Number{3, 6}, FinalStamp: 2, Heard: []entry.Watermark{{Count: 4, Time: 8}, {Count: 9, Time: 3}},
	Relied:  []entry.Watermark{{Count: 4, Time: 7}, {Count: 6, Time: 2}},
	Teaches: closing.Lineage{sampleClosing}, After: 13, Ranks: []uint64{0, 77},
}}

var (
	sampleBallot  = closing.Ballot{Round: 2, Life: 5, Closer: 1}
	sampleClosing = closing.Closing{
		ID: 11, Proposed: noon, Shown: 8, Cuts: []closing.Cut{{Stream: 1, Count: 7, Opens: 5, Floor: 8, Issued: 9}},
		Needs: []closing.Prefix{{Count: 4, Chain: [16]byte{1}}, {Count: 7, Chain: [16]byte{2}}},
	}
)

func TestANoteWithNoAnswerIsOfVersion1(t *testing.T) {
	plain := sampleNote
	plain.answer = closing.Answer{}
	data := plain.encode()
	got, err := decodeNote(data, 2)
	if err != nil || data[0] != 1 || !reflect.DeepEqual(got, plain) {
		t.Fatalf("version %d gave %+v, %v", data[0], got, err)
	}
}

func TestNoteRoundTrip(t *testing.T) {
	got, err := decodeNote(sampleNote.encode(), 2)
	if err != nil || !reflect.DeepEqual(got, sampleNote) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func FuzzDecodeNote(f *testing.F) {
	f.Add(sampleNote.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if n, err := decodeNote(data, 2); err == nil && (len(n.Held) != 2 || len(n.Roles) > len(data)) {
			t.Fatalf("decoded %+v", n)
		}
	})
}

func TestEstimate(t *testing.T) {
	const day = 24 * time.Hour
	net := network.Reference()
	net.Genesis = noon.Add(-30 * day).UTC()
	ceres := net.LightTime(network.Ceres, network.Earth1)
	conjunction := ledger.NewPlan(noon.Add(-day), 14*day, time.Minute, time.Hour)
	dark := func(news []OutpostStatus) { news[network.Mars].Clock = conjunction.Start }
	planned := func(news []OutpostStatus) {
		dark(news)
		news[network.Mars].Plans = []ledger.Plan{conjunction}
		news[network.Earth1].Watermarks = []entry.Stamp{network.Mars: entry.Stamp(conjunction.Until), network.Ceres: 0}
	}
	for name, c := range map[string]struct {
		change func([]OutpostStatus)
		at     entry.Outpost
		want   time.Duration
		silent []entry.Outpost
	}{
		"plain": {func([]OutpostStatus) {}, network.Earth1, ceres, nil},
		"leads": {func(news []OutpostStatus) {
			for o := range news {
				news[o].Lead = net.LightTime(entry.Outpost(o), network.Earth1)
			}
		}, network.Earth1, 0, nil},
		"unplanned blackout":    {dark, network.Earth1, ceres, []entry.Outpost{network.Mars}},
		"planned, for the rest": {planned, network.Earth1, ceres, nil},
		"planned, at Mars":      {planned, network.Mars, 13*day + net.LightTime(network.Earth2, network.Mars), nil},
	} {
		news := make([]OutpostStatus, len(net.Outposts))
		for o := range news {
			news[o] = OutpostStatus{Heard: true, Clock: noon.Add(-net.LightTime(entry.Outpost(o), network.Earth1))}
		}
		c.change(news)
		got := estimate(net, network.Earth1, news, ledger.Row{Entry: entry.Entry{Stamp: entry.Stamp(noon), AcceptedAt: noon}}, c.at)
		if wait := got.At.Sub(noon) - handling; wait != c.want || !reflect.DeepEqual(got.Silent, c.silent) {
			t.Errorf("%s: a wait of %v with %v silent, want %v and %v", name, wait, got.Silent, c.want, c.silent)
		}
	}
}
