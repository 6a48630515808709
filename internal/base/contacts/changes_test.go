package contacts

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestAPassThatHasMovedIsNotDropped(t *testing.T) {
	// A plan is the start and end of each pass, in hours.
	plan := func(hours ...float64) *Plan {
		var list []Contact
		for pass := range slices.Chunk(hours, 2) {
			list = append(list, Contact{network.LinkID{From: 0, To: 1}, clock(pass[0]), clock(pass[1]), 1000, time.Second})
		}
		p, err := New(clock(0), list)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	daily := plan(0, 1, 24, 25, 48, 49)
	for name, c := range map[string]struct {
		next    *Plan
		now     float64
		dropped []float64
	}{
		"the same":               {daily, 0, nil},
		"shortened":              {plan(0, 1, 24.5, 25, 48, 49), 0, nil},
		"later":                  {plan(0, 1, 25.5, 26.5, 48, 49), 0, nil},
		"earlier":                {plan(0, 1, 20, 21, 48, 49), 0, nil},
		"the last one later":     {plan(0, 1, 24, 25, 52, 53), 0, nil},
		"into the past":          {plan(0, 1, 20, 21, 48, 49), 22, []float64{24}},
		"left out":               {plan(0, 1, 48, 49), 0, []float64{24}},
		"the one before longer":  {plan(0, 20, 48, 49), 0, []float64{24}},
		"the one after longer":   {plan(0, 1, 30, 49), 0, []float64{24}},
		"the next plan":          {plan(72, 73, 96, 97), 2, []float64{24, 48}},
		"the next plan, on time": {plan(72, 73, 96, 97), 49, nil},
	} {
		same := func(got Contact, start float64) bool { return got.Start == clock(start) }
		if got := daily.DroppedBy(c.next, clock(c.now)); !slices.EqualFunc(got, c.dropped, same) {
			t.Errorf("%s: it drops %v, want the passes at %v", name, got, c.dropped)
		}
	}
}

func TestAPlanWithoutAnOutpostKeepsTheRest(t *testing.T) {
	const hour = entry.Time(time.Hour)
	kept := network.LinkID{From: 0, To: 2}
	var list []Contact
	for _, id := range []network.LinkID{{From: 0, To: 1}, {From: 1, To: 0}, kept} {
		list = append(list, Contact{Link: id, Start: 2 * hour, End: 3 * hour, Rate: 1e6, Delay: time.Second})
	}
	p, err := New(hour, list)
	if err == nil {
		p, err = p.Replacing(nil, 2, hour).Favoring(Favor{Notice: DefaultNotice})
	}
	if err != nil {
		t.Fatal(err)
	}
	less, err := Decode(p.Without(1).Encoded())
	if _, favors := less.Favor(); err != nil || !favors || less.Len() != 1 || !less.Gap(kept, hour) || less.Without(1) != less {
		t.Errorf("what is left is %+v, %v", less, err)
	}
	if later := p.Replacing(p, 0, hour.Add(time.Second)); !less.Version().After(p.Version()) || less.Version().After(later.Version()) {
		t.Errorf("its version is %+v, after %+v", less.Version(), p.Version())
	}
}

func TestAPlanWithoutItsLastContactKeepsTheOthersGaps(t *testing.T) {
	const hour = entry.Time(time.Hour)
	kept := network.LinkID{From: 0, To: 2}
	for _, longest := range []time.Duration{0, 72 * time.Hour} {
		p, err := New(hour, []Contact{
			{Link: kept, Start: hour, End: 2 * hour, Rate: 1e6, Delay: time.Second},
			{Link: network.LinkID{From: 0, To: 1}, Start: hour, End: 23 * hour, Rate: 1e6, Delay: time.Second},
		})
		if err != nil {
			t.Fatal(err)
		}
		p.favor = Favor{Notice: DefaultNotice, Longest: longest}
		less, err := Decode(p.Without(1).Encoded())
		if err != nil || less.favor != p.favor || !less.Gap(kept, 22*hour) || less.Gap(kept, 23*hour) {
			t.Errorf("what is left is %+v, %v", less, err)
		}
	}
}
