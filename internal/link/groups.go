package link

import (
	"bytes"
	"errors"
	"math/bits"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/kept"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/policy"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/link/stripes"
	"meridian.example/meridian/internal/storage/block"
)

const (
	// The smallest group has 1/groupSizes of Options.GroupBlocks. One of up to 1/urgentSizes of a link's largest is
	// urgent.
	groupSizes, urgentSizes = 64, 8
	// Groups are made up to mostShrink times smaller, until one of each stream takes at most longestTurn. A weave of Mars's
	// links then has two of each. Smaller groups need more margin, and longer reports (journal/bugs/two-narrow-links.md).
	longestTurn, mostShrink = 4 * time.Minute, 4
	// A link weaves as many groups as take 1/weavesPerDelay of its light time, up to maxWeave. An outage
	// then takes a little from each, which a few extra shards make up for. The price is that the
	// receiver gets them all at once (journal/groups.md).
	weavesPerDelay, maxWeave = 3, 24
	// Under a contact plan it also weaves at most 1/weavesPerPass of its backlog.
	weavesPerPass = 12
	// A run is the shards that are made at once. It is as many as leave in runTicks, within bounds that
	// trade memory against reading the group again for each run of parity.
	runTicks, minRun, maxRun = 3, 16, 512
)

// groupLane is the groups that the far end lacks, in the order in which they should finish.
type groupLane struct {
	groups      []*sentGroup
	groupLabels []byte // that end each of them
	oversize    map[group.Cell]bool
	policy      policy.Policy
	forecast    policy.Forecast
	lastReason  policy.Reason
	cutAt       int  // policy.Repeats at the last cut
	repeating   bool // it has started the backlog over in this silence
	landedBy    *report
	swamped     bool        // a group of this backlog was sent all that it lacked, and got under half
	rested      []spans.Set // by stream: what waited through the last planned gap or blackout
}

type sentGroup struct {
	policy.Group
	cell   group.Cell
	layout *group.Layout // nil until the group has been read. Lacks is then an estimate
	next   int           // the position after the last shard that was made
	order  order
	taken  bool // this link has sent some of it, and so will see it through
}

// begun reports whether the far end has any of the group, or is expected to.
func (g *sentGroup) begun(doubts []policy.Span) bool {
	return g.partlyKept() || g.layout != nil && g.Counted(doubts) > 0
}

// partlyKept reports whether a report has shown any of the group.
func (g *sentGroup) partlyKept() bool { return g.layout != nil && g.Lacks < g.layout.Shards }

func (s *sender) groupShardSize() int { return (s.link.DatagramBytes() - frame.GroupOverhead) &^ 1 }

func (s *sender) estimatedShards(entries entry.Number) int {
	return min(s.ShardsFor(int(s.use.bytesPerEntry()*float64(entries))+1), group.MaxShards)
}

// groupBlocksTo is the most blocks in a group for an outpost. Finality there waits for a group of every stream, so
// groups are smaller if its links are narrow. This uses only the network file, so every sender gets the same answer.
func (l *Links) groupBlocksTo(far entry.Outpost) int {
	const bytesPerBlock = 4.2 * block.Size // journal/catch-up.md
	var fastest int64
	for _, link := range l.Network.Links {
		if link.To == far {
			fastest = max(fastest, link.Rate)
		}
	}
	blockOfEach := pace.Transmission(len(l.in)-1, float64(fastest)/8/bytesPerBlock)
	blocks := l.Options.GroupBlocks
	for blocks > max(l.Options.GroupBlocks/mostShrink, 1) && time.Duration(blocks)*blockOfEach > longestTurn {
		blocks /= 2
	}
	return blocks
}

// largestGroup estimates the shards of a group of the most blocks.
func (s *sender) largestGroup() int {
	return s.estimatedShards(entry.Number(s.groupBlocks * block.Size))
}

func (s *sender) runShards() int {
	shards := min(max(int(runTicks*s.timing.tick/max(s.airtime(1), 1)), minRun), maxRun)
	return 1 << (bits.Len(uint(shards)) - 1)
}

func (s *sender) weave() int {
	span := s.delay() / weavesPerDelay
	if s.schedule.covers(s.link.ID(), s.now()) { // every pass starts with a backlog, whose oldest entries should not wait for the rest
		span = min(span, s.airtime(s.lacking())/weavesPerPass)
	}
	byDelay := span / max(s.airtime(s.largestGroup()), 1)
	// A fast link must also have enough queued to outlast the reading of a group.
	return min(max(min(int(byDelay)+1, s.narrowWeave()), int(s.timing.tick/2/max(s.airtime(maxRun), 1)), 2), maxWeave)
}

