package history

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/pagelog"
)

// The sets of all balances lie far apart, and a busy account has entries in every block between them. So from format 5 on, the
// archive also has samples: the balances, between two steps, of the accounts in the last few entries. About one in 150 of an
// account's entries is sampled, so that many lie between a past balance and the nearest known one, however busy the account is.

const (
	// sampledPerPage entries name about as many accounts as a page holds.
	sampledPerPage = 224
	// mostSamplePages bounds the work that a long step adds to the next (journal/books.md).
	mostSamplePages = 4
)

// Sample is some accounts' balances after so many entries of each stream.
type Sample struct {
	Counts []entry.Number
	// pages each have some of the accounts.
	pages [][]byte
}

// Balance gives an account's balance, if the sample has it.
func (s *Sample) Balance(account entry.Account) (entry.Amount, bool) {
	for _, page := range s.pages {
		for r, next := (wire.Reader{Rest: page}), entry.Account(0); len(r.Rest) > 0 && next < account; {
			next += entry.Account(r.Uint())
			if amount := entry.Amount(r.Uint()); next == account {
				return amount, true
			}
		}
	}
	return 0, false
}

// PositionOf is how many entries some counts of each stream add up to.
func PositionOf(counts []entry.Number) (position entry.Position) {
	for _, count := range counts {
		position += entry.Position(count)
	}
	return position
}

func (a *Archive) cutSamplePage(page []byte) (counts []entry.Number, balances []byte) {
	r := wire.Reader{Rest: page}
	counts = make([]entry.Number, a.streams)
	for s := range r.Below(uint64(a.streams) + 1) { // the roster may have grown since
		counts[s] = entry.Number(r.Uint())
	}
	return counts, r.Rest
}

func (a *Archive) searchSamples(tip Tip, reached func([]entry.Number) bool) (int64, error) {
	return a.samples.Search(tip.SamplePages, func(page []byte) bool {
		counts, _ := a.cutSamplePage(page)
		return reached(counts)
	})
}

// FirstSample gives the first sample whose counts have reached something. Its Counts are nil if there is none.
func (a *Archive) FirstSample(tip Tip, reached func([]entry.Number) bool) (s Sample, _ error) {
	i, err := a.searchSamples(tip, reached)
	for ; err == nil && i < tip.SamplePages; i++ {
		var page []byte
		page, err = a.samples.Get(i)
		counts, balances := a.cutSamplePage(page)
		if s.Counts != nil && !slices.Equal(counts, s.Counts) {
			break
		}
		s.Counts, s.pages = counts, append(s.pages, balances)
	}
	return s, err
}

// sampleIfDue comes before a step moves the tip, when the caller's balances are those at the tip.
func (f *Finalizer) sampleIfDue(streams Streams) error {
	if !f.PageBalances {
		return nil
	}
	if f.sampled == nil {
		if f.sampled = make([]entry.Number, len(f.tip.Counts)); f.tip.SamplePages > 0 {
			page, err := f.archive.samples.Get(f.tip.SamplePages - 1)
			if f.sampled, _ = f.archive.cutSamplePage(page); err != nil {
				return err
			}
		}
	}
	since := f.tip.Position - PositionOf(f.sampled)
	pages := min(since/f.archive.options.SampleEvery, mostSamplePages)
	if pages == 0 {
		return nil
	}
	named, errs := make([][]entry.Account, len(f.sampled)), make([]error, len(f.sampled))
	f.parallel(len(named), func(s int) {
		last := f.tip.Counts[s]
		share := (last - f.sampled[s]) * entry.Number(min(pages*sampledPerPage, since/8)) / entry.Number(since)
		named[s], errs[s] = accountsIn(streams, entry.Outpost(s), entry.Range{First: last - share + 1, Last: last})
	})
	if err := errors.Join(errs...); err != nil {
		return err
	}
	accounts := slices.Concat(named...)
	slices.Sort(accounts)
	f.sampled = f.tip.Counts
	return f.putSample(slices.Compact(accounts))
}

func accountsIn(streams Streams, s entry.Outpost, within entry.Range) (accounts []entry.Account, _ error) {
	for n := within.First; n <= within.Last; {
		entries, err := streams.Read(s, n)
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(entries) && n <= within.Last; i, n = i+1, n+1 {
			accounts = append(accounts, entries[i].From, entries[i].To)
		}
	}
	return slices.DeleteFunc(accounts, entry.Account.None), nil
}

// putSample writes at least one page, so that the next sample is due at the same place after a restart.
func (f *Finalizer) putSample(accounts []entry.Account) error {
	balances := make([]entry.Amount, len(accounts))
	f.before.ReadFinal(accounts, balances)
	for i := 0; ; {
		page := wire.Uint(nil, len(f.tip.Counts))
		for _, count := range f.tip.Counts {
			page = wire.Uint(page, count)
		}
		const longestBalance = 5 + 10
		for previous := entry.Account(0); i < len(accounts) && len(page)+longestBalance <= pagelog.Capacity; i++ {
			page, previous = wire.Uint(wire.Uint(page, accounts[i]-previous), uint64(balances[i])), accounts[i]
		}
		if err := f.archive.samples.Put(f.tip.SamplePages, page); err != nil {
			return err
		}
		if f.tip.SamplePages++; i == len(accounts) {
			return nil
		}
	}
}
