package replica

import (
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/carried"
	"meridian.example/meridian/internal/replica/status"
)

// carrying joins package carried to the replica. It is the stepper's inbox, and adds a carried history's pieces to those of the links.
type carrying struct {
	inbox
	feeder  carried.Feeder
	witness carried.Witness
}

func newCarrying(c *Config, r *Replica) *carrying {
	return &carrying{inbox: &r.links, feeder: carried.Feeder{Config: carried.Config{
		FS: c.FS, Dir: c.FS.PathJoin(c.Dir, carried.Folder), NewLoop: func() loop.Loop { return c.Runtime.NewLoop("carried") },
		Summary: r.Summary, Leading: r.Leading, Name: func(o entry.Outpost) string { return r.Network().Name(o) }, Wake: r.stepper.onWork, Log: c.Log,
	}}}
}

func (c *carrying) Take(maxBytes int) link.Inbound { return c.fill(c.inbox.Take(maxBytes), maxBytes) }

func (c *carrying) TakeBacklog(maxBytes int) link.Inbound {
	return c.fill(c.inbox.TakeBacklog(maxBytes), maxBytes)
}

// fill doesn't count what the links have brought. Until the others have heard how far the copy has come, that is entries which it also has.
func (c *carrying) fill(in link.Inbound, maxBytes int) link.Inbound {
	in.Pieces = append(in.Pieces, c.feeder.Take(in.LastClosing, maxBytes)...)
	return in
}

func (c *carrying) tell(own *status.Peer, s *ledger.Summary) {
	own.Asked, own.Vouched = c.feeder.Asked(s), c.witness.Answers(s)
}

func (c *carrying) hear(from entry.Outpost, peer *status.Peer, s *ledger.Summary) {
	c.witness.Hear(from, peer, s)
	c.feeder.Hear(from, peer, s)
}

// Alarm is empty unless there is a carried history that can't be used.
func (c *carrying) Alarm() string {
	if err := c.feeder.Trouble(); err != nil {
		return fmt.Sprintf("the carried history can't be used, so the links bring the rest: %v; carry another, or remove the folder %s", err, c.feeder.Dir)
	}
	return ""
}
