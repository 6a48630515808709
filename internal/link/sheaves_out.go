package link

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/policy"
	"meridian.example/meridian/internal/link/sheaf"
	"meridian.example/meridian/internal/link/stripes"
	"meridian.example/meridian/internal/storage/block"
)

// A long link that can't tell which groups will be needed sends a sheaf of them all: when a better link may be
// sending the same groups, in an outage that it expects, and once every group has been sent enough (journal/sheaves.md).

const (
	// A backlog gets a sheaf if it takes leastSheaf to send. A smaller one is repeated many times over in a round trip anyway.
	leastSheaf = 2 * time.Minute
	// In a blackout a sheaf is replaced once the backlog has grown by 1/sheafGrowth, and it has been sent sheafLaps times over.
	// Replacing it just before the link returns wastes its parity, and what it leaves out goes in groups.
	sheafGrowth, sheafLaps = 64, 2
	// The groups outside a sheaf get outsideShare times their part of the link, since another link may be doing half of the sheaf's work.
	outsideShare = 4
)

// sentSheaf is a link's sheaf. The control loop owns all but maker, which is the build loop's.
type sentSheaf struct {
	entries []spans.Set // by stream
	labels  []byte
	maker   *sheaf.Maker
	dropped atomic.Bool
	making  bool         // the build loop has steps to take
	made    *sheaf.Sheaf // nil until it has parity to send
	sent    int          // shards
	whole   bool         // as the far end reports
	// outside is the shards that the backlog's other groups lack, and owed is how many they may be sent now.
	outside int
	owed    float64
	lap int // policy.Restarts at the last plan
}

func (s *sentSheaf) covers(g *sentGroup) bool {
	return int(g.cell.Stream) < len(s.entries) && s.entries[g.cell.Stream].Covers(g.cell.Entries())
}

// planSheaf gives up the sheaf if it is of no more use, or if another would be of more, and marks the groups that it covers.
func (r *repairLane) planSheaf() {
	if s := r.sheaf; s != nil {
		laps := &r.backlog.policy.Laps
		newLap := !laps.Repeating() || s.lap != laps.Restarts
		s.lap, s.outside, s.whole = laps.Restarts, 0, false
		for _, g := range r.backlog.groups {
			if g.inLap = g.inLap || newLap && !g.Fresh; g.inLap && !s.covers(g) {
				s.outside += g.Lacks + marginShards*2
			}
		}
		if far := r.far(); far != nil && s.made != nil {
			s.whole = slices.ContainsFunc(far.kept.sheaves, func(p sheafProgress) bool { return p.hash == s.made.Hash && p.whole })
		}
		begun := r.begunSheaf()
		outgrown := s.made != nil && r.belief.outage() && s.outside > s.made.Shards/sheafGrowth && (s.sent > sheafLaps*s.made.Shards || s.sent == 0) &&
			!slices.EqualFunc(s.entries, r.sheafEntries(), slices.Equal)
		if !slices.Equal(s.labels, r.labels) || !r.wantsAny(s.entries) || outgrown && begun == nil || begun != nil && !slices.EqualFunc(s.entries, begun, slices.Equal) || r.spareDisk() < 0 {
			r.dropSheaf()
		}
	}
	for _, g := range r.backlog.groups {
		g.sheaved = r.sheaf != nil && r.sheaf.made != nil && !g.Fresh && r.sheaf.covers(g)
	}
}

// wantsAny reports whether the link may send all of some entries, and has groups for any.
func (r *repairLane) wantsAny(entries []spans.Set) bool {
	for stream, set := range entries {
		if len(set) > 0 && (stream >= len(r.held) || !r.maySend(entry.Outpost(stream)) || len(set.Minus(r.held[stream])) > 0) {
			return false
		}
	}
	return slices.ContainsFunc(r.backlog.groups, (&sentSheaf{entries: entries}).covers)
}

// begunSheaf is the entries of the sheaf that the far end has most of, among those that this link could add to. All senders then pool their parity.
func (r *repairLane) begunSheaf() (entries []spans.Set) {
	if far, most := r.far(), 0; far != nil && !r.belief.outage() {
		for _, p := range far.kept.sheaves {
			if p.parity > most && r.wantsAny(p.entries) {
				entries, most = p.entries, p.parity
			}
		}
	}
	return entries
}

// sheafEntries is the whole blocks of the backlog's oldest groups, as far as they fit a sheaf with room for wrong estimates.
func (r *repairLane) sheafEntries() []spans.Set {
	groups := slices.SortedStableFunc(slices.Values(r.backlog.groups), func(a, b *sentGroup) int { return order{stamp: a.order.stamp}.compare(order{stamp: b.order.stamp}) })
	entries, shards, count := make([]spans.Set, len(r.in)), 0.0, 0
	for _, g := range groups {
		if g.Fresh || g.plain || g.cell.Partial() {
			continue
		}
		if shards, count = shards+r.backlog.shardsIn(g.cell.Size()), count+1; shards > sheaf.MaxShards*3/4 || count > sheaf.MaxMembers/2 {
			break
		}
		entries[g.cell.Stream] = entries[g.cell.Stream].With(g.cell.Entries())
	}
	return entries
}

func (r *repairLane) spareDisk() int64 {
	if r.SpareDisk == nil {
		return maxSheafBytes
	}
	return r.SpareDisk()
}

