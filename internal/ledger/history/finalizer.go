package history

import (
	"cmp"
	"fmt"

	"meridian.example/meridian/internal/base/entry"
)

// Tip is the end of the final history: all that a snapshot needs of it.
type Tip struct {
	Point
	// Balances is the latest stored set of balances. Snapshots know it by the name in the tag.
	Balances BalanceSet `json:"Sheet"`
	// SamplePages is the length of the file of samples.
	SamplePages int64 `json:",omitempty"`
	// Rewinds counts the times that the history has moved back. It names the archive's files.
	Rewinds uint64 `json:",omitempty"`
	// Narrower has an item for each time that the roster has grown.
	Narrower []Width `json:",omitempty"`
}

// Step is the result of extending the history.
type Step struct {
	Tip Tip
	// Moves is valid until the step after the next.
	Moves *Moves
	// Dated is the step's entries that have a release time, in order.
	Dated []Dated
	// More means that the step stopped at its limit, short of the frontier.
	More bool
	// Fault is set if an entry would break a promise, which only a fork or a bug elsewhere can
	// cause. The step then adds nothing, and the Finalizer must not be used again.
	Fault string
}

// finalAtOnce is how many entries are merged and summed at a time. They stay in the first-level cache.
const finalAtOnce = 256

// Finalizer extends the final history, one step at a time.
//
// One thread merges and lists the moves, so what it lists them in stays in its cache for a whole step. Spare
// threads decode ahead of it, also between steps, and hash behind it. It does itself whatever no
// thread is spare for.
type Finalizer struct {
	// PageBalances is set between steps, once the outpost is in format 5.
	PageBalances bool
	// ChecksOrder is set likewise from format 7 on. An entry that sorts before the tip is then a Fault.
	ChecksOrder bool

	archive *Archive
	spare   Spare
	tip     Tip
	tally   *tally
	merge   *Merge
	before  Balances
	lister  Lister
	dated   []Dated
	// sampled is the counts of the last sample, or nil until that has been read.
	sampled  []entry.Number
	parallel func(n int, f func(i int))
	// hashing has the use of the tally's hasher until it has been waited for.
	hashing lots
}

// NewFinalizer resumes at tip, given the balances there. The caller must settle each step in those before it takes the next.
func NewFinalizer(archive *Archive, tip Tip, balances Balances, spare Spare, parallel func(n int, f func(i int))) *Finalizer {
	f := &Finalizer{archive: archive, spare: spare, parallel: parallel, tip: tip, before: balances, tally: tip.tally(), hashing: lots{spare: spare}}
	f.lister.Begin(balances, parallel)
	return f
}

// Advance makes up to limit entries final, none of them above frontier. If those touch at most a
// quarter as many accounts, it takes up to further more, which then add few moves.
func (f *Finalizer) Advance(streams Streams, frontier entry.Stamp, limit, further int) (Step, error) {
	var err error
	if f.merge == nil {
		f.merge, err = NewMerge(streams, f.tip.Counts, f.spare)
	} else {
		err = f.merge.Follow(streams)
	}
	if err != nil {
		return Step{}, err
	}
	if s, head := f.merge.next(); f.ChecksOrder && head < f.tip.Stamp && head <= frontier {
		return Step{Tip: f.tip, Fault: fmt.Sprintf("entry %d of stream %d sorts before the end of the final history", f.tip.Counts[s]+1, s)}, nil
	}
	before, end := f.tip, f.tip.Position+entry.Position(limit)
	var fault string
	for f.dated = nil; len(f.dated) < datedPerStep; {
		var lot entry.Packed
		if lot, fault, err = f.fillLot(frontier, end); fault != "" || err != nil || len(lot) == 0 {
			break
		}
		if err = f.hashLot(lot); err != nil {
			break
		}
		if f.tally.at.Position == end && further > 0 && f.lister.namesAtMost(limit/4) {
			end, further = end+entry.Position(further), 0
		}
	}
	if err == nil && f.lister.overdraws(f.before) { // it comes before any fault at which the step stopped
		fault, err = nameOverdraft(streams, before.Counts, f.before)
	}
	moves := f.lister.Take()       // while the last lots are hashed
	if err == nil && fault == "" { // before the merge, it would wait for the last step to be installed
		err = f.sampleIfDue(streams)
	}
	if err = cmp.Or(f.hashing.wait(), err); err != nil {
		return Step{}, err
	} else if fault != "" {
		return Step{Tip: before, Fault: fault}, nil
	}
	if f.tally.at.Position != f.tip.Position {
		f.tip.Point = f.tally.point()
	}
	return Step{Tip: f.tip, Moves: moves, Dated: f.dated, More: f.merge.Head() <= frontier}, nil
}

