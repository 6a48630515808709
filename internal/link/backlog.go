package link

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/kept"
	"meridian.example/meridian/internal/link/policy"
)

// backlog is the groups that a link's far end lacks, in the order in which they should finish. A link has one of entries, and one of parcels.
type backlog struct {
	policy    policy.Policy
	cutAt     int // policy.Restarts at the last plan
	groups    []*sentGroup
	grid      group.Grid
	shardSize int
	labels    []byte // that end each group
	// entries and bytes are running sums over the groups that were read last.
	entries, bytes float64
	// These sums of shards are as of the last count. bulk leaves out the fresh groups, and unsent what is expected to arrive.
	lacking, bulk, unsent int
	// swamped means that a group was sent all that it lacked, and got some of that, but under half. Darkness lets none through.
	swamped bool
	// shown and view are the groups that the policy last chose from.
	shown []*sentGroup
	view  []*policy.Group
}

type sentGroup struct {
	policy.Group
	cell       group.Cell
	layout     *group.Layout // nil until the group has been read. Lacks is then an estimate
	next       int           // the position after the last shard that was made
	reached    int           // the highest that next has been when the group was started over
	lap        int           // policy.Restarts when it was last sent
	order      order
	unsure     bool // the far end may have positions from next on, from an earlier lap or leader
	data       dataRuns
	dataAt     time.Duration // when any of its data shards was last sent
	parityOnly bool          // a better link may be sending its data shards
	outranked  bool          // a better link may be sending it
	woven      bool          // its last lap wove all groups, so the far end may have much of its own parity, which is no help to a sheaf
	aged       bool          // it has been sent since it was fresh
	pacing     pacing        // beside a sheaf that leaves it out
	plain      bool          // its blocks go without a model
	sheaved    bool          // the link's sheaf covers it
	taken      bool          // this link has sent some of it, and so will see it through
}

// ofParcels takes nil for the sheaf.
func (g *sentGroup) ofParcels() bool { return g != nil && g.cell.Parcels }

// begun reports whether the far end has any of the group, or is expected to.
func (g *sentGroup) begun(dark policy.Outages) bool {
	return g.partlyKept() || g.layout != nil && g.Counted(dark) > 0
}

// partlyKept reports whether a report has shown any of the group.
func (g *sentGroup) partlyKept() bool { return g.layout != nil && g.Lacks < g.layout.Shards }

func (b *backlog) bytesPerEntry() float64 {
	const typical = 5
	return cmp.Or(b.bytes/max(b.entries, 1), typical)
}

// shardsIn is an estimate.
func (b *backlog) shardsIn(entries entry.Number) float64 {
	return b.bytesPerEntry() * float64(entries) / float64(b.shardSize)
}

// replan begins a plan, with the labels that now end each group. It reports whether begun groups may be joined.
//
// Joining groups gives up what has arrived of them. So it waits until all is about to be sent again anyway, on
// a link that seems dark. One that is only unheard is probably lit, and joins them only to keep their number down.
func (b *backlog) replan(labels []byte, dark bool) (joining bool) {
	if !bytes.Equal(labels, b.labels) {
		b.groups, b.labels, b.grid.Oversize = nil, labels, nil
	}
	joining = b.cutAt != b.policy.Restarts && (dark || len(b.groups) > kept.MaxGroups/2)
	b.cutAt = b.policy.Restarts
	return joining
}

// joinSoon has the next plan join groups, as if a lap had begun.
func (b *backlog) joinSoon() { b.cutAt = -1 }

// loosen takes out the groups that need not stay, so that their entries can join into larger ones.
func (b *backlog) loosen(stays func(*sentGroup) bool) map[group.Cell]*sentGroup {
	loose := map[group.Cell]*sentGroup{}
	b.drop(func(g *sentGroup) bool {
		if stays(g) {
			return false
		}
		loose[g.cell] = g
		return true
	})
	return loose
}

// replaces reports whether a cell has the entries of any loose group that has been sent.
func replaces(c group.Cell, loose map[group.Cell]*sentGroup) bool {
	for old, g := range loose {
		if old.Track == c.Track && g.next > 0 && spans.Of(c.Entries()).Covers(old.Entries()) {
			return true
		}
	}
	return false
}

// grouped is the numbers that the groups have.
func (b *backlog) grouped() map[group.Track]spans.Set {
	grouped := map[group.Track]spans.Set{}
	for _, g := range b.groups {
		grouped[g.cell.Track] = spans.Gather(grouped[g.cell.Track], g.cell.Entries())
	}
	for track, ranges := range grouped {
		grouped[track] = spans.Of(ranges...)
	}
	return grouped
}

