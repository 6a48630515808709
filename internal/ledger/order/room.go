package order

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// RoomForCovers is the least by which, from format 5 on, a debit's stamp follows that of any credit from elsewhere which it
// spends. If a restore loses the credit, its stream then has a free stamp before the debit for each of a million covers.
// No tick is shorter, so this holds a credit back only where the outpost's own watermark is the frontier.
const RoomForCovers = entry.Stamp(time.Millisecond)

// Room is how often an outpost has doubled RoomForCovers, as it does from format 6 on when the accounts outgrow that.
type Room uint8

// RoomFor has a stamp for a cover of every account. An outpost may not have heard of the others' newest, so it counts
// those that it knows once for each outpost. Together the outposts with no more room than it then need no more than it leaves.
func RoomFor(outposts, accounts int) (r Room) {
	for r.Stamps() < entry.Stamp(outposts)*entry.Stamp(accounts) {
		r++
	}
	return r
}

// Stamps is the room's size.
func (r Room) Stamps() entry.Stamp { return RoomForCovers << r }

// SpendableUpTo is the highest stamp of a credit from elsewhere that the entries after an own watermark may spend.
func (r Room) SpendableUpTo(watermark entry.Stamp) entry.Stamp { return watermark + 1 - r.Stamps() }

// WidenRoom raises the room to at least r. The watermark moves with it, so that all that could be spent still can.
func (s *Stamps) WidenRoom(r Room) {
	if r > s.Room {
		s.Watermark, s.Room = s.Watermark+r.Stamps()-s.Room.Stamps(), r
	}
}