// wantSheaf begins a sheaf, if there is none and the backlog is worth one.
func (r *repairLane) wantSheaf(now time.Duration) {
	if r.sheaf != nil || !r.sheavesRead || !r.long() || now < r.nextSheaf || r.airtime(r.backlog.bulk) < leastSheaf {
		return
	}
	r.nextSheaf = now + r.timing.round
	s := &sentSheaf{entries: r.begunSheaf(), labels: r.labels, lap: -1}
	if s.entries == nil {
		s.entries = r.sheafEntries()
	}
	var cells []group.Cell
	var size entry.Number
	for stream, set := range s.entries {
		if size += set.Size(); size > sheaf.MaxMembers*entry.Number(r.backlog.grid.Most)*block.Size {
			return
		}
		cells = append(cells, group.Grid{Most: r.backlog.grid.Most}.Cut(group.Track{Stream: entry.Outpost(stream)}, set)...)
	}
	shards := r.backlog.shardsIn(size)
	if r.airtime(int(shards)) < leastSheaf || sheaf.DiskBytes(int64(shards)*int64(r.backlog.shardSize))*3/2 > r.spareDisk() {
		return
	}
	// Members that are about as old are given out together, so that the far end can use them as they come.
	slices.SortStableFunc(cells, func(a, b group.Cell) int {
		return int(float64(a.Entries().First-s.entries[a.Stream][0].First)*1e6/float64(s.entries[a.Stream].Size())) - int(float64(b.Entries().First-s.entries[b.Stream][0].First)*1e6/float64(s.entries[b.Stream].Size()))
	})
	dir := r.FS.PathJoin(r.sheafDir("out"), fmt.Sprint(r.link.To))
	s.maker, r.sheaf = sheaf.NewMaker(r.FS, dir, cells, group.Elsewhere(r.part, r.Runtime.Uint64())), s
	r.makeSheaf(s)
}

func (l *Links) sheafDir(name string) string {
	return l.FS.PathJoin(l.FS.PathDir(l.Dir), "sheaves", name)
}

// makeSheaf has the build loop take the maker's steps, between its other work.
func (r *repairLane) makeSheaf(s *sentSheaf) {
	source := group.Source{Record: recordsOf(r.streams, false), Trailer: s.labels, ShardSize: r.backlog.shardSize, Buffer: &r.groupBuffer}
	var step func()
	step = func() {
		if s.dropped.Load() || r.stopped.Load() {
			return
		}
		more, err := s.maker.Step(source)
		if r.surveying.Hold(int64(cap(r.groupBuffer))); more && err == nil {
			r.building.Post(step)
			return
		}
		made := s.maker.Sheaf
		r.control.Post(func() {
			if s.making = false; err != nil {
				r.sheafFailed(s, err)
			} else if s.made == nil {
				s.made, r.planDue = made, true
			}
		})
	}
	s.making = true
	r.building.Post(step)
}

// sheafFailed leaves the backlog to its groups for a while. Those report any damage to the entries.
func (r *repairLane) sheafFailed(s *sentSheaf, err error) {
	if r.sheaf != s {
		return
	}
	if !errors.Is(err, group.ErrChanged) {
		r.warn("cannot make a sheaf, so a backlog may take longer", "to", r.net().Name(r.link.To), "err", err)
	}
	r.dropSheaf()
	r.nextSheaf, r.planDue = r.now()+r.delay(), true
}

func (r *repairLane) dropSheaf() {
	if s := r.sheaf; s != nil {
		r.sheaf = nil
		s.dropped.Store(true)
		r.building.Post(s.maker.Close)
	}
}

// choose picks what the entries send next: some of a group, or if that is nil and the reason is not Nothing, of the sheaf.
func (r *repairLane) choose(link *policy.Link, now time.Duration) (*sentGroup, policy.Choice) {
	b, s, unsure := &r.backlog, r.sheaf, false
	g, c := b.next(link, now, func(g *sentGroup) bool {
		blind := !g.Fresh && (g.outranked || link.Due || link.Silent && r.Options.SheavesInSilence)
		unsure = unsure || blind && (g.sheaved || s == nil)
		return s != nil && (g.sheaved && (blind || s.whole) || blind && link.Silent && !g.inLap)
	})
	if unsure || c.Reason == policy.Extra {
		r.wantSheaf(now)
	}
	parity := policy.Choice{Reason: policy.Extra, Shards: link.Run}
	if unsure {
		parity.Reason = policy.Needed
	}
	switch {
	case s == nil || s.made == nil || s.whole || !unsure && c.Reason != policy.Extra:
		return g, c
	case g == nil || g.sheaved && c.Reason == policy.Extra:
		return nil, parity
	case g.Fresh || s.owed > 0 || c.Reason.Pressing() && (!link.Silent || g.sheaved):
		return g, c
	}
	return nil, parity
}

// shareWithSheaf counts a run against the part of the link that the groups outside the sheaf get.
func (r *repairLane) shareWithSheaf(g *sentGroup, shards int) {
	switch s := r.sheaf; {
	case s == nil || s.made == nil:
	case g == nil:
		s.sent += shards
		s.owed = min(s.owed+outsideShare*float64(shards)*float64(s.outside)/float64(s.made.Shards), float64(maxRun))
	case !g.Fresh && !g.sheaved && !g.cell.Parcels:
		s.owed = max(s.owed, 0) - float64(shards)
	}
}

func (r *repairLane) sendSheaf(choice policy.Choice) {
	s := r.sheaf
	r.build(func() func() {
		var data []byte
		var places []group.Place
		err := group.ErrChanged
		if !s.dropped.Load() {
			data, places, err = s.maker.Shards(choice.Shards, &r.groupBuffer)
		}
		return func() {
			if err != nil {
				r.sheafFailed(s, err)
				return
			}
			r.enqueue(&pace.Job{Stripe: &stripes.Stripe{Lane: frame.Group, Size: len(data) / len(places), Data: data, Places: places}}, nil, choice, new(policy.Flight))
			if !s.making {
				r.makeSheaf(s)
			}
		}
	})
}
