package link

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/storage/block"
)

const (
	// Groups are made up to mostShrink times smaller, until one of each stream takes at most longestTurn. A weave of Mars's
	// links then has two of each. Smaller groups need more margin, and longer reports (journal/bugs/two-narrow-links.md).
	longestTurn, mostShrink = 4 * time.Minute, 4
	// A link weaves as many groups as take 1/weavesPerDelay of its light time, up to maxWeave. An outage
	// then takes a little from each, which a few extra shards make up for. The price is that the
	// receiver gets them all at once (journal/groups.md).
	weavesPerDelay, maxWeave = 3, 24
	// Under a contact plan it also weaves at most 1/weavesPerPass of its backlog.
	weavesPerPass = 12
)

// groupBlocksTo is the most blocks in a group for an outpost. Finality there waits for a group of every stream, so
// groups are smaller if its links are narrow. This uses only the network file, so every sender gets the same answer.
func (l *Links) groupBlocksTo(far entry.Outpost) int {
	const bytesPerBlock = 4.2 * block.Size // journal/catch-up.md
	var fastest int64
	for _, link := range l.net().Links {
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

// weave is how many groups are sent at once.
func (r *repairLane) weave() int {
	span := r.delay() / weavesPerDelay
	if r.schedule.covers(r.link.ID(), r.now()) { // every pass starts with a backlog, whose oldest entries should not wait for the rest
		span = min(span, r.airtime(r.backlog.bulk)/weavesPerPass)
	}
	largest := min(r.ShardsFor(int(r.backlog.bytesPerEntry()*float64(r.backlog.grid.Most*block.Size))), group.MaxShards)
	groups := min(int(span/max(r.airtime(largest), 1))+1, r.narrowWeave(largest))
	// A fast link must also have enough queued to outlast the reading of a group.
	return min(max(groups, int(r.timing.tick/2/max(r.airtime(maxRun), 1)), 2), maxWeave)
}

// narrowWeave is the most groups of some shards to weave as a backlog ends. Woven groups reach the far end together, and
// it takes in one weave while the next, a little smaller, arrives. At real speed it takes in any weave at once.
func (r *repairLane) narrowWeave(shards int) int {
	// The last weave ends almost at once, so the catch-up is longer by as long as that takes to take in.
	const lastIntake = 15 * time.Second
	const least = 4 // each narrower weave delays the extra shards of the others (journal/catch-up.md)
	if r.state == silent || r.flapping() {
		return maxWeave
	}
	unsent := 0
	for _, g := range r.backlog.groups {
		if !g.Fresh && g.order.pass == 0 && g.Counted(r.outlook.Dark) < float64(g.Lacks) {
			unsent++
		}
	}
	return max(unsent/3, least, r.takenIn(lastIntake)/shards)
}

// wholeWeave is the shards of the largest backlog that a silent link weaves whole. That pays if it would
// all leave before news of the link can come. But it then all reaches the far end at once, which at 60x needs minutes
// to take it in. So beyond a light time's worth, that must be quick (journal/groups.md).
func (r *repairLane) wholeWeave() int {
	if !r.long() {
		return 0
	}
	shard := max(r.airtime(1), 1)
	return min(max(r.takenIn(2*time.Minute), int(r.delay()/shard)), int(r.roundTrip()/shard))
}

// takenIn is about how many shards the far end can take into its streams in some mission time.
func (r *repairLane) takenIn(d time.Duration) int {
	return r.ShardsFor(int(r.Options.Intake * r.Network.Wall(d).Seconds()))
}