// wholeWeave is the shards of the largest backlog that a silent link weaves whole. That pays if it would
// all leave before news of the link can come. But it then all reaches the far end at once, which at 60x needs minutes
// to take it in. So beyond a light time's worth, that must be quick (journal/groups.md).
func (s *sender) wholeWeave() int {
	shard := max(s.airtime(1), 1)
	return min(max(s.takenIn(2*time.Minute), int(s.delay()/shard)), int(s.roundTrip()/shard))
}

// takenIn is about how many shards the far end can take into its streams in some mission time.
func (s *sender) takenIn(d time.Duration) int {
	return s.ShardsFor(int(s.Options.Intake * s.Network.Wall(d).Seconds()))
}

func (s *sender) sendable(g *sentGroup) bool {
	stream := g.cell.Stream
	return bytes.Equal(s.labels, s.groupLabels) && s.maySend(stream) &&
		s.held[stream].Covers(g.cell.Entries()) && !s.farHolds(stream).Covers(g.cell.Entries())
}

// regroup cuts the unsent part of each stream into groups, and then what is overdue of the rest, by stream.
// It returns the entries that are in any group. A group that has begun keeps its cell. The others may join into larger ones.
func (s *sender) regroup(unsent []selection, unsure []spans.Set) (grouped []spans.Set) {
	grouped = make([]spans.Set, len(s.in))
	idle, doubts := map[group.Cell]*sentGroup{}, s.doubts()
	// Joining groups gives up what has arrived of them. So it waits until all is about to be sent again anyway, on
	// a link that seems dark. One that is only unheard is probably lit, and joins them only to keep their number down.
	afresh := s.cutAt != s.policy.Repeats && (s.belief.outage() || len(s.groups) > kept.MaxGroups/2)
	s.cutAt, s.repeating = s.policy.Repeats, s.repeating || s.cutAt != s.policy.Repeats
	s.groups = slices.DeleteFunc(s.groups, func(g *sentGroup) bool {
		if !s.sendable(g) {
			return true
		}
		// The oldest entries keep their cell too, if it would otherwise change with every entry that their stream gains.
		oldest := g.cell.Partial() && g.layout != nil && g.cell.Entries().First <= s.farHolds(g.cell.Stream).Prefix()+1
		// The newest don't join. The link may be back, and live entries that it has lost must not wait for a large group.
		joins := afresh && !g.partlyKept() && s.ages.held[0][g.cell.Stream].Covers(g.cell.Entries())
		if (joins || !g.begun(doubts)) && !oldest {
			idle[g.cell] = g
			return true
		}
		grouped[g.cell.Stream] = append(grouped[g.cell.Stream], g.cell.Entries())
		return false
	})
	if !bytes.Equal(s.labels, s.groupLabels) || len(s.groups)+len(idle) == 0 && len(unsent) == 0 {
		s.groupLabels, s.oversize = s.labels, nil
	}
	grid := group.Grid{Least: max(s.Options.GroupBlocks/groupSizes, 1), Most: s.groupBlocks, Oversize: s.oversize}
	portions := slices.Repeat([]portion{{to: 1}}, len(s.in))
	add := func(stream entry.Outpost, cells []group.Cell) {
		for _, cell := range cells {
			g := idle[cell]
			if g == nil {
				g = s.newGroup(cell)
			}
			s.groups, grouped[stream] = append(s.groups, g), append(grouped[stream], cell.Entries())
		}
		grouped[stream] = spans.Of(grouped[stream]...)
	}
	for stream := range grouped {
		grouped[stream] = spans.Of(grouped[stream]...)
	}
	for _, sel := range unsent {
		stream := sel.stream
		portions[stream] = sel.portion
		add(stream, grid.Cut(stream, grid.Widen(sel.entries).Within(s.held[stream]).Minus(grouped[stream])))
		add(stream, grid.CutRest(stream, s.overdueRuns(stream, unsure[stream].Minus(grouped[stream]))))
	}
	for _, g := range s.groups {
		g.Urgent = g.Urgent && !afresh && !s.waited(g.cell) || s.urgent(g.cell)
	}
	s.sortGroups(portions)
	return grouped
}

