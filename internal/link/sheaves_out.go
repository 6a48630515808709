package link

import (
	"cmp"
	"errors"
	"fmt"
	"math"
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
	sheafGrowth, sheafLaps = 8, 2
	// In that silence each group outside the sheaf gets outsideCopies of what it needs for each copy of the sheaf, in outsideSteps.
	// So they are whole when it is, whenever the link returns. Beyond maxOutside they are joined, once in each copy.
	outsideCopies, outsideSteps, maxOutside = 1.25, 16, 256
	// Otherwise their extras get 1/outsideExtras of what the sheaf does.
	outsideExtras = 32
	// Beyond sheafLoss, groups get their extras in place of a sheaf. Most of what they have is then their own parity, which is no help to one.
	sheafLoss = 2.0 / 3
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
	// outside is the shards that the backlog's other groups lack, and owed is how many extras those may have now.
	outside   int
	owed      float64
	spareTill time.Duration // the link counts as having room to spare
	joinedAt  int           // sent, when they were last joined
}

func (s *sentSheaf) covers(g *sentGroup) bool {
	return int(g.cell.Stream) < len(s.entries) && s.entries[g.cell.Stream].Covers(g.cell.Entries())
}

// planSheaf gives up the sheaf if it is of no more use, or if another would be of more, and marks the groups that it covers.
func (r *repairLane) planSheaf() {
	if s := r.sheaf; s != nil {
		r.weighSheaf(s)
		if !slices.Equal(s.labels, r.labels) || !r.wantsAny(s.entries) || r.spareDisk() < 0 || s.made != nil && !r.fitsFarEnd(s.made.Shards) || r.superseded(s) {
			r.dropSheaf()
			r.backlog.joinSoon()
		}
	}
	outranked, woven := 0, 0
	for _, g := range r.backlog.groups {
		g.sheaved = r.sheaf != nil && r.sheaf.made != nil && !g.Fresh && r.sheaf.covers(g)
		if g.outranked && !g.Fresh {
			outranked += g.Lacks
		}
		if g.woven {
			woven += g.Lacks
		}
	}
	r.woven = 2*woven > r.backlog.bulk
	r.lesser = r.backlog.bulk >= r.wholeWeave() && 2*outranked > r.backlog.bulk
}

// weighSheaf counts the groups outside the sheaf, and takes the far end's word on it.
func (r *repairLane) weighSheaf(s *sentSheaf) {
	b := &r.backlog
	groups := 0
	s.outside = 0
	for _, g := range b.groups {
		if !g.Fresh && !s.covers(g) {
			groups, s.outside = groups+1, s.outside+g.Lacks
		}
	}
	if s.made != nil && groups > maxOutside && s.sent > s.joinedAt+s.made.Shards {
		s.joinedAt = s.sent
		b.joinSoon()
	}
	if s.made != nil { // the groups that it covers may never be read by themselves
		b.entries, b.bytes = float64(s.made.Size()), float64(s.made.Shards*s.made.ShardSize)
		s.whole = r.far() != nil && slices.ContainsFunc(r.far().kept.sheaves, func(p sheafProgress) bool { return p.hash == s.made.Hash && p.whole })
	}
}

