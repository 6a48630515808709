package notary

import (
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// safe is how much the loss of any one outpost's disks would leave.
type safe struct {
	// stamp is that up to which a second outpost holds one stream. A count could end inside an atomic batch, which a restore would drop whole (R2).
	stamp entry.Stamp
	// vaulted counts the entries of that stream that are in its home's vault.
	vaulted  entry.Number
	position entry.Position
}

// sample is how far the outpost had come at an index of its log.
type sample struct {
	index, closings uint64
	own             entry.Number
	position        entry.Position
}

// copies finds out what the vault and the other outposts have. It only watches the vault, so that no caller can make that write more often.
type copies struct {
	*Config
	awaited *sample
	vaulted atomic.Pointer[sample]
}

// follow keeps one sample that the vault has, and a later one that it is to have next.
func (c *copies) follow(l *ledger.Ledger) {
	s := l.Summary()
	if c.awaited != nil && c.awaited.closings == s.Closings.ID() {
		if !c.InVault(c.awaited.index) {
			return
		}
		c.vaulted.Store(c.awaited)
	}
	if c.awaited = nil; s.Serves() {
		c.awaited = &sample{s.Index, s.Closings.ID(), s.View.Count(c.Home), s.Final.Position}
	}
}

// safe judges one stream, and the final history. It gives no position that at doesn't show.
func (c *copies) safe(at *ledger.Summary, stream entry.Outpost) (s safe) {
	if v := c.vaulted.Load(); v != nil && v.closings == at.Closings.ID() && c.InVault(v.index) {
		if s.position = v.position; stream == c.Home {
			s.vaulted = v.own
		}
	}
	for i, holder := range c.Outposts() {
		// A restore can go on without an outpost that is joining or has left. What one said before a restore may be of other entries.
		if !holder.Heard || holder.Roster.Aside || holder.LastClosing != at.Closings.ID() || int(stream) >= len(holder.Watermarks) {
			continue
		}
		held := holder.Watermarks[stream]
		if holder.Frozen { // a restore is choosing its cuts, and may not have heard of all that this outpost holds
			held = holder.FinalThrough
		}
		if entry.Outpost(i) != stream {
			s.stamp = max(s.stamp, held)
		}
		if entry.Outpost(i) != c.Home {
			s.position = max(s.position, holder.FinalPosition)
		}
	}
	s.position = min(s.position, at.Final.Position)
	return s
}