// urgent reports whether a cell may hold entries that the live lane has lost. Those make small cells, or lie
// within Options.GroupBlocks of their stream's end.
func (s *sender) urgent(c group.Cell) bool {
	newest := s.held[c.Stream].Prefix() < c.Entries().First+entry.Number(s.Options.GroupBlocks*block.Size)
	return c.Blocks() <= s.groupBlocks/urgentSizes || newest && !s.waited(c)
}

// waited reports whether all of a cell waited through a planned gap or a blackout, and so was never live.
func (s *sender) waited(c group.Cell) bool {
	return s.rested != nil && s.rested[c.Stream].Covers(c.Entries())
}

func (s *sender) newGroup(cell group.Cell) *sentGroup {
	return &sentGroup{cell: cell, Group: policy.Group{Lacks: s.estimatedShards(cell.Size())}}
}

// landGroups gives the groups what a new report says of them.
func (s *sender) landGroups(now time.Duration) {
	if s.state == silent {
		// No report that may yet come could show these as still on their way.
		tooOld := now - 2*max(s.delay(), farthest) - s.timing.slack
		for _, g := range s.groups {
			g.Flights = slices.DeleteFunc(g.Flights, func(f *policy.Flight) bool { return f.Start >= s.entered && f.End < tooOld })
		}
	}
	far := s.far()
	if far == s.landedBy || far == nil || far.kept.age >= maxAge || len(s.groups) == 0 {
		return
	}
	s.landedBy = far
	landed := s.arrivedBy(far, now) - far.kept.age - 2*s.link.Jitter - s.timing.tick
	if h, _ := far.inboundState(s.Home); !h.lit {
		landed -= h.lasted // the delay may have grown since, and what left later may yet arrive
	}
	lacks := far.kept.byHash()
	for _, g := range s.groups {
		underWay := slices.ContainsFunc(g.Flights, func(f *policy.Flight) bool { return f.End >= landed })
		switch {
		case g.layout == nil:
		case far.held[g.cell.Stream].Covers(g.cell.Entries()) || lacks(g.layout.Name) == 0:
			g.Report(0, landed)
		case s.long() || !underWay: // a short link's report has some of the shards in flight, which would count twice
			s.swamped = s.swamped || !underWay && g.Counted(s.doubts()) >= float64(g.Lacks) && lacks(g.layout.Name) > g.Lacks/2
			g.Report(lacks(g.layout.Name), landed)
		}
	}
}

// hasRoom reports whether the link has nothing surer to send than extra copies.
func (s *sender) hasRoom() bool {
	return s.lastReason == policy.Nothing || s.lastReason == policy.Extra
}

// starved reports whether a long link has a backlog and delivers so little that live stripes would take
// much of it. Live entries then wait a while to fill a small group, which takes half the bytes.
func (s *sender) starved() bool {
	const starvingLoss = 0.75
	loss := s.loss().Rate
	return s.long() && loss > starvingLoss && s.airtime(int(float64(s.lacking())/(1-loss))) > s.delay()/batchesPerDelay
}

// lacking is the shards that the far end lacks of all groups, by its last report.
func (s *sender) lacking() (shards int) {
	for _, g := range s.groups {
		shards += g.Lacks
	}
	return shards
}

// policyLink is what the policy may know of the link.
func (s *sender) policyLink(now time.Duration) policy.Link {
	forecast := s.forecast.Follow(s.loss(), s.roundTrip(), now)
	forecast.Rate = max(forecast.Rate, s.trialLoss())
	return policy.Link{
		Loss: forecast, Reported: s.loss(), Unsettled: s.unsettled, Delay: s.delay(),
		WholeWeave: s.wholeWeave(), Silences: s.doubts(), Silent: s.state == silent,
		Outage: s.lastOutage(), Unseen: s.unseen, Extras: s.long(), Weave: s.weave(), Run: s.runShards(),
	}
}

