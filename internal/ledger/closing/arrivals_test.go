package closing

import (
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
)

func TestAnEntryThatHasClearedOnArrivalOutweighsAWatermarkButNotAHistory(t *testing.T) {
	l := promised(mars)
	l.Peers[earth].Arrived, l.Peers[ceres].Relied[mars] = []entry.Number{mars: 5, ceres: 0}, entry.Watermark{Count: 4, Time: 50}
	if kept := propose(t, l).Cuts[0].Count; kept != 5 {
		t.Errorf("against a watermark, %d entries are kept", kept)
	}
	if l.Peers[ceres].FinalStamp = 60; propose(t, l).Cuts[0].Count != 3 {
		t.Errorf("entries are kept that a final history has passed by")
	}
}

func TestWhichCreditsARehearsalCounts(t *testing.T) {
	const all = 50 + order.RoomForCovers
	for name, test := range map[string]struct {
		given func(l *Leader)
		want  []entry.Stamp
	}{
		"nobody has chosen credit on arrival": {func(*Leader) {}, []entry.Stamp{30, 55, 30}},
		"only a peer knows that Mars has":     {func(l *Leader) { l.Peers[ceres].OnArrival = 1 << mars }, []entry.Stamp{30, all, 30}},
		"only an earlier closing knows that":  {func(l *Leader) { l.Closings = Closings{{OnArrival: 1 << mars}} }, []entry.Stamp{30, all, 30}},
		"a survivor has":                      {func(l *Leader) { l.Peers[earth].OnArrival = 1 << earth }, []entry.Stamp{55, 55, 30}},
	} {
		l := promised(mars)
		test.given(l)
		var got []entry.Stamp
		l.Rehearse = func(r history.Rehearsal) ([]history.Shortfall, error) {
			got = r.Spendable
			return nil, nil
		}
		if propose(t, l); !slices.Equal(got, test.want) {
			t.Errorf("%s: credits count up to %d, want %d", name, got, test.want)
		}
	}
}

// A reopened outpost waits until each cut stream has passed its floor, so all covers must lie below that.
func TestTheFloorOfATailInPlaceLiesAboveItsCoversForArrivedCredits(t *testing.T) {
	l := promised(mars)
	l.Peers[earth].OnArrival, l.Peers[earth].AtPromise.Time, l.Peers[mars].Tail.Last = 1<<earth, 9000, 6
	l.Rehearse = short(history.Shortfall{Account: entry.NewAccount(earth, 1), Amount: 1, By: 8000, Spent: 60})
	if cut := propose(t, l).Cuts[0]; !cut.InPlace || cut.Floor < 8000 {
		t.Errorf("the cut is %+v", cut)
	}
}

func TestAnAnswerCarriesItsArrivals(t *testing.T) {
	sent := promised(mars).Peers[earth].Answer
	sent.OnArrival, sent.Arrived, sent.Teaches = 5, []entry.Number{0, 4, 5}, Closings{marsClosing(8)}
	sent.Teaches[0].OnArrival = 1
	r := wire.Reader{Rest: sent.Append(nil)}
	if got := ReadAnswer(&r, 3); r.Close() != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("sent %+v, and read %+v: %v", sent, got, r.Err())
	}
}