// cut makes groups of up to some blocks for numbers that are in none yet. It takes back the loose groups that fit.
func (b *backlog) cut(track group.Track, numbers spans.Set, blocks int, loose map[group.Cell]*sentGroup) {
	for _, cell := range (group.Grid{Most: blocks, Oversize: b.grid.Oversize}).Cut(track, numbers) {
		g := loose[cell]
		if g == nil {
			g = &sentGroup{cell: cell}
		}
		if g.layout == nil {
			g.Lacks = min(int(b.shardsIn(cell.Size()))+1, group.MaxShards)
		}
		b.groups = append(b.groups, g)
	}
}

// cutEntries cuts the wanted entries, by stream, that are among others and in no group yet.
func (b *backlog) cutEntries(wanted, among []spans.Set, blocks int, loose map[group.Cell]*sentGroup) {
	grouped := b.grouped()
	for stream, entries := range wanted {
		track := group.Track{Stream: entry.Outpost(stream)}
		b.cut(track, entries.Within(among[stream]).Minus(grouped[track]), blocks, loose)
	}
}

func (b *backlog) drop(unwanted func(*sentGroup) bool) {
	b.groups = slices.DeleteFunc(b.groups, unwanted)
}

// dropUnread forgets a group that could not be read, so that its entries are cut afresh. It returns the error unless that will mend it.
func (b *backlog) dropUnread(g *sentGroup, err error) error {
	switch b.drop(func(other *sentGroup) bool { return other == g }); {
	case errors.Is(err, group.ErrOversize):
		if b.grid.Oversize == nil {
			b.grid.Oversize = map[group.Cell]bool{}
		}
		b.grid.Oversize[g.cell] = true
	case !errors.Is(err, group.ErrChanged):
		return err
	}
	return nil
}

// surveyed gives a group its name and size, and what the far end lacks of it.
func (b *backlog) surveyed(g *sentGroup, layout *group.Layout, lacks int) {
	if g.layout, g.Lacks = layout, lacks; !g.Fresh || b.bulk == 0 { // the many small copies would outweigh a backlog
		const keep = 0.9
		b.entries, b.bytes = keep*b.entries+float64(g.cell.Size()), keep*b.bytes+float64(layout.Bytes())
	}
}

// land gives the groups what a report says of the shards that left before some time. If it may also show later
// ones, which would then count twice, it is not used for the groups that have any.
func (b *backlog) land(far *report, beyond func(group.Track) spans.Set, landed time.Duration, exact bool, dark policy.Outages) {
	lacks := far.kept.byHash()
	for _, g := range b.groups {
		underWay := slices.ContainsFunc(g.Flights, func(f *policy.Flight) bool { return f.End >= landed })
		switch {
		case g.layout == nil:
		case beyond(g.cell.Track).Covers(g.cell.Entries()) || lacks(g.layout.Name) == 0:
			g.Report(0, landed)
		case exact || !underWay:
			got := g.Lacks - lacks(g.layout.Name)
			b.swamped = b.swamped || !underWay && g.Counted(dark) >= float64(g.Lacks) && got > 0 && 2*got < g.Lacks
			g.Report(lacks(g.layout.Name), landed)
		}
	}
}

// count renews the sums, given the share of shards that arrives while the link is lit.
func (b *backlog) count(arrives float64, dark policy.Outages) {
	b.lacking, b.bulk, b.unsent = 0, 0, 0
	for _, g := range b.groups {
		if b.lacking += g.Lacks; !g.Fresh {
			b.bulk += g.Lacks
		}
		b.unsent += max(g.Lacks-int(arrives*g.Counted(dark)), 0)
	}
}

// underWay estimates how many of some entries, by stream, have arrived in groups or will.
func (b *backlog) underWay(of []spans.Set, arrives float64, dark policy.Outages) (entries uint64) {
	for _, g := range b.groups {
		if count := of[g.cell.Stream].CountIn(g.cell.Entries()); g.layout != nil && count > 0 {
			short := max(float64(g.Lacks)-arrives*g.Counted(dark), 0)
			entries += uint64((1 - short/float64(g.layout.Shards)) * float64(count))
		}
	}
	return entries
}

// next has the policy choose among the groups that are not hidden. The group is nil if it chooses nothing.
func (b *backlog) next(link *policy.Link, now time.Duration, hidden func(*sentGroup) bool) (*sentGroup, policy.Choice) {
	clear(b.shown)
	clear(b.view)
	b.shown, b.view = b.shown[:0], b.view[:0]
	for _, g := range b.groups {
		if hidden == nil || !hidden(g) {
			b.shown, b.view = append(b.shown, g), append(b.view, &g.Group)
		}
	}
	c := b.policy.Next(b.view, link, now)
	if c.Reason == policy.Nothing {
		return nil, c
	}
	return b.shown[c.Group], c
}
