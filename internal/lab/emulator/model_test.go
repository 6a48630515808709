package emulator

import (
	"math"
	"math/bits"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// A full datagram takes exactly a millisecond on this link.
var testLink = network.Link{To: 1, Delay: time.Minute, Rate: (network.MaxDatagram + network.HeaderBytes) * 8 * 1000}

// paced sends full datagrams at the link's rate, and gives the arrivals of each.
func paced(m *Model, count int) [][]Arrival {
	all := make([][]Arrival, count)
	for i := range all {
		all[i] = m.Send(nil, time.Duration(i)*time.Millisecond, network.MaxDatagram)
	}
	return all
}

func near(got, want float64) bool { return math.Abs(got-want) <= 0.1*want }

func TestRateCountsHeadersAndTheQueueIsShort(t *testing.T) {
	m := NewModel(testLink, 1, 1)
	var arrivals []Arrival
	for range 1000 {
		arrivals = m.Send(arrivals, 0, network.MaxDatagram)
	}
	// One on the air, and 100 ms of them waiting.
	if len(arrivals) != 101 || m.Counters.Overflow.Datagrams != 899 || m.Counters.Sent.Bytes != 1000*1428 {
		t.Fatalf("%d arrived: %+v", len(arrivals), m.Counters)
	}
	for i, a := range arrivals {
		if want := time.Minute + time.Duration(i+1)*time.Millisecond; a.At != want {
			t.Fatalf("datagram %d arrives at %v, want %v", i, a.At, want)
		}
	}
}

func TestQueueAbsorbsACoarseTimerAtSpeed(t *testing.T) {
	m := NewModel(testLink, 60, 1)
	const wallTick = 50 * time.Millisecond
	for now := time.Duration(0); now < time.Minute; now += 60 * wallTick {
		for range 60 * wallTick / time.Millisecond {
			m.Send(nil, now, network.MaxDatagram)
		}
	}
	if m.Counters.Carried != m.Counters.Sent {
		t.Errorf("%+v", m.Counters)
	}
}

func TestLossHasItsShareAndItsBursts(t *testing.T) {
	for _, c := range []struct{ loss, burst, run float64 }{{0.02, 0, 1 / 0.98}, {0.02, 20, 20}, {0.3, 20, 20}, {0.9, 2, 9}} {
		m := NewModel(testLink, 1, 1)
		m.Weather = Weather{Loss: c.loss, Burst: c.burst}
		all := paced(m, 1_000_000)
		var lost, runs float64
		for i, arrivals := range all {
			if len(arrivals) == 0 {
				if lost++; i == 0 || len(all[i-1]) > 0 {
					runs++
				}
			}
		}
		if !near(lost/1e6, c.loss) || !near(lost/runs, c.run) {
			t.Errorf("%+v: lost %v in runs of %v", c, lost/1e6, lost/runs)
		}
	}
}

func TestBlackoutAndOversizeLoseEverything(t *testing.T) {
	m := NewModel(testLink, 1, 1)
	arrivals := m.Send(nil, 0, network.MaxDatagram+1)
	m.Weather.Dark = true
	arrivals = m.Send(arrivals, 0, 100)
	if want := (Counters{Sent: Count{2, 1557}, Oversize: Count{1, 1429}, Dark: Count{1, 128}}); len(arrivals) != 0 || m.Counters != want {
		t.Errorf("%v arrived: %+v", arrivals, m.Counters)
	}
}

func TestDisturbancesHaveTheirSharesAndNothingBeatsLight(t *testing.T) {
	link := testLink
	link.Jitter, link.Reorder, link.Repeat, link.Corrupt = time.Second, 0.1, 0.05, 0.2
	const count = 100_000
	datagram := make([]byte, network.MaxDatagram)
	var late, twice, flipped float64
	for i, arrivals := range paced(NewModel(link, 1, 1), count) {
		extra := arrivals[0].At - time.Duration(i+1)*time.Millisecond - link.Delay
		if extra < 0 {
			t.Fatalf("datagram %d is %v early", i, -extra)
		}
		if extra > link.Jitter {
			late++
		}
		twice += float64(len(arrivals) - 1)
		if arrivals[0].Bit >= 0 {
			flipped += float64(bits.OnesCount8(slices.Max(arrivals[0].Copy(datagram))))
		}
	}
	if !near(late/count, link.Reorder) || !near(twice/count, link.Repeat) || !near(flipped/count, link.Corrupt) {
		t.Errorf("of %d: %v late, %v twice, %v flipped", count, late, twice, flipped)
	}
}

func TestASlowerRateIsABottleneckThatDrops(t *testing.T) {
	m := NewModel(testLink, 1, 1)
	m.Weather.Rate, m.Weather.Delay = testLink.Rate/2, time.Hour
	var carried float64
	for i, arrivals := range paced(m, 10_000) {
		for _, a := range arrivals {
			carried++
			if wait := a.At - time.Duration(i)*time.Millisecond - time.Hour; wait < 2*time.Millisecond || wait > 102*time.Millisecond {
				t.Fatalf("datagram %d took %v beyond the delay", i, wait)
			}
		}
	}
	if carried < 5000 || carried > 5051 || m.Counters.Overflow.Datagrams != 10_000-uint64(carried) {
		t.Errorf("%+v", m.Counters)
	}
}

func TestAVerySlowLinkIsNotBlockedOnceItsRateIsBack(t *testing.T) {
	m := NewModel(testLink, 1, 1)
	m.Weather.Rate = network.MinRate
	paced(m, 100)
	m.Weather.Rate = 0
	if arrivals := m.Send(nil, time.Second, 100); len(arrivals) != 1 || arrivals[0].At > testLink.Delay+1100*time.Millisecond {
		t.Errorf("got %v", arrivals)
	}
}

func TestALinkKeepsToItsActualContacts(t *testing.T) {
	const origin, ms = entry.Time(100 * time.Hour), time.Millisecond
	plan, err := contacts.New(origin, []contacts.Contact{
		{Link: testLink.ID(), Start: origin.Add(10 * time.Second), End: origin.Add(20 * time.Second), Rate: testLink.Rate / 4, Delay: time.Hour},
		{Link: testLink.ID(), Start: origin.Add(30 * time.Second), End: origin.Add(40 * time.Second), Rate: testLink.Rate * 2},
	})
	if err != nil {
		t.Fatal(err)
	}
	m := NewModel(testLink, 1, 1)
	m.Follow(plan, origin)
	for _, c := range []struct {
		weather    Weather
		sent, took time.Duration // took is zero for a datagram that is lost
	}{
		{sent: 9 * time.Second},
		{sent: 10 * time.Second, took: time.Hour + 4*ms},
		{Weather{Dark: true}, 11 * time.Second, 0},
		{Weather{Delay: time.Second, Rate: testLink.Rate}, 12 * time.Second, time.Second + ms},
		{sent: 20*time.Second - ms, took: time.Hour + 4*ms},
		{sent: 20*time.Second - ms}, // its turn comes after the contact's end
		{sent: 25 * time.Second},
		{sent: 30 * time.Second, took: ms / 2},
		{sent: 40 * time.Second, took: testLink.Delay + ms}, // the plan is over
	} {
		m.Weather = c.weather
		var took time.Duration
		for _, a := range m.Send(nil, c.sent, network.MaxDatagram) {
			took = a.At - c.sent
		}
		if took != c.took {
			t.Errorf("sent at %v, it took %v; want %v", c.sent, took, c.took)
		}
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	link := testLink
	link.Jitter, link.Loss = time.Second, 0.1
	back := link
	back.From, back.To = link.To, link.From
	run := func(l network.Link, seed uint64) []Arrival { return slices.Concat(paced(NewModel(l, 1, seed), 100)...) }
	if first := run(link, 1); !slices.Equal(first, run(link, 1)) || slices.Equal(first, run(link, 2)) || slices.Equal(first, run(back, 1)) {
		t.Error("a run must depend on its seed and its link, and on nothing else")
	}
}

func FuzzDecodeFlights(f *testing.F) {
	f.Add([]byte{2, 3, 'a', 'b', 'c', 4, 200})
	f.Fuzz(func(t *testing.T, data []byte) {
		if saved, _ := decodeFlights(data); len(saved) > len(data) {
			t.Errorf("%d datagrams from %d bytes", len(saved), len(data))
		}
	})
}
