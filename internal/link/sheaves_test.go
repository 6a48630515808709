package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/sheaf"
)

// twoLinks is a conjunction of a second or two, after which Ceres sends a sheaf beside Earth's groups.
var twoLinks = conjunction{
	shrink: 16, loss: 0.02, payments: 2 * fullConjunction, lightTimes: 3, farOnly: true, returning: []entry.Outpost{earth1, ceres},
	options: Options{GroupBlocks: 8, Intake: Options{}.withDefaults().Intake / 256},
}

// sheafFiles counts those that an outpost has sent from or received into.
func (o *outpost) sheafFiles() (files int) {
	for _, dir := range []string{"sheaves/in", "sheaves/out"} {
		names, _ := o.leader.disk.List(dir)
		files += len(names)
	}
	return files
}

func TestASheafOutlastsFailoversAndLeavesNoFiles(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	one := twoLinks
	one.returning = nil
	alone := one.run(t).took
	for name, test := range map[string]struct {
		during func(*world)
		limit  float64 // of the time over one link
	}{
		"no trouble":            {func(*world) {}, 0.6},
		"its sender is lost":    {killAt(ceres, 3), 0.65},
		"its receiver restarts": {func(w *world) { w.after(w.lightTimes(4), func() { w.outposts[mars].killLeader(failoverGap) }) }, 0.65},
		"its receiver's files go": {func(w *world) {
			w.after(w.lightTimes(4), func() { _ = w.outposts[mars].leader.disk.RemoveAll("sheaves") })
		}, 1.05},
		"its receiver's disk is full": {func(w *world) { w.outposts[mars].spareDisk = func() int64 { return -1 << 30 } }, 0.8},
		"its sender's disk is full":   {func(w *world) { w.outposts[ceres].spareDisk = func() int64 { return -1 << 30 } }, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var ended *world
			c := twoLinks
			c.during = func(w *world) { ended = w; test.during(w) }
			atMost(t, "the catch-up", c.run(t).took, scale(alone, test.limit))
			ended.run(6 * time.Minute)
			for _, o := range ended.outposts {
				files := o.sheafFiles()
				for _, p := range o.leader.keeper.sheaves.Piles {
					if p.Sheaf == nil && p.Parity < 1000 { // these last shards wait for listPatience
						files--
					}
				}
				if files > 0 {
					t.Errorf("%d is left with %d files", o.id, files)
				}
			}
		})
	}
}

func TestThePreviousReleaseIsSentNoSheaf(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	c := twoLinks
	c.atStart = func(w *world) { w.noSheaves = true }
	c.during = func(w *world) {
		var each func()
		each = func() {
			if slices.ContainsFunc(w.outposts, func(o *outpost) bool { return o.sheafFiles() > 0 }) {
				t.Fatal("there is a sheaf")
			}
			w.after(10*time.Second, each)
		}
		each()
	}
	c.run(t)
}

func TestARestoreVoidsASheaf(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	c := twoLinks
	c.during = func(w *world) {
		w.after(w.lightTimes(4), func() {
			keeper := w.outposts[mars].leader.keeper
			before := slices.Clone(keeper.sheaves.Piles)
			for _, o := range w.outposts {
				o.holdings.Incarnations.Closings = closing.Closings{{ID: 1, Cuts: []closing.Cut{{Stream: luna, Count: o.outposts[luna].streams().Count(luna), Opens: 7}}}}
			}
			w.after(10*time.Second, func() {
				if len(before) == 0 || slices.Contains(keeper.sheaves.Piles, before[0]) {
					t.Errorf("Mars had %d piles, and keeps the first", len(before))
				}
			})
		})
	}
	c.run(t)
}

// muteMars has only Ceres's link lit, after the backlog has grown for some light times. Earth's may be lit too, for all that Ceres knows.
func muteMars(t *testing.T, lightTimes float64) outcome {
	longtest.Only(t)
	t.Parallel()
	c := twoLinks
	c.returning, c.lightTimes = []entry.Outpost{ceres}, lightTimes
	c.during = func(w *world) { w.model(mars, ceres).Weather.Dark = true }
	return c.run(t)
}

func TestASheafReachesAMuteOutpostWhileItsBacklogGrows(t *testing.T) {
	o := muteMars(t, 8)
	atMost(t, "the catch-up", o.took, scale(o.trueFloor, 1.6))
}

func TestKnownIssueASheafThatIsReplacedOnItsWayToAMuteOutpostIsWasted(t *testing.T) {
	o := muteMars(t, 20)
	knowntest.ExpectFailure(t, o.overFloor() <= 1.6, "it took %.2f times the floor, want at most 1.6", o.overFloor())
	atMost(t, "the catch-up", o.took, scale(o.trueFloor, 2.6))
}

// A link with a rhythm sends its sheaf in the outages, so only a few shards come in each cycle.
func TestAPileWithNoListOutlastsAnOutage(t *testing.T) {
	w := newWorld(t, pair(time.Minute, 100_000), 1, 1, Options{})
	w.rate = 0
	k := w.outposts[earth2].leader.keeper
	column := group.Name{Cell: group.Cell{Track: group.Track{Sheaf: true}, Middle: 4}, Shards: 2}
	k.add(frame.Shard{Lane: frame.Group, Group: column, Index: 2, Bytes: make([]byte, 64)}, 0)
	if w.run(20 * time.Minute); len(k.sheaves.Piles) != 1 {
		t.Errorf("it has %d piles", len(k.sheaves.Piles))
	}
}

// Luna loses half of its backlog, so the parity that has come is of entries that no longer exist.
func TestARestoreThatCutsASheafBringsNoLostEntry(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	c := twoLinks
	w, _ := c.returned(t)
	w.run(w.lightTimes(3))
	far := w.outposts[mars]
	cut, voided := w.outposts[luna].streams().Count(luna)/2, far.leader.keeper.sheaves.Piles[0]
	if voided.Sheaf == nil || voided.Sheaf.Entries(len(w.outposts))[luna].After(cut).Size() == 0 {
		t.Fatal("the cut misses the sheaf")
	}
	w.outposts[luna].share = 0
	for _, o := range w.outposts {
		streams := slices.Clone(o.streams())
		streams[luna] = streams[luna].UpTo(cut)
		o.holdings.Streams, o.holdings.Incarnations.Closings = streams, closing.Closings{{ID: 1, Cuts: []closing.Cut{{Stream: luna, Count: cut, Opens: 7}}}}
		o.killLeader(0)
	}
	done, another := w.caughtUp(), false
	took := w.until(time.Hour, func() bool {
		if k := far.leader; k != nil && k.keeper.sheaves.Store != nil {
			another = another || slices.ContainsFunc(k.keeper.sheaves.Piles, func(p *sheaf.Pile) bool { return p.Sheaf != nil && p.Sheaf.Hash != voided.Sheaf.Hash })
		}
		return done()
	})
	if t.Log(took); !another {
		t.Error("no other sheaf came")
	}
	w.run(w.lightTimes(3))
	if lost := far.streams()[luna].After(cut); lost.Size() > 0 {
		t.Errorf("Mars has the lost entries %v", lost)
	}
	for _, p := range far.leader.keeper.sheaves.Piles {
		p.Touched -= pilePatience
	}
	if w.run(time.Minute); len(far.leader.keeper.sheaves.Piles) > 0 {
		t.Error("Mars keeps the parity of lost entries")
	}
}
