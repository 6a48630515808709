package history

import (
	"fmt"
	"iter"

	"meridian.example/meridian/internal/base/entry"
)

// Tip is the end of the final history: all that a snapshot needs of it.
type Tip struct {
	Point
	// Balances is the latest stored set of balances. Snapshots know it by the name in the tag.
	Balances BalanceSet `json:"Sheet"`
	// Rewinds counts the times that the history has moved back. It names the archive's files.
	Rewinds uint64 `json:",omitempty"`
}

// Step is the result of extending the history.
type Step struct {
	Tip Tip
	// Flows is valid until the next step.
	Flows []Flow
	// More means that the step stopped at its limit, short of the frontier.
	More bool
	// Fault is set if an entry would break a promise, which only a fork or a bug elsewhere can
	// cause. The step then adds nothing, and the Finalizer must not be used again.
	Fault string
}

// finalAtOnce is how many entries are merged, hashed and summed at a time. They stay in the
// first-level cache.
const finalAtOnce = 256

// Finalizer extends the final history, one step at a time.
//
// One thread merges, sums and hashes, so the accounts' rows stay in its cache for a whole step.
// Spare threads decode ahead of it, also between steps.
type Finalizer struct {
	archive *Archive
	spare   Spare
	tip     Tip
	tally   *tally
	merge   *Merge
	flows   Flows
	merged  entry.Packed
}

// NewFinalizer resumes at tip, given the balances there.
func NewFinalizer(archive *Archive, tip Tip, balances iter.Seq2[entry.Account, entry.Amount], spare Spare) *Finalizer {
	f := &Finalizer{archive: archive, spare: spare, tip: tip, tally: tip.tally()}
	f.flows.Begin(balances)
	return f
}

// Advance makes up to limit entries final, none of them above frontier.
func (f *Finalizer) Advance(streams Streams, frontier entry.Stamp, limit int) (Step, error) {
	var err error
	if f.merge == nil {
		f.merge, err = NewMerge(streams, f.tip.Counts, f.spare)
	} else {
		err = f.merge.Follow(streams)
	}
	if err != nil {
		return Step{}, err
	}
	before, at := f.tip, &f.tally.at.Position
	every, end := f.archive.options.PointEvery, f.tip.Position+entry.Position(limit)
	for point := (*at/every + 1) * every; ; {
		var n int
		if f.merged, n, err = f.merge.Append(f.merged[:0], frontier, int(min(end-*at, point-*at, finalAtOnce))); err != nil {
			return Step{}, err
		} else if n == 0 {
			break
		}
		f.tally.add(f.merge, f.merged, n)
		if fault := f.settle(f.merged); fault != "" {
			return Step{Tip: before, Fault: fault}, nil
		}
		if *at == point {
			if err := f.store(); err != nil {
				return Step{}, err
			}
			point += every
		}
	}
	if *at != f.tip.Position {
		f.tip.Point = f.tally.point()
	}
	return Step{Tip: f.tip, Flows: f.flows.Take(), More: f.merge.Head() <= frontier}, nil
}

// settle moves the money of the entries that were merged last, and stops at the first one that is unsound.
func (f *Finalizer) settle(entries entry.Packed) (fault string) {
	streams := len(f.tip.Counts)
	for {
		if entries = entries[sumQuickly(&f.flows, entries, f.tally.at.Gross, streams):]; len(entries) == 0 {
			return ""
		}
		h := entries.First()
		if h.Amount() < 0 || int(h.To().Home()) >= streams || !h.From().None() && h.From().Home() != h.Stream() {
			return f.name(entries) + " is one that its outpost may not make"
		}
		if f.flows.add(h) < 0 && !h.From().None() {
			return f.name(entries) + " would overdraw its account"
		}
		f.tally.count(h)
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

func (f *Finalizer) store() (err error) {
	p := f.tally.point()
	// Balances cost about five bytes an account, so space them by the number of accounts too.
	if gap := p.Position - f.tip.Balances.Position; gap >= f.archive.options.BalancesEvery && gap >= 32*entry.Position(f.flows.accounts()) {
		if f.tip.Balances, err = f.archive.putBalances(p.Position, f.tip.Balances, f.flows.balances()); err != nil {
			return err
		}
	}
	return f.archive.putPoint(p, f.tip.Balances)
}
