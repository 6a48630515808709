package advising

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/streams"
)

// Adviser says when the outpost may write credit advices, and when it may act on one (R15).
// Package advising does the sums, and package money spends by them. Its methods need the lock.
type Adviser struct {
	streams.Membership
	Format   *formats.Current
	Order    *order.State
	Accounts *money.Accounts
	Streams  *streams.Held
	Recovery *recovery.State

	Author Author
	Adder  Adder
	// Recount is set until the final credits include those from before Format3.
	Recount *Recount
	Horizon Horizon

	// final passes from Install to the next Follow. All up to that stamp is final.
	final entry.Stamp
}

// Summed is the result of the adviser's share of a step's background work.
type Summed struct {
	Result
	// recounted is set if the step recounted, and recount is then what is left.
	recounted []history.Flow
	recount   *Recount
}

// sound reports whether the outpost's state is fit to write advices from, or to spend by them.
func (ad *Adviser) sound() bool {
	s := ad.Recovery
	return ad.Format.Get() >= formats.V3 && ad.Recount == nil && s.Fork == "" && s.Suspects == 0 && !s.Closing.Frozen() && !s.Unfit() && !ad.Roster.Left.Has(ad.Home)
}

// Follow takes in a step, before its work begins.
func (ad *Adviser) Follow(next *intake.Step) error {
	if !ad.sound() {
		ad.Withdraw()
		return ad.draft(&intake.Step{})
	}
	if ad.Format.Get() < formats.V7 {
		ad.hearBefore7(next.Advices)
	}
	if next.LastClosing != ad.Recovery.Closings.ID() { // the leader judged reports by other closings
		return nil
	}
	err := ad.draft(next)
	ad.raiseHorizon(next)
	return err
}

// accepts reports whether the outpost may spend by an advice. A debit must sort after the credits that it spends, so the own watermark must have passed them.
func (ad *Adviser) accepts(h *advice.Header) bool {
	return h.Receiver == ad.Home && len(h.Counts) <= ad.Outposts &&
		h.LastClosing == ad.Recovery.Closings.ID() && h.Through <= ad.Order.Watermark && h.Through >= ad.Streams.Tip.Stamp
}

// clear makes a chunk's credits spendable.
func (ad *Adviser) clear(c advice.Chunk, credits []advice.Credit) {
	coverage := ad.Accounts.Coverage()
	if ad.Format.Get() < formats.V5 {
		if c.Base == 0 { // format 4 passed over any other
			ad.Accounts.Clear(c.Header, credits)
			*coverage = coverage.With(c, 0)
		}
		return
	}
	// A debit must leave room for the covers of the credits that it spends, and not be dated before them.
	ad.Order.Pass(c.Through + ad.Order.Room.Stamps() - 1)
	ad.Order.Observe(entry.Time(c.Through).Reading())
	if ad.Accounts.Clear(c.Header, ad.Accounts.News(credits)) {
		*coverage = coverage.With(c, ad.final)
	}
}

// Withdraw takes back the advised money that is unspent.
func (ad *Adviser) Withdraw() {
	ad.Accounts.Withdraw()
	*ad.Accounts.Coverage() = nil
}

func (ad *Adviser) draft(next *intake.Step) error {
	if next.Behind == 0 && ad.Author.Drafts == nil {
		return nil
	}
	view, large := ad.Streams.View, 0
	if ad.Streams.CommonFormat >= formats.V7 {
		large = largeAdvice
	}
	return ad.Author.Schedule(&Outlook{
		Based: ad.Streams.CommonFormat >= formats.V5, Confirmed: next.Confirmed, Large: large, KeepsAhead: ad.Format.Get() >= formats.V6,
		Behind: next.Behind, Usable: ad.Roster.Bounds(ad.Order.Usable(ad.Home)), Now: ad.Order.Reading, StepEntries: next.Limit,
		Streams: view, Final: ad.Streams.Tip.Point, Accounts: ad.Accounts, Horizon: ad.Horizon.Stamp,
		// Promises put watermarks weeks ahead, where the receiver's own would not be. And money
		// that only this outpost knows of would be lost with it.
		Limit: func() (entry.Stamp, error) {
			clock := entry.Stamp(ad.Order.Reading)
			if next.Seconded >= view.Count(ad.Home) {
				return clock, nil
			} else if next.Seconded < ad.Horizon.Own {
				return 0, nil
			}
			seconded, _, err := view.Whole(ad.Home, next.Seconded) // a restore would drop part of an atomic batch
			if err != nil {
				return 0, err
			}
			alone, _, err := view.Get(ad.Home, seconded+1)
			return min(clock, alone.Stamp-1), err
		},
	})
}

