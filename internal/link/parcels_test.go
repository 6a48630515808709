package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/ledger/closing"
)

const nearLight = 70 * time.Second

// banks is earth-1, earth-2, Luna and a near Mars, which only earth-1 has links with. Every payment between them has details.
func banks(t *testing.T, replicas, detailBytes int) *world {
	net := network.Scaled(4, replicas)
	for i := range net.Links {
		if l := &net.Links[i]; isLong(*l) {
			l.Delay, l.Rate = nearLight, 500_000
		}
	}
	w := newWorld(t, net, replicas, 1, Options{GroupBlocks: 8})
	w.detailBytes = detailBytes
	w.run(3 * nearLight)
	return w
}

func (o *outpost) carriedFiles() (files int) {
	for _, r := range o.replicas {
		names, _ := r.disk.List("relayed")
		files += len(names)
	}
	return files
}

// sent is the bytes that a link is given in some time.
func (w *world) sent(from, to entry.Outpost, in time.Duration) int {
	before := w.model(from, to).Counters.Sent.Bytes
	w.run(in)
	return int(w.model(from, to).Counters.Sent.Bytes - before)
}

func TestNewParcelsArriveWithTheirEntriesOnceAndByOnePath(t *testing.T) {
	t.Parallel()
	w := banks(t, 2, bankDetails)
	atMost(t, "the wait for details", w.until(time.Hour, w.detailed(earth1, earth2, luna, mars)), nearLight+15*time.Second)
	for _, o := range w.outposts {
		want := 0
		for _, h := range o.parcels {
			want += int(spans.Set(h.Numbers).Size()/w.payEvery(o.id)) * bankDetails
		}
		if o.parcelBytes > want*101/100 {
			t.Errorf("%d was given %d bytes of details for %d", o.id, o.parcelBytes, want)
		}
		if relays := o.carriedFiles() > 0; relays != (o.id == earth1) {
			t.Errorf("%d carries %d files", o.id, o.carriedFiles())
		}
	}
	w.rate = 0
	w.run(2*nearLight + (2*dropFloods+1)*time.Minute)
	if o := w.outposts[earth1]; o.carriedFiles() > 0 || len(o.leader.carrier.carrying().held) > 0 {
		t.Errorf("the relay still has %d files, and reports %v", o.carriedFiles(), o.leader.carrier.carrying())
	}
}

