package status

import (
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

var noon = entry.TimeOf(time.Date(2031, 1, 1, 12, 0, 0, 0, time.UTC))

var sampleStatus = Peer{Outpost{
	Heard: true, Clock: noon, Leader: 1, Roles: []string{"follower", "leader", RoleUnreachable}, Version: "v1",
	FinalPosition: 9, FinalHash: entry.Hash{1, 2}, Frontier: entry.Stamp(noon) - 5, HeldBackBy: 1,
	Held: []entry.Number{4, 7}, Watermarks: []entry.Stamp{entry.Stamp(noon), entry.Stamp(noon) - 5},
	Lead: time.Minute, Plans: []ledger.Plan{ledger.NewPlan(noon, time.Hour, time.Minute, time.Second)},
	Alarms: []Alarm{{Kind: AlarmDisk}}, DiskDays: -1, CertsExpire: noon.UTC(), ReadsFormat: 1,
}, []ChainPrefix{{1}, {2}}, closing.Answer{
	State: closing.State{
		Life: 5, Recovering: true, Promised: closing.Call{Ballot: sampleBallot, Lives: []entry.Incarnation{0, 5}},
		AtPromise: entry.Watermark{Count: 4, Time: 8}, Accepted: &closing.Proposal{Ballot: sampleBallot, Closing: sampleClosing},
	},
	Closings: 2, LastClosing: 11, Extended: noon, Final: []entry.Number{3, 6}, FinalStamp: 2, Heard: []entry.Watermark{{Count: 4, Time: 8}, {Count: 9, Time: 3}},
	Relied:  []entry.Watermark{{Count: 4, Time: 7}, {Count: 6, Time: 2}},
	Teaches: closing.Closings{sampleClosing}, After: 13, Ranks: []uint64{0, 77},
}, token.Tally{}, nil, nil}

var (
	sampleBallot  = closing.Ballot{Round: 2, Life: 5, Closer: 1}
	sampleClosing = closing.Closing{
		ID: 11, Proposed: noon, Shown: 8, Cuts: []closing.Cut{{Stream: 1, Count: 7, Opens: 5, Floor: 8, Issued: 9}},
		Needs: []closing.Prefix{{Count: 4, Chain: [16]byte{1}}, {Count: 7, Chain: [16]byte{2}}},
	}
)

func TestAStatusWithNoAnswerIsOfVersion1(t *testing.T) {
	plain := sampleStatus
	plain.Answer = closing.Answer{}
	data := plain.Encode()
	got, err := DecodePeer(data, 2)
	if err != nil || data[0] != 1 || !reflect.DeepEqual(got, plain) {
		t.Fatalf("version %d gave %+v, %v", data[0], got, err)
	}
}

func TestPeerStatusRoundTrip(t *testing.T) {
	advised := sampleStatus
	advised.Cleared = entry.Stamp(noon) - 3
	advisedOnly := advised
	advisedOnly.Answer = closing.Answer{}
	pinned, finalOnly := advised, advisedOnly
	pinned.Frontier, pinned.FinalThrough = entry.Stamp(noon)-7, entry.Stamp(noon)-9
	pinned.Revoked = token.Tally{Life: 5}.With(77)
	finalOnly.Cleared, finalOnly.FinalThrough = 0, finalOnly.Frontier
	named := pinned
	named.Currency = "EUR"
	asking := named
	asking.Asked, asking.Vouched = []Chain{{Stream: 1, Count: 4096}}, []Chain{{Count: 8192, Hash: [16]byte{15: 1}}}
	for status, version := range map[*Peer]byte{&asking: 4 | withCurrency | withChains, &named: 4 | withCurrency, &sampleStatus: 2, &advised: 3, &advisedOnly: 3, &pinned: 4, &finalOnly: 4} {
		data := status.Encode()
		if got, err := DecodePeer(data, 2); err != nil || data[0] != version || !reflect.DeepEqual(&got, status) {
			t.Errorf("version %d gave %+v, %v", data[0], got, err)
		}
	}
}

func FuzzDecodePeerStatus(f *testing.F) {
	f.Add(sampleStatus.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if n, err := DecodePeer(data, 2); err == nil && (len(n.Held) != 2 || len(n.Roles) > len(data)) {
			t.Fatalf("decoded %+v", n)
		}
	})
}