// feedGroups has the next run of shards made, if the weave has room for it.
func (s *sender) feedGroups(now time.Duration) {
	link := s.policyLink(now)
	if int(s.paced.Runs.Load()) >= link.Weave {
		return
	}
	ruled := make([]*policy.Group, len(s.groups))
	for i, g := range s.groups {
		ruled[i] = &g.Group
	}
	s.paced.RunGap.Store(int64(s.runGap(ruled, link)))
	choice := s.policy.Next(ruled, link, now)
	if s.lastReason = choice.Reason; choice.Reason == policy.Nothing {
		return
	}
	switch g := s.groups[choice.Group]; {
	case s.cutAt != s.policy.Repeats:
		s.planDue = true
	case choice.Reason == policy.Extra && s.paced.Runs.Load() > 1: // it would slow the last runs that are needed
	case !s.sendable(g):
		s.groups = slices.DeleteFunc(s.groups, func(g *sentGroup) bool { return !s.sendable(g) })
		s.feedGroups(now)
	case g.layout == nil:
		s.survey(g)
	default:
		s.sendRun(g, choice, link)
	}
}

// runGap spreads a small backlog over a round trip, on a short link that has dropped most of it. A link that is
// far slower than stated takes only a queue's worth from each burst. On a long one, extras fill that time.
func (s *sender) runGap(groups []*policy.Group, link policy.Link) time.Duration {
	if s.swamped = s.swamped && len(groups) > 0; !s.swamped || s.long() {
		return 0
	}
	return s.roundTrip() / time.Duration(max(link.Need(groups), 1))
}

func (s *sender) source() group.Source {
	streams := s.streams
	record := func(dst []byte, stream entry.Outpost, first, last entry.Number) ([]byte, entry.Number, error) {
		return streams.AppendPiece(append(dst, tagPiece), stream, first, last)
	}
	return group.Source{Record: record, Trailer: s.labels, ShardSize: s.groupShardSize(), Buffer: &s.groupBuffer}
}

// survey reads a group for its name and size.
func (s *sender) survey(g *sentGroup) {
	source := s.source()
	s.build(func() func() {
		layout, err := source.Survey(g.cell)
		return func() {
			if s.dropIfUnread(g, err) {
				return
			}
			s.use.observe(g.cell.Size(), layout.Bytes())
			g.layout, g.Lacks = layout, layout.Shards
			if far := s.far(); far != nil {
				g.Lacks = far.kept.byHash()(layout.Name)
			}
			if g.Lacks < layout.Shards { // someone has sent the data, and perhaps parity from the usual places
				g.next = layout.Shards + 1 + int(s.Runtime.Uint64()%(1<<15))
			}
		}
	})
}

// dropIfUnread forgets a group that could not be read. The next plan cuts its entries afresh.
func (s *sender) dropIfUnread(g *sentGroup, err error) bool {
	switch {
	case err == nil:
		return false
	case errors.Is(err, group.ErrOversize):
		if s.planDue = true; s.oversize == nil {
			s.oversize = map[group.Cell]bool{}
		}
		s.oversize[g.cell] = true
	case errors.Is(err, group.ErrChanged):
		s.planDue = true
	default:
		s.damaged(err)
	}
	s.groups = slices.DeleteFunc(s.groups, func(other *sentGroup) bool { return other == g })
	return true
}

func (s *sender) sendRun(g *sentGroup, choice policy.Choice, link policy.Link) {
	if !g.begun(link.Silences) {
		g.next = 0 // nothing is thought to have arrived, and data costs a tenth as much to make as parity
	}
	source, layout := s.source(), g.layout
	run := layout.NextRun(g.next, choice.Shards, s.part)
	s.build(func() func() {
		shards, err := source.Shards(layout, run)
		return func() {
			if s.dropIfUnread(g, err) {
				return
			}
			f := g.Sent(choice, link, run.Count, s.now())
			g.next = run.First + run.Count
			st := &pace.Job{Stripe: &stripes.Stripe{Lane: frame.Group, Size: len(shards) / run.Count, Data: shards, Group: layout.Name, First: run.First}}
			st.Sent = func(left policy.Span, shards int) {
				f.Span, f.Shards = left, shards
				s.backlogLeft()
			}
			s.paced.Enqueue(st)
			s.restIfDark(st)
		}
	})
}

// groupsUnderWay estimates how many of the groups' entries have arrived or will.
func (s *sender) groupsUnderWay() (entries uint64) {
	arrives, doubts := 1-s.loss().Rate, s.doubts()
	for _, g := range s.groups {
		if g.layout != nil {
			short := max(float64(g.Lacks)-arrives*g.Counted(doubts), 0)
			entries += uint64((1 - short/float64(g.layout.Shards)) * float64(g.cell.Size()))
		}
	}
	return entries
}
