package check

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Reach is how much of the history an answer says that its outpost could spend from: the entries
// up to the position Final, and those stamped up to Cleared, which an advice had summed up. An
// account can spend those, and those that had Arrived.
type Reach struct {
	Final   entry.Position
	Cleared entry.Stamp
	Arrived Arrived
}

// compare orders one outpost's answers. Cleared falls only once the final history has passed it.
func (a Reach) compare(b Reach) int {
	return cmp.Or(cmp.Compare(a.Final, b.Final), cmp.Compare(a.Cleared, b.Cleared), cmp.Compare(a.Arrived, b.Arrived))
}

func (a Reach) covers(position entry.Position, stamp entry.Stamp) bool {
	return position <= a.Final || stamp <= a.Cleared
}

// Dark records that nothing leaves an outpost until Lit is called, and that it has sent no
// watermark above sent.
func (c *Checker) Dark(dark entry.Outpost, sent entry.Stamp) {
	c.outposts[dark].sent.Store(int64(sent))
}

// Lit ends Dark. Call it before any link returns.
func (c *Checker) Lit(o entry.Outpost) { c.outposts[o].sent.Store(0) }

// Cleared records an advised time that an answer has just carried. It is 0 if there was none.
func (c *Checker) Cleared(at entry.Outpost, through entry.Stamp) {
	for o := 0; through != 0 && o < len(c.outposts); o++ {
		if sent := entry.Stamp(c.outposts[o].sent.Load()); sent != 0 && through > sent && entry.Outpost(o) != at {
			c.Fail(RuleSpendable, "%s cleared credits through stamp %d, but %s is dark and can have sent nothing above %d",
				c.network.Name(at), through, c.network.Name(entry.Outpost(o)), sent)
		}
	}
}

// SawAhead records what a balance at the account's home showed as cleared ahead of the final history.
// All the account's credits are then kept in memory, so it is for a few accounts.
func (c *Checker) SawAhead(account entry.Account, read BalanceRead) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.watch(account)
	w.ahead = append(w.ahead, read)
}

// compareAhead checks those balances, once the history of their outpost has been read.
func (r *replay) compareAhead() {
	for account, w := range r.watched {
		for _, read := range w.ahead {
			if account.Home() != r.history.Outpost {
				break
			}
			final, most := w.creditsAt(Reach{Final: read.Final}), read.reach()
			if !r.AnswersTellArrivals {
				most.Arrived = allArrived
			}
			if want := w.creditsAt(read.reach()) - final; read.Ahead < want || read.Ahead > w.creditsAt(most)-final {
				r.fail(RuleConservation, "%s was paid %d after position %d and up to stamp %d, but %d had cleared ahead",
					r.network.FormatAccount(account), want, read.Final, read.Cleared, read.Ahead)
			}
		}
	}
}

// spending tests that an outpost spent other outposts' credits only within the
// Reach of its answers. Credits can stay pending for half a billion entries, which
// is too many to queue. A second reader therefore trails through the history,
// and moves only when a debit turns out to depend on such credits.
type spending struct {
	bounds  []spendingBound
	source  io.Closer
	trailer *packedReader
	// next is the trailer's last record, if pending says that it is still to be confirmed.
	next    record
	pending bool
}

// spendingBound says that entries up to number were accepted within a Reach.
type spendingBound struct {
	Reach
	number entry.Number
}

func newSpending(acceptedBy map[Reach]entry.Number) spending {
	var s spending
	for _, reach := range slices.SortedFunc(maps.Keys(acceptedBy), Reach.compare) {
		if n := acceptedBy[reach]; len(s.bounds) == 0 || n > s.bounds[len(s.bounds)-1].number {
			s.bounds = append(s.bounds, spendingBound{reach, n})
		}
	}
	return s
}

// reachAt bounds what the outpost could spend from when it made its entry n.
func (s *spending) reachAt(n entry.Number) (_ Reach, known bool) {
	i, _ := slices.BinarySearchFunc(s.bounds, n, func(b spendingBound, n entry.Number) int { return cmp.Compare(b.number, n) })
	if i == len(s.bounds) {
		return Reach{}, false
	}
	return s.bounds[i].Reach, true
}

func (s *spending) close() {
	if s.source != nil {
		s.source.Close()
	}
}

func (r *replay) checkSpendable(ctx context.Context, debit *record, payer *account) error {
	s := &r.spending
	reach, known := s.reachAt(r.streams[debit.stream].count)
	if !known {
		return nil // no answer says how much was final then
	}
	if !r.AnswersTellArrivals && debit.stamp < r.arrivals.through {
		r.checkHeld(debit, payer, reach)
		return nil
	}
	if s.trailer == nil {
		source, err := r.history.Open(ctx)
		if err != nil {
			return err
		}
		s.source, s.trailer = source, newPackedReader(source)
	}
	if !r.AnswersTellArrivals {
		reach.Cleared = max(reach.Cleared, r.arrivals.through)
	}
	for e := &s.next; ; s.pending = false {
		if !s.pending {
			if err := s.trailer.next(e); err != nil {
				return fmt.Errorf("second pass: %w", err)
			}
		}
		if s.pending = true; s.trailer.position == r.reader.position || !reach.covers(s.trailer.position, e.stamp) {
			break
		}
		if (e.kind == entry.Payment || e.kind == entry.Cover) && e.to.Home() != e.stream && e.release() == 0 {
			r.accounts.at(e.to).unconfirmed -= e.amount
		}
	}
	// A lost credit may have been within an advice's reach, while what stands in for it is not.
	var lost entry.Amount
	if reach.Cleared != 0 {
		lost = r.mayHaveSpent[entry.ID{Stream: debit.stream, Number: r.streams[debit.stream].count}]
	}
	beyond := payer.unconfirmed
	if r.AnswersTellArrivals {
		beyond = min(beyond, r.arrivals.unarrivedOf(debit.from, reach))
	}
	if short := beyond + payer.dated - payer.balance - lost; short > 0 {
		r.fail(RuleSpendable, "%s spends %d that %s got after position %d and stamp %d, which was then all that was final or advised, and that had not cleared on arrival",
			r.id(debit), short, r.network.FormatAccount(debit.from), reach.Final, reach.Cleared)
	}
	return nil
}