// fillLot merges and settles the next lot, which ends by the archive's next point.
func (f *Finalizer) fillLot(frontier entry.Stamp, end entry.Position) (lot entry.Packed, fault string, err error) {
	at, every := &f.tally.at.Position, f.archive.options.PointEvery
	end = min(end, (*at/every+1)*every)
	for lot = f.hashing.space(); fault == "" && len(lot) < lotBytes; {
		start, n := len(lot), 0
		if lot, n, err = f.merge.Append(lot, frontier, int(min(end-*at, finalAtOnce))); err != nil || n == 0 {
			return lot, "", err
		}
		f.tally.follow(f.merge, n)
		fault = f.settle(lot[start:])
	}
	return lot, fault, nil
}

// hashLot has a lot hashed, and the point at its end stored if one is due.
func (f *Finalizer) hashLot(lot entry.Packed) error {
	p, due := Point{}, f.tally.at.Position%f.archive.options.PointEvery == 0
	if due {
		p = f.tally.unhashed()
		if err := f.storeBalances(); err != nil {
			return err
		}
	}
	balances := f.tip.Balances
	f.hashing.add(lot, func() error {
		if f.tally.hasher.Write(lot); !due {
			return nil
		}
		p.Digest = marshal(f.tally.hasher)
		return f.archive.putPoint(p, balances)
	})
	return nil
}

// settle moves the money of the entries that were merged last, and stops at the first one that is unsound.
func (f *Finalizer) settle(entries entry.Packed) (fault string) {
	streams := len(f.tip.Counts)
	for {
		if entries = entries[f.lister.addPayments(entries, f.tally.at.Gross, streams):]; len(entries) == 0 {
			return ""
		}
		h := entries.First()
		if h.Amount() < 0 || int(h.To().Home()) >= streams || !h.From().None() && h.From().Home() != h.Stream() {
			return f.name(entries) + " is one that its outpost may not make"
		}
		if f.lister.add(entries) {
			return f.name(entries) + overdraws
		}
		if f.tally.count(h); entries.FirstHasRelease() {
			f.dated = append(f.dated, firstDated(entries))
		}
		entries = entries[h.Size():]
	}
}

// name names the first of some entries that end where the tally does.
func (f *Finalizer) name(entries entry.Packed) string {
	s := entries.First().Stream()
	number := f.tally.at.Counts[s] + 1
	for h := range entries.Headers() {
		if h.Stream() == s {
			number--
		}
	}
	return fmt.Sprintf("entry %d of stream %d", number, s)
}

// storeBalances stores a set of balances at the tally's position, if one is due.
func (f *Finalizer) storeBalances() (err error) {
	// Balances cost about five bytes an account, so space them by the number of accounts too.
	at := f.tally.at.Position
	if gap := at - f.tip.Balances.Position; gap >= f.archive.options.BalancesEvery && gap >= 32*entry.Position(f.before.Count()) {
		f.tip.Balances, err = f.archive.putBalances(at, f.tip.Balances, f.lister.balances(f.before), f.PageBalances)
	}
	return err
}
