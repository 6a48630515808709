package query

import (
	"errors"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/ledger/history"
)

// tally is the balances of a run of the outpost's account numbers, on their way from a cut at which they were known to the one that is wanted.
// That can take millions of entries, so one tally serves many pages.
type tally struct {
	closings uint64
	at, goal cut
	first    entry.Account
	balances []entry.Amount
}

// of gives an account's balance, or nil if the tally doesn't have it.
func (t *tally) of(id entry.Account) *entry.Amount {
	if i := uint(id - t.first); i < uint(len(t.balances)) {
		return &t.balances[i]
	}
	return nil
}

func (t *tally) add(id entry.Account, amount entry.Amount) bool {
	if balance := t.of(id); balance != nil {
		*balance += amount
	}
	return true
}

// keptTallies is enough for two readers of the books, who each need one for either end of their period.
const keptTallies = 4

// Tallies keeps the latest tallies between pages. They only save time.
type Tallies struct {
	Share *memory.Share

	mu   sync.Mutex
	kept []*tally
}

// take gives a kept tally to one reader, or nil.
func (ts *Tallies) take(closings uint64, goal cut, id entry.Account) *tally {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for i, t := range ts.kept {
		if t.closings == closings && slices.Equal(t.goal, goal) && t.of(id) != nil {
			ts.drop(i)
			return t
		}
	}
	return nil
}

func (ts *Tallies) drop(i int) {
	ts.Share.Add(-8 * int64(len(ts.kept[i].balances)))
	ts.kept = slices.Delete(ts.kept, i, i+1)
}

func (ts *Tallies) keep(t *tally) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.kept = append(ts.kept, t)
	for ts.Share.Add(8 * int64(len(t.balances))); len(ts.kept) > 4*keptTallies || ts.Share.Over(); {
		ts.drop(0)
	}
}

// tallyFor gives a tally that has an account, and as many of the next so many numbers as fit. It may not have reached its goal.
func (qs *Queries) tallyFor(at moment, goal cut, first entry.Account, numbers uint32) (*tally, error) {
	if t := qs.Tallies.take(at.closings.ID(), goal, first); t != nil {
		return t, nil
	}
	t := &tally{goal: goal, first: first, balances: make([]entry.Amount, min(int64(numbers), qs.Tallies.Share.Limit()/keptTallies/8))}
	if numbers <= fewAccounts {
		return t, qs.tallyEach(at, t)
	}
	set, point, err := at.archive.SetBefore(min(history.PositionOf(goal), at.tip.Position))
	if err != nil {
		return nil, err
	}
	if distance(point.Counts, goal) < distance(at.tip.Counts, goal) {
		t.closings, t.at = at.closings.ID(), point.Counts
		return t, at.archive.EachBalance(set, first, first+entry.Account(len(t.balances)-1), t.add)
	}
	qs.mu.Lock()
	t.closings, t.at = qs.recovery.Closings.ID(), slices.Clone(qs.streams.Tip.Counts)
	now := qs.accounts.OpenBalances(qs.mu.RLocker())
	qs.mu.Unlock()
	now(t.add)
	return t, nil
}

// fewAccounts are quicker to look up one by one than to tally together.
const fewAccounts = 2

func (qs *Queries) tallyEach(at moment, t *tally) error {
	t.closings, t.at = at.closings.ID(), slices.Clone(t.goal)
	for i := range t.balances {
		id := t.first + entry.Account(i)
		_, now, err := qs.about(id)
		if now.closings.ID() != t.closings {
			return ErrRestored
		} else if err == nil {
			t.balances[i], err = now.balanceAfter(id, t.goal)
		}
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

// advance moves a tally towards its goal by at most so many entries.
func (qs *Queries) advance(t *tally, entries entry.Number) error {
	at := qs.current() // the tally may have begun after its reader's moment
	if at.closings.ID() != t.closings {
		return ErrRestored
	}
	for s := range entry.Outpost(len(t.at)) {
		from, sign := t.at[s], entry.Amount(1)
		to := min(t.goal[s], from+entries)
		if to < from {
			to, sign = from-min(from-to, entries), -1
		}
		err := qs.scanStream(at, s, entry.Range{First: min(from, to) + 1, Last: max(from, to)}, func(some []entry.Entry) {
			for i := range some {
				t.add(some[i].From, -sign*some[i].Amount)
				t.add(some[i].To, sign*some[i].Amount)
			}
		})
		if err != nil {
			return err
		}
		t.at[s], entries = to, entries-(max(from, to)-min(from, to))
	}
	return nil
}