// superseded reports whether the far end has more of another sheaf, or the backlog has outgrown this one in a blackout.
func (r *repairLane) superseded(s *sentSheaf) bool {
	other := r.begunSheaf()
	if s.made != nil && r.belief.outage() && s.outside > s.made.Shards/sheafGrowth && (s.sent == 0 || s.sent > sheafLaps*s.made.Shards) {
		other = r.sheafEntries()
	}
	return other != nil && !slices.EqualFunc(s.entries, other, slices.Equal)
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
	groups := slices.SortedStableFunc(slices.Values(r.backlog.groups), func(a, b *sentGroup) int { return cmp.Compare(a.order.stamp, b.order.stamp) })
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

// fitsFarEnd reports whether the far end has room for a sheaf of some shards, and for as much parity.
func (r *repairLane) fitsFarEnd(shards int) bool {
	return r.far() == nil || 2*int64(shards)*int64(r.Size) <= maxSheafBytes-r.far().kept.cramped
}

func (l *Links) spareDisk() int64 {
	if l.SpareDisk == nil {
		return math.MaxInt64
	}
	return l.SpareDisk()
}

// wantSheaf begins a sheaf, if there is none and the backlog is worth one.
func (r *repairLane) wantSheaf(now time.Duration) {
	if r.sheaf != nil || !r.sheavesRead || !r.long() || now < r.nextSheaf || r.airtime(r.backlog.bulk) < leastSheaf {
		return
	}
	r.nextSheaf = now + r.timing.round
	s := &sentSheaf{entries: r.begunSheaf(), labels: r.labels}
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
	if r.airtime(int(shards)) < leastSheaf || !r.fitsFarEnd(int(shards*1.1)) || sheaf.DiskBytes(int64(shards)*int64(r.backlog.shardSize))*3/2 > r.spareDisk() {
		return
	}
	// Members that are about as old are given out together, so that the far end can use them as they come.
	age := func(c group.Cell) uint64 {
		set := s.entries[c.Stream]
		return uint64(set.UpTo(c.Entries().First).Size()) << 16 / uint64(set.Size())
	}
	slices.SortStableFunc(cells, func(a, b group.Cell) int { return cmp.Compare(age(a), age(b)) })
	dir := r.FS.PathJoin(r.sheafDir("out"), fmt.Sprint(r.link.To))
	s.maker, r.sheaf = sheaf.NewMaker(r.FS, dir, cells, group.Elsewhere(r.part, r.Runtime.Uint64())), s
	r.makeSheaf(s)
}

func (l *Links) sheafDir(name string) string {
	return l.FS.PathJoin(l.beside(sheavesDir), name)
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
	b, s := &r.backlog, r.sheaf
	ready := s != nil && s.made != nil
	if link.Silent && r.lesser {
		if r.wantSheaf(now); ready && !s.whole {
			return r.chooseInSilence(*link, now)
		}
	}
	unsure := false
	g, c := b.next(link, now, func(g *sentGroup) bool {
		blind := !link.Silent && !g.Fresh && !r.woven && (g.outranked || link.Due)
		unsure = unsure || blind && (g.sheaved || !ready)
		return ready && g.sheaved && (blind || s.whole && !link.Silent)
	})
	if !unsure && (c.Reason != policy.Extra || link.Reported.Rate > sheafLoss || r.woven || link.Silent && s == nil) {
		return g, c
	}
	if r.wantSheaf(now); !ready || s.whole || c.Reason.Pressing() {
		return g, c
	}
	if s.owed > 0 {
		if g, c := b.next(link, now, func(g *sentGroup) bool { return g.sheaved || g.outranked && !g.Fresh }); g != nil {
			return g, c
		}
	}
	if c = (policy.Choice{Reason: policy.Extra, Shards: link.Run}); unsure {
		c.Reason = policy.Needed
	} else {
		s.spareTill = now + r.delay()
	}
	return nil, c
}

// chooseInSilence takes the place of laps on a lesser link.
func (r *repairLane) chooseInSilence(link policy.Link, now time.Duration) (*sentGroup, policy.Choice) {
	link.Silent = false
	if g, c := r.backlog.next(&link, now, func(g *sentGroup) bool { return !g.Fresh }); g != nil {
		return g, c
	}
	copies := outsideCopies * float64(r.sheaf.sent) / float64(r.sheaf.made.Shards)
	for _, g := range r.backlog.groups {
		if g.woven = false; g.Fresh || g.sheaved {
			continue
		}
		if whole := link.Whole(&g.Group); g.pacing.due(copies) && whole > 0 {
			return g, policy.Choice{Reason: policy.Needed, Shards: min(int(math.Ceil(whole/outsideSteps)), link.Run)}
		}
	}
	if g, c := r.alone.next(r.backlog.groups, &link); g != nil {
		return g, c
	}
	return nil, policy.Choice{Reason: policy.Needed, Shards: link.Run}
}

// pacing keeps a group in step with the copies of a sheaf.
type pacing struct {
	// paid is the sheaf's copies that the group has matched, or 0. sent is its own since it was cut.
	paid, sent float64
}

func (p *pacing) due(copies float64) bool {
	if p.paid == 0 || math.Abs(p.paid-copies) > 1 { // the group is new, or was last in step with another sheaf
		p.paid = max(math.Floor(copies*outsideSteps), 1) / outsideSteps // or else one that is cut afresh as it grows would never be due
	}
	return (copies-p.paid)*outsideSteps >= 1
}

// count takes a share of a copy. The first goes faster, since the link may have returned while the entries were fresh or in other groups.
func (p *pacing) count(share float64) {
	const rush = 3
	if p.paid == 0 {
		return
	}
	if p.sent += share; p.sent <= 1 {
		share /= rush
	}
	p.paid += share
}

// shareWithSheaf counts a run against the extras of the groups outside the sheaf.
func (r *repairLane) shareWithSheaf(g *sentGroup, reason policy.Reason, shards int) {
	switch s := r.sheaf; {
	case s == nil:
	case g == nil:
		s.sent, s.owed = s.sent+shards, min(s.owed+float64(shards)/outsideExtras, 1)
	case reason == policy.Extra && !g.sheaved && !g.cell.Parcels:
		s.owed -= float64(shards)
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