// Begin gives a step's work. It runs without the lock.
func (ad *Adviser) Begin(limit int) func() (Summed, error) {
	view, recount := ad.Streams.View, ad.Recount
	work := ad.Author.Begin(view, ad.Recovery.Closings.ID(), limit)
	return func() (s Summed, err error) {
		if recount == nil {
			s.Result, err = work()
			return s, err
		}
		s.recounted, s.recount, err = recount.Next(view, limit)
		s.Entries, s.More = limit, s.recount != nil
		return s, err
	}
}

// Install gives effect to that work, once all up to the stamp reached has been settled.
func (ad *Adviser) Install(s *Summed, reached entry.Stamp) {
	ad.Author.Install(&s.Result)
	ad.Accounts.CountCredits(s.recounted)
	ad.Recount = s.recount
	if coverage := ad.Accounts.Coverage(); !coverage.Passes(reached) {
		*coverage = nil
	}
	ad.final = max(reached, ad.Streams.Tip.Stamp-1)
	if ad.Accounts.Reached = reached; reached < ad.Recovery.CoveredBy {
		ad.Accounts.Reached = 0
	}
	if ad.Format.Get() < formats.V7 {
		ad.Confirm()
	}
}

// Confirm has the advices that the final history has passed judged and ended at once. No background work may be running.
func (ad *Adviser) Confirm() { ad.End(new(ad.Accounts.Judge()())) }

// End ends the advices that the final history has borne out, and raises a fork if it has refuted one. It must come first in giving effect to a step.
func (ad *Adviser) End(v *money.Verdict) {
	if short, by := ad.Accounts.End(v); by != nil {
		ad.Recovery.RaiseFork(fmt.Sprintf("%s advised more credits for account %s:%d than the final history has", ad.Names[by.Author], ad.Names[ad.Home], short.Number()))
	}
}

// Summary is what the ledger's Summary says of credit advices (R15).
type Summary struct {
	// Behind has a bit for each outpost that advices are written for, and Advices the chunks of the newest for each.
	Behind  uint64
	Advices [][]advice.Chunk
	// Cleared is a stamp up to which advices have made every own account's credits spendable, or 0.
	Cleared entry.Stamp
}

// Summary describes the advices that are written and in force.
func (ad *Adviser) Summary() Summary {
	if !ad.sound() {
		return Summary{}
	}
	return Summary{Behind: ad.Author.Behind(), Advices: ad.Author.Advices(), Cleared: ad.Accounts.Coverage().Through()}
}

// ReliedOn gives the history as far as the outpost must keep it: what is final, and what a debit has relied on.
func (ad *Adviser) ReliedOn() (counts []entry.Number, stamp entry.Stamp) {
	tip, relied := &ad.Streams.Tip, ad.Accounts.Relied
	if relied == nil {
		return tip.Counts, tip.Stamp
	}
	for s, count := range tip.Counts {
		counts = append(counts, max(count, relied.Count(entry.Outpost(s))))
	}
	return counts, max(tip.Stamp, relied.Through)
}

// FollowCovers follows a closing that has made up for the advised credits that were spent and are lost.
// The advice then stands for what is kept, with the covers.
func (ad *Adviser) FollowCovers(c *closing.Closing) {
	if c.Spendable == nil || ad.Accounts.Relied == nil {
		return
	}
	h := *ad.Accounts.Relied
	h.Counts, h.Chains, h.Grown = slices.Clone(entry.Fit(h.Counts, ad.Outposts)), nil, ad.Outposts > ad.Founders
	for _, cut := range c.Cuts {
		h.Counts[cut.Stream] = cut.Count + cut.Covers
	}
	ad.Accounts.RelyOn(&h)
	ad.Recovery.CoveredBy = c.Spendable[ad.Home]
}
