package query

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// The parts that may begin a feed's cursor, in this order. docs/formats/dated.md has their encoding.
const (
	givenCursor    = 'w'
	unfiledCursor  = 'u'
	releasesCursor = 'd'
)

// releasePlace is how far a feed has come through the releases.
type releasePlace struct {
	// set is false in a cursor from before the first dated payment, and in one that no page has used yet.
	set bool
	// done has been dealt with. If a page ended on the way to goal, stamp and stream name the payment that is next.
	done, goal entry.Reach
	stamp      entry.Stamp
	stream     entry.Outpost
	// given has what the feed gave before done fell, so that no credit comes twice.
	given   []givenCredits
	unfiled unfiledCredits
}

// givenCredits are those that a reach releases, among the entries that a feed had read as final or as pending.
type givenCredits struct {
	reach       entry.Reach
	final, seen cut
}

func (g givenCredits) has(row *Row) bool {
	s := row.Outpost
	return inReach(g.reach, row) && (row.Number <= g.final[s] || row.Number <= g.seen[s] && row.State != StateFinal)
}

func inReach(r entry.Reach, row *Row) bool {
	return r.Releases(row.ReleaseAt(), row.Stamp, row.Outpost == row.To.Home())
}

func covers(r, other entry.Reach) bool { return r.Join(other) == r }

// waits reports whether a row is a dated credit of the account whose release the feed has yet to give.
func (p *releasePlace) waits(id entry.Account, row *Row) bool {
	return row.Dated() && row.To == id && !inReach(p.done, row)
}

// forget follows a restore, after which the numbers from each void one on name other entries.
func (p *releasePlace) forget(takenBack []entry.ID) {
	for _, void := range takenBack {
		s, kept := void.Stream, void.Number-1
		for _, g := range p.given {
			g.final[s], g.seen[s] = min(g.final[s], kept), min(g.seen[s], kept)
		}
	}
}

// fallBack lowers a place to what is released now. That is less after a restore that lost releases, and whose clock is behind them.
func (m moment) fallBack(p *releasePlace, now entry.Reach, read *feedPlace) error {
	remember := func(g givenCredits) {
		p.given = append(slices.DeleteFunc(p.given, func(old givenCredits) bool { return covers(p.done, old.reach) }), g)
	}
	if p.stamp != 0 && !covers(now, p.goal) {
		before := make(cut, len(read.final))
		for s := range entry.Outpost(len(before)) {
			last := p.stamp
			if s >= p.stream {
				last--
			}
			var err error
			if before[s], err = m.view.CountAt(s, last); err != nil {
				return err
			}
		}
		remember(givenCredits{p.goal, lower(read.final, before), lower(read.seen, before)})
		p.stamp = 0
	}
	if !covers(now, p.done) {
		remember(givenCredits{p.done, slices.Clone(read.final), slices.Clone(read.seen)})
		if p.done.Final = min(p.done.Final, now.Final); p.done.Passed(now.Time, now.Last) {
			p.done.Time, p.done.Last = now.Time, now.Last
		}
	}
	return nil
}

// cutReleasePlace splits a feed's cursor. What is left of a damaged one is empty, which no feed takes.
func cutReleasePlace(cursor []byte, streams int) (p releasePlace, rest []byte) {
	r := wire.Reader{Rest: cursor}
	comes := func(tag byte) bool { return len(r.Rest) > 0 && r.Rest[0] == tag && r.Byte() == tag }
	number := func() entry.Number { return entry.Number(r.Below(uint64(unbounded))) }
	stamp := func() entry.Stamp { return entry.Stamp(r.Below(math.MaxInt64 + 1)) }
	reach := func() entry.Reach { return entry.Reach{Time: entry.Time(stamp()), Last: stamp(), Final: stamp()} }
	for comes(givenCursor) {
		g := givenCredits{reach(), make(cut, streams), make(cut, streams)}
		for s := range int(r.Below(entry.MaxOutposts + 1)) {
			if final, seen := number(), number(); s < streams { // the rest of the cursor is refused if it has more
				g.final[s], g.seen[s] = final, seen
			}
		}
		p.given = append(p.given, g)
	}
	if comes(unfiledCursor) {
		p.unfiled = unfiledCredits{entry.Range{First: number(), Last: number()}, entry.Time(stamp())}
	}
	if comes(releasesCursor) {
		if p.set, p.done, p.stamp = true, reach(), stamp(); p.stamp != 0 {
			p.goal, p.stream = reach(), entry.Outpost(r.Below(entry.MaxOutposts))
		}
	}
	return p, r.Rest
}

// before undoes cutReleasePlace.
func (p *releasePlace) before(rest []byte) (buf []byte) {
	if !p.set {
		return rest
	}
	reach := func(buf []byte, r entry.Reach) []byte {
		return wire.Uint(wire.Uint(wire.Uint(buf, uint64(r.Time)), uint64(r.Last)), uint64(r.Final))
	}
	for _, g := range p.given {
		buf = wire.Uint(reach(append(buf, givenCursor), g.reach), len(g.final))
		for s := range g.final {
			buf = wire.Uint(wire.Uint(buf, g.final[s]), g.seen[s])
		}
	}
	if u := p.unfiled; u.next != 0 {
		buf = wire.Uint(wire.Uint(wire.Uint(append(buf, unfiledCursor), u.First), u.Last), uint64(u.next))
	}
	buf = wire.Uint(reach(append(buf, releasesCursor), p.done), uint64(p.stamp))
	if p.stamp != 0 {
		buf = wire.Uint(reach(buf, p.goal), p.stream)
	}
	return append(buf, rest...)
}