func TestParcelsOutlastLossBlackoutsAndFailovers(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	restart := func(o *outpost, wipe bool) {
		for range o.replicas {
			if o.killLeader(0); wipe {
				_ = o.replicas[len(o.replicas)-1].disk.RemoveAll("relayed")
			}
			o.run(time.Second)
		}
	}
	for name, trouble := range map[string]func(*world){
		"nothing else": func(*world) {},
		"heavy loss":   func(w *world) { w.model(earth1, mars).Weather.Loss, w.model(earth2, earth1).Weather.Loss = 0.4, 0.4 },
		"all leaders lost": func(w *world) {
			for _, o := range w.outposts {
				o.killLeader(failoverGap)
			}
		},
		"the relay restarts while the homes are dark": func(w *world) {
			w.setDark(true, earth2, earth1, luna)
			restart(w.outposts[earth1], false)
		},
		"the relay loses its files":          func(w *world) { restart(w.outposts[earth1], true) },
		"the relay's files go while it runs": func(w *world) { _ = w.outposts[earth1].leader.disk.RemoveAll("relayed") },
		"Mars can't send": func(w *world) {
			w.after(time.Second, func() { w.model(mars, earth1).Weather.Dark = true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := banks(t, 2, bankDetails)
			w.setDark(true, mars, earth1)
			w.run(3 * nearLight)
			for _, s := range []entry.Outpost{earth1, earth2, luna} {
				w.grow(s, 2e6*share(s), earth1, earth2, luna)
			}
			arrived := w.detailed(mars)
			w.run((heldBackFloods + 1) * time.Minute)
			trouble(w)
			w.setDark(false, mars, earth1)
			took, limit := w.until(time.Hour, arrived), 12*time.Minute
			if w.model(mars, earth1).Weather.Dark { // the entries are sent again and again, so parcels get only their share
				limit = 40 * time.Minute
			}
			atMost(t, "the wait for details", took, limit)
		})
	}
}

func TestARelayWithAFullDiskIsLeftAloneAndStillPassesParcelsOn(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w := banks(t, 1, 250)
	w.rate = 0
	w.run(2*nearLight + (2*dropFloods+1)*time.Minute)
	relay := w.outposts[earth1]
	relay.spareDisk = func() int64 { return -1 << 30 }
	w.setDark(true, mars, earth1)
	w.run(3 * nearLight)
	w.grow(earth2, 4e6, earth1, luna, mars)
	w.run((heldBackFloods + 5) * time.Minute)
	if weight := relay.leader.carrier.store.Load().Weight(); weight < minCarriedBytes || weight > minCarriedBytes+carriedMargin {
		t.Errorf("it carries %d bytes", weight)
	}
	if sent := w.sent(earth2, earth1, 10*time.Minute); sent > 2<<20 {
		t.Errorf("it is sent %d bytes in ten minutes", sent)
	}
	w.setDark(false, mars, earth1)
	w.until(time.Hour, w.detailed(mars))
}

func TestARestoredDestinationGetsItsParcelsAgain(t *testing.T) {
	t.Parallel()
	w := banks(t, 1, bankDetails)
	w.rate = 0
	w.run(2*nearLight + (2*dropFloods+1)*time.Minute)
	o := w.outposts[mars]
	o.killLeader(0)
	o.parcels = nil
	o.holdings.Rank++
	atMost(t, "the wait for details", w.until(time.Hour, w.detailed(mars)), 2*nearLight+2*time.Minute)
}

// The world's commit fails on any parcel of a lost entry.
func TestParcelsOfLostEntriesAreReplaced(t *testing.T) {
	t.Parallel()
	w := banks(t, 1, bankDetails)
	route := parcel.Route{Stream: earth2, To: mars}
	cut := closing.Cut{Stream: earth2, Count: w.outposts[mars].parcels.of(route).Prefix() / 2, Opens: 7}
	restore := func(o *outpost) {
		streams := slices.Clone(o.streams())
		streams[earth2] = streams[earth2].UpTo(cut.Count)
		o.holdings.Streams, o.holdings.Incarnations.Closings, o.parcels = streams, closing.Closings{{ID: 1, Cuts: []closing.Cut{cut}}}, slices.Clone(o.parcels)
		for i, h := range o.parcels {
			if h.Stream == earth2 {
				o.parcels[i].Numbers = spans.Set(h.Numbers).UpTo(cut.Count)
			}
		}
		o.killLeader(0)
	}
	w.model(mars, earth1).Weather.Dark = true // so its last report shows the numbers that are given out again
	w.run(2 * nearLight)
	for _, o := range w.outposts {
		restore(o)
	}
	w.run(time.Minute)
	w.until(time.Hour, w.detailed(mars))
}

func TestAReportShowsOnlyTheParcelsThatLaterClosingsKept(t *testing.T) {
	route := parcel.Route{Stream: earth2, To: mars}
	r := &report{parcels: parcelReport{closing: 1, held: routeSets{{Route: route, Numbers: []entry.Range{{First: 1, Last: 100}}}}}}
	cut := func(id uint64, s entry.Outpost, count entry.Number) closing.Closing {
		return closing.Closing{ID: id, Cuts: []closing.Cut{{Stream: s, Count: count}}}
	}
	for want, closings := range map[entry.Number]closing.Closings{
		100: {cut(1, earth2, 10), cut(2, luna, 20)},
		30:  {cut(1, earth2, 10), cut(2, earth2, 30), cut(3, earth2, 40)},
	} {
		if got := r.has(route, closings).Size(); got != want {
			t.Errorf("it shows %d, want %d", got, want)
		}
	}
}

func TestAReportNeverClaimsAGapInItsParcels(t *testing.T) {
	var held spans.Set
	for n := range entry.Number(2 * maxReportRanges) {
		held = append(held, entry.Range{First: 2*n + 1, Last: 2*n + 1})
	}
	shown := spans.Set(parcelReport{held: routeSets{{Numbers: held}}}.brief(maxReportRanges).held[0].Numbers)
	if len(shown) != maxReportRanges || len(shown.Minus(held)) > 0 {
		t.Errorf("it shows %v", shown)
	}
}

func TestParcelsTakeARelayWhoseLinksAreNeverLitTogether(t *testing.T) {
	t.Parallel()
	w := newWorld(t, network.Scaled(3, 1), 1, 1, Options{})
	w.detailBytes, w.rate = bankDetails, 40
	w.setDark(true, earth2, luna) // for good
	turn := func(first bool) {
		w.setDark(!first, earth1, earth2)
		w.setDark(first, earth1, luna)
		w.run((heldBackFloods + 2) * time.Minute)
	}
	turn(false)
	arrived := w.detailed(earth2, luna)
	turn(true)
	turn(false)
	if turn(true); !arrived() {
		t.Errorf("earth-2 has %v, and Luna %v", w.outposts[earth2].parcels, w.outposts[luna].parcels)
	}
}

// The previous release refuses a whole payload for a record that it doesn't know.
func TestPaymentsWithoutDetailsAddNothingToALink(t *testing.T) {
	t.Parallel()
	sent := func(detailBytes int) int {
		w := newWorld(t, pair(nearLight, 500_000), 1, 1, Options{})
		w.detailBytes, w.rareDetails = detailBytes, 1e9
		return w.sent(earth1, earth2, 5*time.Minute) + len(w.outposts[earth1].leader.Cursor())
	}
	if with, without := sent(bankDetails), sent(0); with != without {
		t.Errorf("%d bytes with a ledger that could have details, and %d without", with, without)
	}
}

func TestARareDetailAfterManyPaymentsCostsLittle(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(nearLight, 500_000), 1, 1, Options{})
	w.detailBytes, w.rareDetails, w.rate = bankDetails, 1e7, 0
	w.run(3 * nearLight)
	idle := w.sent(earth1, earth2, 3*nearLight)
	w.detailBytes = 0
	w.grow(earth1, 5e8, earth2)
	w.run(3 * nearLight)
	w.detailBytes = bankDetails
	w.outposts[earth1].killLeader(time.Second) // so that they go in groups
	if extra := w.sent(earth1, earth2, 3*nearLight) - idle; extra > 1<<20 || !w.detailed(earth2)() {
		t.Errorf("%d bytes brought %v", extra, w.outposts[earth2].parcels)
	}
}

