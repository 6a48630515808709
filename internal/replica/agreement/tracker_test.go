package agreement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

// outpost is one tracker for each slot.
type outpost []*Tracker

// newOutpost gives each replica one digest, at index 1.
func newOutpost(digests ...uint64) (o outpost) {
	for _, d := range digests {
		o = append(o, New(len(digests)))
		o[len(o)-1].Applied(Point{1, d})
	}
	return o
}

func (o outpost) tell(t *testing.T, from, to network.Slot, r Report) {
	t.Helper()
	decoded, err := ReadReport(r.Append(nil))
	if err != nil || decoded != r {
		t.Fatalf("%+v came back as %+v, %v", r, decoded, err)
	}
	o[to].Hear(from, decoded)
}

// exchange lets the given replicas hear all that each other knows.
func (o outpost) exchange(t *testing.T, slots ...network.Slot) {
	for range 2 {
		for _, from := range slots {
			for _, to := range slots {
				if from != to {
					o.tell(t, from, to, o[from].Report())
				}
			}
		}
	}
}

// verdicts has a letter for each replica: confirmed, outvoted, disputed, or only waiting.
func (o outpost) verdicts() (letters string) {
	for _, r := range o {
		switch {
		case r.Outvoted():
			letters += "o"
		case r.Confirmed() == r.Latest():
			letters += "c"
		case r.Disputed():
			letters += "d"
		default:
			letters += "w"
		}
	}
	return letters
}

func TestOnlyAMajorityConfirmsOrOutvotes(t *testing.T) {
	for _, c := range []struct {
		digests []uint64
		up      []network.Slot
		want    string
	}{
		{[]uint64{7}, nil, "c"},
		{[]uint64{7, 7, 7}, nil, "www"},
		{[]uint64{7, 7, 7}, []network.Slot{0, 1}, "ccw"},
		{[]uint64{8, 7, 7}, []network.Slot{0, 1, 2}, "occ"},
		{[]uint64{8, 7, 7}, []network.Slot{0, 1}, "ddw"},
		{[]uint64{7, 8, 9}, []network.Slot{0, 1, 2}, "ddd"},
		{[]uint64{7, 7, 7, 7, 7}, []network.Slot{0, 1}, "wwwww"},
		{[]uint64{8, 8, 7, 7, 7}, []network.Slot{0, 1, 2, 3, 4}, "ooccc"},
		{[]uint64{8, 8, 7, 7, 9}, []network.Slot{0, 1, 2, 3, 4}, "ddddd"},
	} {
		o := newOutpost(c.digests...)
		if o.exchange(t, c.up...); o.verdicts() != c.want {
			t.Errorf("%v with %v in touch: got %s, want %s", c.digests, c.up, o.verdicts(), c.want)
		}
	}
}

func TestAReplicaThatChangesSidesCostsOnlyOneItsData(t *testing.T) {
	o := newOutpost(7, 7, 8)
	o.exchange(t, 0, 1)
	o[1] = newOutpost(8, 8, 8)[1] // it restarts on another release
	o.exchange(t, 0, 1, 2)
	for slot, digest := range []uint64{70, 80, 80} {
		o[slot].Applied(Point{2, digest})
	}
	if o.exchange(t, 0, 1, 2); o.verdicts() != "occ" {
		t.Fatalf("got %s", o.verdicts())
	}
}

func TestADisputeEndsWhenThePeerHasRebuilt(t *testing.T) {
	o := newOutpost(7, 8, 7)
	stale := o[1].Report()
	o.exchange(t, 0, 1)
	o[1] = newOutpost(7, 7, 7)[1]
	o.exchange(t, 0, 1)
	if o.tell(t, 1, 0, stale); o[0].Disputed() || o.verdicts() != "ccw" {
		t.Fatalf("got %s, disputed %v", o.verdicts(), o[0].Disputed())
	}
}

func TestAReplicaThatStaysBehindIsStillConfirmed(t *testing.T) {
	const lag = 3 * maxClaims
	o := newOutpost(1, 1, 1)
	for index := uint64(2); index < 3*kept; index++ {
		o[0].Applied(Point{index, index})
		o.tell(t, 0, 1, o[0].Report())
		if index > lag+1 {
			o[1].Applied(Point{index - lag, index - lag})
		}
		if behind := o[1].Latest() - o[1].Confirmed(); behind > lag {
			t.Fatalf("at %d the follower has %d unconfirmed", index, behind)
		}
	}
	if len(o[0].own) > 2*kept || len(o[1].peers[0].ahead) > maxClaims {
		t.Fatalf("%d digests and %d claims are kept", len(o[0].own), len(o[1].peers[0].ahead))
	}
}

func TestAReplyNamesTheIndexThatWasAskedAbout(t *testing.T) {
	o := newOutpost(1, 1, 1, 1, 1)
	question := o[4].Report()
	question.Asks = true
	o.tell(t, 4, 0, question)
	if _, due := o[0].Reply(4); due {
		t.Fatal("two of five gave a reply")
	}
	for _, r := range o[:3] {
		r.Applied(Point{2, 2})
	}
	o.exchange(t, 0, 1, 2)
	reply, _ := o[0].Reply(4)
	if o.tell(t, 0, 4, reply); o[4].Confirmed() != 1 {
		t.Fatalf("%+v confirmed nothing", reply)
	}
	if _, due := o[0].Reply(4); due {
		t.Fatal("it replied twice")
	}
}

// A minority goes wrong at random indexes, and reports are lost, late and repeated.
func TestAWrongStateIsNeverConfirmedAndARightOneNeverOutvoted(t *testing.T) {
	for seed := range uint64(300) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		replicas := 3 + 2*rnd.IntN(3)
		o := newOutpost(slices.Repeat([]uint64{1}, replicas)...)
		wrongFrom := make([]uint64, replicas/2)
		for i := range wrongFrom {
			wrongFrom[i] = 2 + rnd.Uint64N(20)
		}
		sent := make([][]Report, replicas)
		for range 1000 {
			slot, from := network.Slot(rnd.IntN(replicas)), network.Slot(rnd.IntN(replicas))
			r, wrong := o[slot], int(slot) < len(wrongFrom)
			if index := r.Latest() + 1; rnd.IntN(4) == 0 && wrong && index >= wrongFrom[slot] {
				r.Applied(Point{index, -index}) // all in the same way
			} else if rnd.IntN(4) == 0 && (!wrong || index < wrongFrom[slot]) {
				r.Applied(Point{index, index})
			}
			if sent[from] = append(sent[from], o[from].Report()); from != slot {
				o.tell(t, from, slot, sent[from][rnd.IntN(len(sent[from]))])
			}
			if wrong && r.Confirmed() >= wrongFrom[slot] || !wrong && r.Outvoted() {
				t.Fatalf("seed %d: slot %d of %s is confirmed at %d; wrong from %v", seed, slot, o.verdicts(), r.Confirmed(), wrongFrom)
			}
		}
	}
}

func TestTheQuickestAreThoseWhoGotFurthestFirst(t *testing.T) {
	tracker := New(5)
	for i, c := range []struct {
		slot  network.Slot
		index uint64
		want  uint32
	}{{1, 1, 0}, {2, 1, 0b00110}, {3, 1, 0b00110}, {4, 2, 0b10010}, {3, 2, 0b11000}, {1, 2, 0b11000}, {4, 1, 0b01010}} {
		tracker.Hear(c.slot, Report{Latest: Point{Index: c.index}})
		if got := tracker.Quickest(); got != c.want {
			t.Errorf("after report %d: got %05b, want %05b", i, got, c.want)
		}
	}
}
