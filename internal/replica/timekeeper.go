package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/clock"
	"meridian.example/meridian/internal/replica/status"
)

// The clock file ties the outpost's clock to the machine's uptime, so that the
// clock runs on while the process is down. It ties it to the machine's wall clock too,
// which shows an uptime that is not the one that it was written by. Losing it costs only time.
const (
	clockFile    = "clock"
	clockVersion = 1
	// clockSlack is how far the file may be off before it is written again.
	clockSlack = time.Minute
)

// wallLasts is the wall time for which a silent replica's last wall clock still counts.
const wallLasts = 2 * time.Second

const wallPoll = 10 * time.Millisecond

// timekeeper makes the outpost's clock safe to share, and keeps it across restarts.
type timekeeper struct {
	place
	host Host
	fs   vfs.FS
	log  *slog.Logger
	tick time.Duration

	mu    sync.Mutex
	clock *clock.Clock
	// These are the clock, the majority's wall time and the fastest machine's as of the
	// last update. The majority's runs on until those that are heard show it to be wrong. Heartbeats bring an update several times a second.
	lastNow, lastMajority, lastFastest runningTime
	// doubted says that the last committed reading was in doubt. lastDisputed is 0 unless the clock is in doubt,
	// and then the time that no majority of the machines has denied.
	doubted      bool
	lastDisputed runningTime

	// file guards the clock file, whose folder the Raft group removes in a rebuild.
	file  sync.Mutex
	dir   string
	saved savedClock
}

// savedClock is the clock at uptime zero, and how far it was ahead of the machine's wall clock.
type savedClock struct {
	origin entry.Time
	ahead  time.Duration
}

func newTimekeeper(here place, host Host, fs vfs.FS, log *slog.Logger) *timekeeper {
	c := clock.New(entry.TimeOf(here.net.Genesis), network.MaxReplicas, here.net.Mission(wallLasts))
	c.SetMembers(here.net.Outposts[here.home].Listed())
	return &timekeeper{place: here, host: host, fs: fs, log: log, tick: here.net.Tick(), clock: c}
}

