package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/status"
)

// In mission time.
const (
	// backlogsEvery is how often a replica looks for outposts that are far behind.
	backlogsEvery = 10 * time.Second
	// reportSlack allows for commits and reports, beyond light time.
	reportSlack = 30 * time.Second
)

// worthAdvising is how many overdue entries call for advices, however many accounts there are. It is 30 s of
// the reference load, so that one lost stripe doesn't start them.
const worthAdvising = 12_000

// backlogs reads from the other outposts' reports what steps need for writing advices (R15). Followers do
// so too, so that a new leader knows at once. A wrong choice of who is behind costs only time or bytes.
type backlogs struct {
	place
	state *state
	links linkReports
	reads readChecker

	latest *atomic.Pointer[backlogView]
}

// backlogView is what the reports said after one closing. heard and behind have a bit for each outpost.
type backlogView struct {
	lastClosing, heard, behind uint64
	seconded                   entry.Number
	confirmed                  []entry.Stamp
	// parcels is by destination: how far it has this outpost's parcels without a gap.
	parcels []entry.Number
	// told says that a step has had confirmed.
	told atomic.Bool
}

// fill adds what is known to a step, with the chunks and parcels that the links have brought.
func (b *backlogs) fill(step *ledger.Step, in *link.Inbound, own *ledger.Summary) {
	step.Behind = own.Behind // until there is news of them
	if v := b.latest.Load(); v != nil && v.lastClosing == step.LastClosing {
		step.Behind, step.Seconded = b.nearest(v.behind|own.Behind&^v.heard), v.seconded
		if step.Behind != 0 || own.Format >= ledger.Format7 && !v.told.Swap(true) { // the advices' horizon rises by them
			step.Confirmed = v.confirmed
		}
		if own.Roster.Leaving.Has(b.home) && own.Format >= ledger.Format7 {
			step.Reported = v.parcels
		}
	}
	if own.Format >= ledger.Format7 { // or else the links offer them again
		step.Parcels = in.Parcels
	}
	for _, c := range in.Advices {
		if c.Through > own.Final.Stamp {
			step.Advices = append(step.Advices, c.Encoded)
		}
	}
}

// look reads the reports again. It may read entries from disk.
func (b *backlogs) look() {
	l := b.state.ledger.Load()
	if l == nil {
		return
	}
	own, links := l.Summary(), b.links.Status()
	if len(own.Usable) != len(links.Network.Outposts) { // the roster is growing
		return
	}
	v := &backlogView{lastClosing: own.Closings.ID(), confirmed: make([]entry.Stamp, len(own.Usable)), parcels: make([]entry.Number, len(own.Usable))}
	for _, heard := range links.Outposts {
		from := heard.Peer.From
		if v.heard |= 1 << from; heard.Peer.Recovering || (own.Roster.Vacant | own.Roster.Left).Has(from) {
			continue
		}
		for _, held := range heard.Peer.Parcels {
			if held.Stream == b.home && heard.Peer.ParcelsClosing == v.lastClosing {
				v.parcels[from] = spans.Set(held.Numbers).Prefix()
			}
		}
		// A report that has outlasted a restart has no status. It may be the last before weeks of darkness.
		if peer, err := b.readStatus(heard.Peer.Data, len(own.Usable)); err == nil {
			if peer.Answer.Halted || peer.Roster.Aside || peer.Answer.LastClosing != v.lastClosing {
				continue
			}
			v.confirmed[from] = max(peer.Cleared, peer.FinalThrough, 1)
			if held := peer.Held[b.home]; held > v.seconded && held <= own.View.Count(b.home) {
				if chain, err := status.ChainOf(own.View, b.home, held); b.reads.Check(err) == nil && chain == peer.Chains[b.home] {
					v.seconded = held
				}
			}
		}
		// Entries may be on their way for a round trip. If the outpost has gone silent, they are more likely lost.
		back, onTheirWay := min(links.Network.LightTime(from, b.home), network.MaxDelay), time.Duration(0)
		if heard.Age < back+reportSlack {
			onTheirWay = min(links.Network.LightTime(b.home, from), network.MaxDelay) + back
		}
		if far, err := farBehind(own, from, heard.Held, onTheirWay); b.reads.Check(err) == nil && far {
			v.behind |= 1 << from
		}
	}
	for o := range entry.Outpost(len(own.Usable)) {
		if o != b.home && v.heard&(1<<o) == 0 && !own.Roster.Vacant.Has(o) && b.neverHeard(own, o) {
			if far, err := b.darkSinceGenesis(own, o, links.Network); b.reads.Check(err) == nil && far {
				v.behind |= 1 << o
			}
		}
	}
	b.latest.Store(v)
}

// darkSinceGenesis is farBehind for an outpost that has sent no report yet, and so is only known to hold the openings.
func (b *backlogs) darkSinceGenesis(own *ledger.Summary, o entry.Outpost, known *network.Network) (far bool, err error) {
	held := make([]entry.Number, len(own.Usable))
	for s := range held {
		if held[s], err = own.View.CountAt(entry.Outpost(s), b.openingsEnd()); err != nil {
			return false, err
		}
	}
	return farBehind(own, o, held, min(known.LightTime(b.home, o), network.MaxDelay)+min(known.LightTime(o, b.home), network.MaxDelay))
}

// farBehind reports whether an advice would be smaller than the overdue entries that it could sum up.
func farBehind(own *ledger.Summary, to entry.Outpost, held []entry.Number, onTheirWay time.Duration) (bool, error) {
	due := min(entry.Stamp(own.Reading.Add(-onTheirWay-reportSlack)), slices.Min(slices.Delete(own.Roster.Bounds(slices.Clone(own.Usable)), int(to), int(to)+1)))
	var overdue entry.Number
	for s := range entry.Outpost(len(held)) {
		if s == to || held[s] >= own.View.Count(s) || own.View.StampNear(s, held[s]+1) > due {
			continue
		}
		count, err := own.View.CountAt(s, due)
		if err != nil {
			return false, err
		}
		overdue += max(count, held[s]) - held[s]
	}
	return overdue > entry.Number(min(own.Accounts/len(held), worthAdvising)), nil
}

// nearest keeps those of the outposts that are behind which this one reaches through no others but
// them. An outpost that is not behind holds the same backlog, so it writes the advices for those beyond it.
func (b *backlogs) nearest(behind uint64) (reached uint64) {
	for before := ^reached; reached != before; {
		before = reached
		for _, l := range b.Network().Links {
			if (reached|1<<b.home)&(1<<l.From) != 0 {
				reached |= behind & (1 << l.To)
			}
		}
	}
	return reached
}