func TestParcelsFollowABacklogOfEntriesButNeverStarve(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	c := small
	without := c.run(t)
	c.detailBytes = bankDetails
	with := c.run(t)
	atMost(t, "the catch-up", with.took, scale(without.took, 1.06))
	atMost(t, "the wait for all details", with.details, scale(without.took, 1.5))

	w := newWorld(t, pair(nearLight, 500_000), 1, 1, Options{GroupBlocks: 8})
	w.detailBytes = 1
	w.run(3 * nearLight)
	w.grow(earth1, 3e7)
	got := w.outposts[earth2].parcels.of(parcel.Route{Stream: earth1, To: earth2}).Prefix()
	w.rate = 0
	w.until(6*time.Hour, func() bool {
		if w.outposts[earth2].streams().Count(earth1) > 2e7 {
			t.Fatal("no old parcel came with two thirds of the entries")
		}
		return w.outposts[earth2].parcels.of(parcel.Route{Stream: earth1, To: earth2}).Prefix() > got+1e5
	})
}

// A destination that was restored after the source had retired refuses its parcels, and so never reports them.
func TestARelayDropsTheParcelsOfARetiredOutpost(t *testing.T) {
	t.Parallel()
	w := banks(t, 1, bankDetails)
	w.rate = 0
	w.run(2*nearLight + (2*dropFloods+1)*time.Minute)
	w.setDark(true, mars, earth1)
	w.grow(earth2, 1000, earth1, luna)
	w.run((heldBackFloods + 5) * time.Minute)
	relay := w.outposts[earth1]
	if relay.carriedFiles() == 0 {
		t.Fatal("the relay carries nothing")
	}
	w.setDark(true, earth2, earth1)
	w.setDark(true, earth2, luna)
	rest := *relay.leader.net()
	rest.Outposts = slices.Clone(rest.Outposts)
	rest.Outposts[earth2].Edition = network.Retired
	rest.Links = slices.DeleteFunc(slices.Clone(rest.Links), func(l network.Link) bool { return l.From == earth2 || l.To == earth2 })
	relay.holdings.Network = &rest
	if w.run((dropFloods + 1) * time.Minute); relay.carriedFiles() > 0 {
		t.Errorf("the relay still has %d files, with %v", relay.carriedFiles(), relay.leader.carrier.carrying().held)
	}
}

// A destination that is slower than its link finds both kinds of group waiting.
func TestADestinationThatIsBehindTakesEntriesInBeforeParcels(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(nearLight, 2_000_000), 1, 1, Options{GroupBlocks: 8, InboxBytes: 1 << 20})
	w.detailBytes, w.rate = bankDetails, 0
	w.run(3 * nearLight)
	far := w.outposts[earth2]
	far.stalled = true
	w.grow(earth1, 2e6)
	w.run(5 * nearLight)
	w.grow(earth1, 2e6)
	w.run(5 * nearLight)
	far.stalled = false
	w.until(time.Hour, far.caughtUpWith(w.outposts[earth1]))
	early := far.parcelBytes
	if w.until(time.Hour, w.detailed(earth2)); early > far.parcelBytes/4 {
		t.Errorf("%d of %d bytes of details were taken in before the last entries", early, far.parcelBytes)
	}
}
