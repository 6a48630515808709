package contacts_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

var (
	reference = network.Reference()
	origin    = entry.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	toMars    = network.LinkID{From: network.Earth1, To: network.Mars}
	fromMars  = network.LinkID{From: network.Mars, To: network.Earth1}
)

func at(seconds float64) entry.Time {
	return origin.Add(time.Duration(seconds*1000) * time.Millisecond)
}

func pass(link network.LinkID, start, end float64) contacts.Contact {
	return contacts.Contact{Link: link, Start: at(start), End: at(end), Rate: 1_000_000, Delay: 100 * time.Second}
}

func planOf(t interface{ Fatal(...any) }, list ...contacts.Contact) *contacts.Plan {
	p, err := contacts.New(origin, list)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func all(p *contacts.Plan) (list []contacts.Contact) {
	for _, id := range p.Links() {
		list = slices.AppendSeq(list, p.Contacts(id, 0))
	}
	return list
}

func TestAPlanSpeaksOnlyForItsLinksAndItsPeriod(t *testing.T) {
	endless := pass(network.LinkID{From: network.Luna, To: network.Earth1}, 50, 60)
	endless.End = contacts.Forever
	p := planOf(t, pass(toMars, 100, 200), pass(fromMars, 300, 400), endless)
	link, _ := reference.Link(toMars)
	for _, c := range []struct {
		t           float64
		covers, gap bool
		window      contacts.Contact
	}{
		{-1, false, false, contacts.Contact{Link: toMars, Start: at(-1), End: at(0), Rate: link.Rate, Delay: link.Delay}},
		{0, true, true, pass(toMars, 100, 200)},
		{100, true, false, pass(toMars, 100, 200)},
		{200, true, true, contacts.Contact{Link: toMars, Start: at(400), End: contacts.Forever, Rate: link.Rate, Delay: link.Delay}},
		{401, false, false, contacts.Contact{Link: toMars, Start: at(401), End: contacts.Forever, Rate: link.Rate, Delay: link.Delay}},
	} {
		if covers, gap, w := p.Covers(toMars, at(c.t)), p.Gap(toMars, at(c.t)), p.Window(link, at(c.t)); covers != c.covers || gap != c.gap || w != c.window {
			t.Errorf("at %v s: covers %v, gap %v, window %+v; want %+v", c.t, covers, gap, w, c)
		}
	}
	if !p.Covers(endless.Link, at(1e6)) || p.Gap(endless.Link, at(1e6)) {
		t.Error("a contact with no end has ended")
	}
	if p.Covers(network.LinkID{From: network.Mars, To: network.Ceres}, at(150)) {
		t.Error("the plan speaks for a link that it doesn't name")
	}
}

func TestDataWaitsAtARelayForItsNextContact(t *testing.T) {
	toCeres := network.LinkID{From: network.Mars, To: network.Ceres}
	p := planOf(t, pass(toMars, 1000, 2000), pass(toCeres, 500, 1100), pass(toCeres, 5000, 6000),
		pass(network.LinkID{From: network.Earth2, To: network.Ceres}, 9000, 9500))
	want := []entry.Time{at(0), at(1.3), at(1.3), at(1100), at(5100)}
	if got := p.Arrivals(reference, network.Earth1, at(0)); !slices.Equal(got, want) {
		t.Errorf("arrivals are %v, want %v", got, want)
	}
	var none *contacts.Plan
	for o, got := range none.Arrivals(reference, network.Ceres, origin) {
		if want := reference.LightTime(network.Ceres, entry.Outpost(o)); got.Sub(origin) != want {
			t.Errorf("with no plan, outpost %d is reached after %v, want %v", o, got.Sub(origin), want)
		}
	}
}

func TestOverlapsGiveTheHighestRateAndEncodingKeepsEverything(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		list := rapid.SliceOf(rapid.Custom(func(t *rapid.T) contacts.Contact {
			start := float64(rapid.IntRange(0, 30).Draw(t, "start"))
			c := pass(rapid.SampledFrom([]network.LinkID{toMars, fromMars}).Draw(t, "link"), start, start+float64(rapid.IntRange(1, 10).Draw(t, "length")))
			c.Rate, c.Delay = 1000*rapid.Int64Range(1, 3).Draw(t, "rate"), time.Duration(rapid.IntRange(0, 2).Draw(t, "delay"))*time.Second
			if rapid.IntRange(0, 20).Draw(t, "endless") == 20 {
				c.End = contacts.Forever
			}
			return c
		})).Draw(t, "contacts")
		p := planOf(t, list...).Replacing(nil, network.Luna, origin)
		for s := range 45 {
			var want contacts.Contact
			now := at(float64(s))
			for _, c := range list {
				if c.Link == toMars && c.Start <= now && now < c.End && (c.Rate > want.Rate || c.Rate == want.Rate && c.Delay < want.Delay) {
					want = c
				}
			}
			if got, _ := p.At(toMars, now); got.Rate != want.Rate || got.Delay != want.Delay {
				t.Fatalf("at %d s the contact is %+v, want %+v", s, got, want)
			}
		}
		back, err := contacts.Decode(p.Encoded())
		if err != nil || back.Version() != p.Version() || !slices.Equal(all(back), all(p)) {
			t.Fatalf("decoded %+v, %v; want %+v", back, err, p)
		}
	})
}

func TestAReplacementIsNewerWhateverTheClockShows(t *testing.T) {
	first := planOf(t, pass(toMars, 0, 10)).Replacing(nil, network.Ceres, at(1e6))
	cleared := planOf(t).Replacing(first, network.Earth1, at(0))
	if !cleared.Version().After(first.Version()) || !first.Version().After(contacts.Version{}) || cleared.Len() != 0 {
		t.Errorf("%+v is not after %+v", cleared.Version(), first.Version())
	}
	// A restored outpost may load again what it has forgotten, at the same time.
	other := planOf(t, pass(toMars, 0, 20)).Replacing(nil, network.Ceres, at(1e6))
	if other.Version().After(first.Version()) == first.Version().After(other.Version()) {
		t.Error("of two different plans, neither is the newer")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(planOf(f, pass(toMars, 0, 10), pass(toMars, 20, 30), pass(fromMars, 5, 6)).Encoded())
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := contacts.Decode(data)
		if err != nil {
			return
		}
		for o, arrival := range p.Arrivals(reference, network.Earth1, origin) {
			if arrival < origin {
				t.Errorf("outpost %d is reached before anything is sent", o)
			}
		}
	})
}