// with calls f with the clock and the uptime.
func (t *timekeeper) with(f func(c *clock.Clock, uptime time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(t.clock, t.host.Uptime())
}

// update is like with, for an f that tells the clock something new.
func (t *timekeeper) update(f func(c *clock.Clock, uptime time.Duration)) {
	t.with(func(c *clock.Clock, uptime time.Duration) {
		f(c, uptime)
		t.lastNow.set(c.Now(uptime), uptime)
		if wall := c.NearestWall(t.lastMajority.at(uptime), uptime); wall != 0 {
			t.lastMajority.set(wall, uptime)
		}
		t.lastFastest.set(c.FastestWall(uptime), uptime)
		var disputed entry.Time
		if c.InDoubt(t.doubted, uptime) {
			disputed = cmp.Or(c.LatestWall(uptime), c.FastestWall(uptime))
		}
		t.lastDisputed.set(disputed, uptime)
	})
}

func (t *timekeeper) Now() (now entry.Time) {
	t.with(func(c *clock.Clock, uptime time.Duration) { now = c.Now(uptime) })
	return now
}

// reading is the time to put in a command.
func (t *timekeeper) reading() (reading entry.Time) {
	t.with(func(c *clock.Clock, uptime time.Duration) { reading = c.Reading(uptime) })
	return network.OnTick(reading, t.tick, entry.TimeOf(t.net.Genesis))
}

// inDoubt reports whether a reading may be behind the true time. Call it before taking the reading, since a doubt ends with a jump.
func (t *timekeeper) inDoubt() (is bool) {
	t.with(func(c *clock.Clock, uptime time.Duration) { is = c.InDoubt(t.doubted, uptime) })
	return is
}

// vouch takes in a reading that pull has had, if its outpost has no doubt of it.
func (t *timekeeper) vouch(from entry.Outpost, reading entry.Time) {
	t.update(func(c *clock.Clock, uptime time.Duration) { c.Vouch(from, reading, uptime) })
}

// accepted follows an operator's word that the machines are right, once the clock has reached them.
func (t *timekeeper) accepted() {
	t.update(func(c *clock.Clock, uptime time.Duration) { c.Accept(uptime) })
}

// alone reports whether this machine's clock is all that there is to go by, as at an empty replica that has heard no peer.
func (t *timekeeper) alone() bool { return t.lastNow.at(0) == 0 && t.lastMajority.at(0) == 0 }

// disputed reports whether the clock is in doubt or unknown, and the machines can't show that a time is still to come. It takes no lock.
func (t *timekeeper) disputed(at time.Time) bool {
	if t.alone() {
		return !at.After(t.host.Wall().UTC())
	}
	return t.lastDisputed.at(0) != 0 && !at.After(t.lastDisputed.at(t.host.Uptime()).UTC())
}

// split reports whether the clock is in doubt, and the machines don't agree on a time to accept.
func (t *timekeeper) split() (is bool) {
	t.with(func(c *clock.Clock, uptime time.Duration) { is = c.InDoubt(t.doubted, uptime) && c.Split(uptime) })
	return is
}

const explainSplit = "the machines that are up disagree on the time, and nothing here can tell which is right; set the clock that is wrong, or start a replica that is down"

func (t *timekeeper) unconfirmed() (is bool) {
	t.with(func(c *clock.Clock, uptime time.Duration) { is = c.Unconfirmed(uptime) })
	return is
}

// confirm sets an unconfirmed clock if other outposts' statuses agree with the wall
// clocks. Only the leader may call it, as only the leader knows that no reading was committed.
func (t *timekeeper) confirm(outposts func() []status.Outpost) {
	if !t.unconfirmed() {
		return
	}
	var peers []entry.Time
	for i, o := range outposts() {
		if from := entry.Outpost(i); from != t.home {
			peers = append(peers, o.Clock.Add(min(t.Network().LightTime(from, t.home), network.MaxDelay)))
		}
	}
	t.update(func(c *clock.Clock, uptime time.Duration) { c.Confirm(peers, uptime) })
}

func (t *timekeeper) heard(slot network.Slot, wall entry.Time) {
	t.update(func(c *clock.Clock, uptime time.Duration) { c.Heard(slot, wall, uptime) })
}

func (t *timekeeper) vote() (v clock.Vote) {
	t.with(func(c *clock.Clock, uptime time.Duration) { v = c.Vote(uptime) })
	return v
}

// heardOf takes in a replica's description, this one's included.
func (t *timekeeper) heardOf(s *status.Member, members network.SlotSet) {
	t.with(func(c *clock.Clock, _ time.Duration) { c.SetMembers(members) })
	if !members.Has(s.Slot) {
		return
	}
	if s.Slot == t.slot {
		t.heard(s.Slot, t.host.Wall()) // the description may have waited for locks since
		return
	}
	t.update(func(c *clock.Clock, uptime time.Duration) {
		c.Heard(s.Slot, s.Wall, uptime)
		c.HeardEcho(s.Slot, s.Clock, t.slot, uptime)
		c.HeardVote(s.Slot, s.Clock, uptime)
	})
}

// reach takes in the reading of a ledger that has just been opened, which is 0 at genesis.
func (t *timekeeper) reach(reading entry.Time) {
	t.update(func(c *clock.Clock, uptime time.Duration) { c.Reach(reading, uptime) })
}

// follow takes in what is committed: the outpost's reading, and the other outposts'.
func (t *timekeeper) follow(s *ledger.Summary) {
	var others entry.Time
	for o := range s.Heard {
		if h := &s.Heard[o]; entry.Outpost(o) != t.home {
			others = max(others, h.Clock, h.WaitingClock.Clock)
		}
	}
	t.update(func(c *clock.Clock, uptime time.Duration) {
		t.doubted = s.Doubts.Lasts(t.home)
		if c.Reach(max(s.Reading, s.ControlReading), uptime); len(t.Network().Outposts) > 1 {
			c.HeardOthers(others, uptime)
		}
	})
}

// pull takes in a peer outpost's reading, which is a light time old. It is 0 for a watermark that was passed on.
func (t *timekeeper) pull(reading entry.Time) {
	t.update(func(c *clock.Clock, uptime time.Duration) { c.Reach(max(reading, c.Reading(uptime)), uptime) })
}

// wall is the latest time that has two witnesses, since any one clock can be years off: a majority of the machines,
// or the outpost's clock and any one machine. Until it has heard a majority, it is the outpost's clock.
// Every token check calls it, so it takes no lock.
func (t *timekeeper) wall() entry.Time {
	own, uptime := t.host.Wall(), t.host.Uptime()
	now := cmp.Or(t.lastNow.at(uptime), own)
	majority := cmp.Or(t.lastMajority.at(uptime), now)
	return max(min(max(own, t.lastFastest.at(uptime)), now), majority)
}

// awaitMajority waits briefly until a majority's wall clocks have been heard at all. Until then, wall may be as far behind as the outpost's clock.
func (t *timekeeper) awaitMajority(ctx context.Context) error {
	for waited := time.Duration(0); t.lastMajority.at(0) == 0; waited += wallPoll {
		if waited > wallLasts || ctx.Err() != nil {
			return ErrNoMajority
		}
		time.Sleep(wallPoll)
	}
	return nil
}

// Alarm says what is wrong between the outpost's clock and its machines', if anything is.
// Only a leader knows that a clock which is not set is the outpost's, and not that of a replica with no data yet.
func (t *timekeeper) Alarm(leading bool) (detail string) {
	t.with(func(c *clock.Clock, uptime time.Duration) {
		switch off, tooFar := c.WallOffset(uptime); {
		case leading && c.Unconfirmed(uptime):
			detail = "the replicas' wall clocks are over an hour from the genesis, so payments bear its date until other outposts confirm the time; if none is in reach and they are right, run `meridian clock accept`"
		case leading && c.InDoubt(t.doubted, uptime) && c.Split(uptime):
			detail = "new payments are marked date_in_doubt, because " + explainSplit
		case tooFar && off > 0:
			detail = fmt.Sprintf("the replicas' wall clocks are %v ahead of the outpost's clock; if they are right, new payments are dated that much early, and are marked date_in_doubt unless another outpost vouches for the clock, so run `meridian clock accept`", off.Round(time.Second))
		case tooFar && leading && c.InDoubt(t.doubted, uptime):
			detail = fmt.Sprintf("the outpost's clock is %v ahead of the replicas' wall clocks, so they can't show how long it was stopped, and new payments are marked date_in_doubt "+
				"until another outpost vouches for it; if they are wrong, set them; if they are right, run `meridian clock accept`", (-off).Round(time.Second))
		case tooFar:
			detail = explainAhead(-off)
		}
		if detail != "" && leading && c.InDoubt(t.doubted, uptime) {
			detail += "; until then, new holds, captures and dated payments with a wait get clock_in_doubt"
		}
	})
	return detail
}

// explainAhead describes an outpost's clock that is ahead of its machines'. Nothing here knows which of the two is right.
func explainAhead(ahead time.Duration) string {
	outlook := "it is too far ahead to come back, and keeps its own time"
	if wait, returns := clock.TimeToReturn(ahead); returns {
		outlook = fmt.Sprintf("it never goes back, but runs 5%% slow while it hears other outposts, and will be level with them in %.0f hours", wait.Hours())
	}
	return fmt.Sprintf("the outpost's clock is %v ahead of the replicas' wall clocks; if they are wrong, set them; "+
		"if they are right, it has followed wall clocks that were ahead, here or at another outpost, so set any that still are; %s", ahead.Round(time.Second), outlook)
}

// toAccept gives the majority's wall time as a reading, or 0 if it is unknown, and what the clock shows.
func (t *timekeeper) toAccept() (wall, now entry.Time) {
	t.with(func(c *clock.Clock, uptime time.Duration) { wall, now = c.Wall(uptime), c.Now(uptime) })
	return network.OnTick(wall, t.tick, 0), max(now, entry.TimeOf(t.net.Genesis))
}

// recall reads the clock file in dir, and keeps it there from now on. An empty dir stops that.
func (t *timekeeper) recall(dir string) {
	t.file.Lock()
	defer t.file.Unlock()
	if t.dir, t.saved = dir, (savedClock{}); dir == "" {
		return
	}
	data, err := disk.ReadFile(t.fs, t.fs.PathJoin(dir, clockFile), clockVersion)
	r := wire.Reader{Rest: data}
	saved, boot := savedClock{origin: entry.Time(r.Int())}, string(r.Bytes())
	if len(r.Rest) > 0 { // earlier releases wrote no more
		saved.ahead = time.Duration(r.Int())
	}
	if err != nil || r.Close() != nil || boot != t.host.Boot() {
		return
	}
	t.update(func(c *clock.Clock, uptime time.Duration) {
		if now := saved.origin.Add(uptime); now.Sub(t.host.Wall().Add(saved.ahead)) <= clock.Bound {
			t.saved = saved
			c.Recall(now, uptime)
		}
	})
}

// remember writes the clock file, if the clock is set and the file is off by clockSlack.
func (t *timekeeper) remember() {
	var current savedClock
	t.with(func(c *clock.Clock, uptime time.Duration) {
		if c.Set() {
			now := c.Now(uptime)
			current = savedClock{now.Add(-uptime), now.Sub(t.host.Wall())}
		}
	})
	t.file.Lock()
	defer t.file.Unlock()
	if t.dir == "" || current.origin == 0 || max(current.origin.Sub(t.saved.origin).Abs(), (current.ahead-t.saved.ahead).Abs()) < clockSlack {
		return
	}
	data := wire.Int(wire.Bytes(wire.Int(nil, current.origin), t.host.Boot()), current.ahead)
	if err := disk.WriteFile(t.fs, t.fs.PathJoin(t.dir, clockFile), clockVersion, data); err != nil {
		t.log.Warn("the clock file was not written", "err", err)
		return
	}
	t.saved = current
}

// runningTime is a time that runs on with the uptime, and can be read without a lock. A time of 0 means unknown.
type runningTime struct {
	origin atomic.Int64 // the time at uptime zero
}

func (r *runningTime) set(t entry.Time, uptime time.Duration) {
	if t != 0 {
		t = t.Add(-uptime)
	}
	r.origin.Store(int64(t))
}

func (r *runningTime) at(uptime time.Duration) entry.Time {
	if origin := entry.Time(r.origin.Load()); origin != 0 {
		return origin.Add(uptime)
	}
	return 0
}
