package ledger

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/advising"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
)

// adviser says when the outpost may write credit advices, and when it may act on one (R15).
// Package advising does the sums, and package money spends by them. Its methods need the lock.
type adviser struct {
	membership
	format   *currentFormat
	order    *order.State
	accounts *money.Accounts
	streams  *streams
	recovery *recoveryState

	author advising.Author
	// coverage is that of the chunks that are in force.
	coverage advice.Coverage
	// recount is set until the final credits include those from before Format3.
	recount *advising.Recount
}

// summed is the result of the adviser's part of a step's background work.
type summed struct {
	advising.Result
	// recounted is set if the step recounted, and recount is then what is left.
	recounted []history.Flow
	recount   *advising.Recount
}

// sound reports whether the outpost's state is fit to write advices from, or to spend by them.
func (ad *adviser) sound() bool {
	s := ad.recovery
	return ad.format.get() >= Format3 && ad.recount == nil && s.Fork == "" && s.Suspects == 0 && !s.Closing.Frozen() && !s.unfit()
}

// follow takes in a step, before its work begins.
func (ad *adviser) follow(next *Step) error {
	if !ad.sound() {
		ad.withdraw()
		return ad.plan(&Step{})
	}
	for _, chunk := range next.Advices {
		c, credits, err := advice.Read(chunk, ad.outposts)
		// A debit must sort after the credits that it spends, so the own watermark must have passed them.
		if err == nil && c.Receiver == ad.home && c.Lineage == ad.recovery.Lineage.ID() && c.Through <= ad.order.Watermark && c.Through >= ad.streams.tip.Stamp {
			ad.accounts.Clear(c.Header, credits)
			ad.coverage = ad.coverage.With(c)
		}
	}
	if next.Lineage != ad.recovery.Lineage.ID() { // the leader judged reports by another lineage
		return nil
	}
	return ad.plan(next)
}

// withdraw takes back the advised money that is unspent.
func (ad *adviser) withdraw() {
	ad.accounts.Withdraw()
	ad.coverage = nil
}

func (ad *adviser) plan(next *Step) error {
	if next.Behind == 0 && ad.author.Drafts == nil {
		return nil
	}
	view := ad.streams.view
	return ad.author.Plan(&advising.Outlook{
		Behind: next.Behind, Usable: ad.order.Usable(ad.home), Now: ad.order.Reading, StepEntries: next.Limit,
		Streams: view, Final: ad.streams.tip.Point, Accounts: ad.accounts,
		// Promises put watermarks weeks ahead, where the receiver's own would not be. And money
		// that only this outpost knows of would be lost with it.
		Limit: func() (entry.Stamp, error) {
			clock := entry.Stamp(ad.order.Reading)
			if next.Seconded >= view.Count(ad.home) {
				return clock, nil
			}
			alone, _, err := view.Get(ad.home, next.Seconded+1)
			return min(clock, alone.Stamp-1), err
		},
	})
}

// begin gives a step's work. It runs without the lock.
func (ad *adviser) begin(limit int) func() (summed, error) {
	view, recount := ad.streams.view, ad.recount
	work := ad.author.Begin(view, ad.recovery.Lineage.ID(), limit)
	return func() (s summed, err error) {
		if recount == nil {
			s.Result, err = work()
			return s, err
		}
		s.recounted, s.recount, err = recount.Next(view, limit)
		s.Entries, s.More = limit, s.recount != nil
		return s, err
	}
}

// install gives effect to that work, once all up to the stamp reached has been settled.
func (ad *adviser) install(s *summed, reached entry.Stamp) {
	ad.author.Install(&s.Result)
	ad.accounts.CountCredits(s.recounted)
	ad.recount = s.recount
	if !ad.coverage.Passes(reached) {
		ad.coverage = nil
	}
	if reached < ad.recovery.CoveredBy {
		return
	}
	if short, by := ad.accounts.Confirm(reached); by != nil {
		ad.recovery.fork(fmt.Sprintf("%s advised more credits for account %s:%d than the final history has", ad.names[by.Author], ad.names[ad.home], short.Number()))
	}
}

// countAgain starts the final credits afresh. No advice may be in force.
func (ad *adviser) countAgain() {
	ad.accounts.ForgetCredits()
	ad.recount = advising.NewRecount(ad.streams.tip.Point)
}

// Advising is a Summary's part about credit advices (R15).
type Advising struct {
	// Behind has a bit for each outpost that advices are written for, and Advices the chunks of the newest for each.
	Behind  uint64
	Advices [][]advice.Chunk
	// Cleared is a stamp up to which advices have made every own account's credits spendable, or 0.
	Cleared entry.Stamp
}

func (ad *adviser) summary() Advising {
	if !ad.sound() {
		return Advising{}
	}
	return Advising{Behind: ad.author.Behind(), Advices: ad.author.Advices(), Cleared: ad.coverage.Through()}
}

// reliedOn gives the history as far as the outpost must keep it: what is final, and what a debit has relied on.
func (ad *adviser) reliedOn() (counts []entry.Number, stamp entry.Stamp) {
	tip, relied := &ad.streams.tip, ad.accounts.Relied
	if relied == nil {
		return tip.Counts, tip.Stamp
	}
	for s, count := range tip.Counts {
		counts = append(counts, max(count, relied.Counts[s]))
	}
	return counts, max(tip.Stamp, relied.Through)
}

// followCovers follows a closing that has made up for the advised credits that were spent and are lost.
// The advice then stands for what is kept, with the covers.
func (ad *adviser) followCovers(c *closing.Closing) {
	if c.Spendable == nil || ad.accounts.Relied == nil {
		return
	}
	h := *ad.accounts.Relied
	h.Counts = slices.Clone(h.Counts)
	for _, cut := range c.Cuts {
		h.Counts[cut.Stream] = cut.Count + cut.Covers
	}
	ad.accounts.RelyOn(&h)
	ad.recovery.CoveredBy = c.Spendable[ad.home]
}
