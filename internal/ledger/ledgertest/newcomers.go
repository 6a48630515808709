package ledgertest

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

// Seat gives a newcomer the next slot at Earth, and tells every outpost of its site. It gives all of them, the newcomer last.
func Seat(all []*Outpost, name string) []*Outpost {
	earth, slot := all[Earth], entry.Outpost(len(all))
	site := roster.Site{Slot: slot, Member: roster.Member{Name: name, Incarnation: entry.Incarnation(slot)}}
	Must(earth.T, earth.Control(ledger.Control{Roster: &roster.Command{Seat: &site}}))
	known := earth.Summary().Roster
	o := &Outpost{
		T: earth.T, Sim: loop.NewSim(uint64(slot)), FS: vfs.NewCrashableMem(), Self: slot, Clock: earth.Clock,
		Writes: earth.Writes, Founded: earth.Founded, joined: known.Members[known.Founders():],
	}
	o.Start()
	all = append(slices.Clip(all), o)
	for _, o := range all {
		Must(o.T, o.Control(ledger.Control{Roster: &roster.Command{Adopt: known.Sites}}))
	}
	return all
}

// LetJoin has the sponsor write a newcomer's join.
func (o *Outpost) LetJoin(newcomer *Outpost) {
	Must(o.T, o.Control(ledger.Control{Roster: &roster.Command{Join: &entry.Motion{Of: newcomer.Self, Start: entry.Stamp(o.Clock)}}}))
}

// Welcome tells a newcomer that every member has reported its join.
func (o *Outpost) Welcome() {
	Must(o.T, o.Control(ledger.Control{Roster: &roster.Command{Welcome: &roster.Reports{Clock: o.Clock}}}))
}

// Anew starts another copy of the outpost at its genesis, which knows the same sites.
func (o *Outpost) Anew() *Outpost {
	fresh := &Outpost{T: o.T, Sim: loop.NewSim(uint64(o.Self)), FS: vfs.NewCrashableMem(), Self: o.Self, Clock: o.Clock, Writes: o.Writes, Founded: o.Founded, joined: o.joined}
	if fresh.Start(); len(o.Summary().Roster.Sites) > 0 {
		Must(o.T, fresh.Control(ledger.Control{Roster: &roster.Command{Adopt: o.Summary().Roster.Sites}}))
	}
	return fresh
}
