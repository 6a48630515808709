package replica

import (
	"cmp"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/clock"
)

// The clock file ties the outpost's clock to the machine's uptime, so that the
// clock runs on while the process is down. Losing it costs only time.
const (
	clockFile    = "clock"
	clockVersion = 1
	// clockSlack is how far the file may be off before it is written again.
	clockSlack = time.Minute
)

// timekeeper makes the outpost's clock safe to share, and keeps it across restarts.
type timekeeper struct {
	r *Replica

	mu    sync.Mutex
	clock *clock.Clock

	// file guards the clock file, whose folder the group may take away.
	file  sync.Mutex
	dir   string
	saved entry.Time // the clock at uptime zero
}

func newTimekeeper(r *Replica, replicas int) *timekeeper {
	return &timekeeper{r: r, clock: clock.New(entry.TimeOf(r.config.Network.Genesis), replicas, r.config.Network.Mission(silentAfter))}
}

// with calls f with the clock and the uptime.
func (t *timekeeper) with(f func(c *clock.Clock, uptime time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(t.clock, t.r.config.Host.Uptime())
}

func (t *timekeeper) now() (now entry.Time) {
	t.with(func(c *clock.Clock, uptime time.Duration) { now = c.Now(uptime) })
	return now
}

// reading is the time to put in a command.
func (t *timekeeper) reading() (reading entry.Time) {
	t.with(func(c *clock.Clock, uptime time.Duration) { reading = c.Reading(uptime) })
	return reading
}

func (t *timekeeper) unconfirmed() (is bool) {
	t.with(func(c *clock.Clock, uptime time.Duration) { is = c.Unconfirmed(uptime) })
	return is
}

// confirm sets an unconfirmed clock if other outposts' notes bear out the wall
// clocks. Only the leader may, as only it knows that no reading was committed.
func (t *timekeeper) confirm() {
	if !t.unconfirmed() {
		return
	}
	config := &t.r.config
	var peers []entry.Time
	for i, o := range t.r.outposts() {
		if from := entry.Outpost(i); from != config.Home {
			peers = append(peers, o.Clock.Add(config.Network.LightTime(from, config.Home)))
		}
	}
	t.with(func(c *clock.Clock, uptime time.Duration) { c.Confirm(peers, uptime) })
}

func (t *timekeeper) heard(slot int, wall entry.Time) {
	t.with(func(c *clock.Clock, uptime time.Duration) { c.Heard(slot, wall, uptime) })
}

// reach takes in a committed reading, which is 0 at genesis.
func (t *timekeeper) reach(reading entry.Time) {
	t.with(func(c *clock.Clock, uptime time.Duration) { c.Reach(reading, uptime) })
}

// pull takes in a peer outpost's reading, which is a light time old. It is 0 for a watermark that was passed on.
func (t *timekeeper) pull(reading entry.Time) {
	t.with(func(c *clock.Clock, uptime time.Duration) { c.Reach(max(reading, c.Reading(uptime)), uptime) })
}

// wall is the median of this machine's wall time, the majority's and the
// outpost's clock. Any one of them can be years off.
func (t *timekeeper) wall() entry.Time {
	own := t.r.config.Host.Wall()
	var majority, now entry.Time
	t.with(func(c *clock.Clock, uptime time.Duration) { majority, now = c.Wall(uptime), c.Now(uptime) })
	now = cmp.Or(now, own)
	majority = cmp.Or(majority, now)
	return max(min(own, now), min(max(own, now), majority))
}

func (t *timekeeper) astray() (off time.Duration, alarm bool) {
	t.with(func(c *clock.Clock, uptime time.Duration) { off, alarm = c.WallOffset(uptime) })
	return off, alarm
}

// accept is the operator's word that the majority's wall time is right.
func (t *timekeeper) accept() (wall, was entry.Time) {
	t.with(func(c *clock.Clock, uptime time.Duration) {
		wall, was = c.Wall(uptime), c.Now(uptime)
		c.Reach(wall, uptime)
	})
	return wall, was
}

// recall reads the clock file in dir, and keeps it there from now on. An empty dir stops that.
func (t *timekeeper) recall(dir string) {
	t.file.Lock()
	defer t.file.Unlock()
	c := &t.r.config
	if t.dir, t.saved = dir, 0; dir == "" {
		return
	}
	data, err := disk.ReadFile(c.FS, c.FS.PathJoin(dir, clockFile), clockVersion)
	r := wire.Reader{Rest: data}
	if origin, boot := entry.Time(r.Int()), string(r.Bytes()); err == nil && r.Close() == nil && boot == c.Host.Boot() {
		t.saved = origin
		t.with(func(c *clock.Clock, uptime time.Duration) { c.Reach(origin.Add(uptime), uptime) })
	}
}

func (t *timekeeper) remember() {
	var origin entry.Time
	t.with(func(c *clock.Clock, uptime time.Duration) {
		if c.Set() {
			origin = c.Now(uptime).Add(-uptime)
		}
	})
	t.file.Lock()
	defer t.file.Unlock()
	if t.dir == "" || origin == 0 || origin.Sub(t.saved).Abs() < clockSlack {
		return
	}
	c := &t.r.config
	data := wire.Bytes(wire.Int(nil, origin), c.Host.Boot())
	if err := disk.WriteFile(c.FS, c.FS.PathJoin(t.dir, clockFile), clockVersion, data); err != nil {
		t.r.log.Warn("the clock file was not written", "err", err)
		return
	}
	t.saved = origin
}
