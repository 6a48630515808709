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

// minParallelEntries is the least number of entries that repays the cost of waking other threads.
const minParallelEntries = 2048

// Finalizer extends the final history, one step at a time.
type Finalizer struct {
	archive  *Archive
	parallel Parallel
	tip      Tip
	tally    *tally
	merge    *Merge
	flows    Flows
}

// NewFinalizer resumes at tip, given the balances there.
func NewFinalizer(archive *Archive, tip Tip, balances iter.Seq2[entry.Account, entry.Amount], parallel Parallel) *Finalizer {
	f := &Finalizer{archive: archive, parallel: parallel, tip: tip, tally: tip.tally()}
	f.flows.Begin(balances)
	return f
}

// Advance makes up to limit entries final, none of them above frontier.
func (f *Finalizer) Advance(streams Streams, frontier entry.Stamp, limit int) (Step, error) {
	var err error
	if f.merge == nil {
		f.merge, err = NewMerge(streams, f.tip.Counts, f.parallel)
	} else {
		err = f.merge.Follow(streams)
	}
	if err != nil {
		return Step{}, err
	}
	before := f.tip
	every, end := f.archive.options.PointEvery, f.tip.Position+entry.Position(limit)
	var items []Item
	var fault string
	merged := f.tip.Position
	// Merging runs one chunk ahead of hashing and moving money. The three share nothing that they change.
	merge := func() {
		items, err = f.merge.Next(frontier, uint64(min(end, (merged/every+1)*every)-merged))
		merged += entry.Position(len(items))
	}
	for merge(); err == nil && len(items) > 0; {
		taken, run := items, f.parallel
		if len(taken) < minParallelEntries {
			run = sequentially
		}
		jobs := [...]func(){merge, func() { f.tally.add(taken) }, func() { fault = f.settle(taken) }}
		if run(len(jobs), func(i int) { jobs[i]() }); fault != "" {
			return Step{Tip: before, Fault: fault}, nil
		}
		if f.tally.at.Position%every == 0 {
			if err := f.store(); err != nil {
				return Step{}, err
			}
		}
	}
	if err != nil {
		return Step{}, err
	}
	if f.tally.at.Position != f.tip.Position {
		f.tip.Point = f.tally.point()
	}
	return Step{Tip: f.tip, Flows: f.flows.Take(), More: f.merge.Head() <= frontier}, nil
}

// settle moves the items' money, and stops at the first one that is unsound.
func (f *Finalizer) settle(items []Item) (fault string) {
	for _, it := range items {
		if it.Amount < 0 || int(it.To.Home()) >= len(f.tip.Counts) || !it.From.None() && it.From.Home() != it.Outpost {
			return fmt.Sprintf("entry %d of stream %d is one that its outpost may not make", it.Number, it.Outpost)
		}
	}
	if it := f.flows.addItems(items); it != nil {
		return fmt.Sprintf("entry %d of stream %d would overdraw its account", it.Number, it.Outpost)
	}
	return ""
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
