package clock

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// A wall time is old by the time its heartbeat is read, so late heartbeats could outvote a right clock. Each
// replica therefore echoes the others' uptimes, which gives the round trip, and so a bound on that delay.

// echoes gives each replica's uptime, as it would be now if its last Vote had taken no time to come. It is 0 for one that has told none.
func (c *Clock) echoes(uptime time.Duration) (echoes []time.Duration) {
	for slot, p := range c.peers {
		if p.Uptime != 0 {
			echoes = append(append(echoes, make([]time.Duration, slot-len(echoes))...), p.Uptime+uptime-p.at)
		}
	}
	return echoes
}

// HeardEcho bounds the delay of the wall time that was just heard from another replica, by the Vote that came with it.
func (c *Clock) HeardEcho(slot network.Slot, v Vote, ownSlot network.Slot, uptime time.Duration) {
	if v.Uptime == 0 { // the fifth release echoes nothing
		return
	}
	sent := c.began // a heartbeat that echoes nothing of this process has still come by a connection to it
	if int(ownSlot) < len(v.Echoes) {
		sent = max(sent, v.Echoes[ownSlot])
	}
	c.walls[slot].delay = min(uptime-sent, c.keepFor)
}

// heardWall is a replica's wall time, which may have been up to delay old when it was heard.
type heardWall struct {
	sample
	delay time.Duration
}

// appendWalls adds the wall times that were heard lately. One that is behind another by no more than its delay counts as that one.
func (c *Clock) appendWalls(walls []entry.Time, uptime time.Duration) []entry.Time {
	current := func(w heardWall) entry.Time {
		if age := uptime - w.at; w.time != 0 && age <= c.keepFor {
			return w.time.Add(age)
		}
		return 0
	}
	for _, w := range c.walls {
		least := current(w)
		if least == 0 {
			continue
		}
		wall := least
		for _, other := range c.walls {
			if t := current(other); t <= least.Add(w.delay) {
				wall = max(wall, t)
			}
		}
		walls = append(walls, wall)
	}
	return walls
}
