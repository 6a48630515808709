package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

var payers = []entry.Outpost{Near, Third}

// wages is a run in which far is behind, and spends on an advice what the other two have paid its first account.
type wages struct {
	*World
	earner  entry.Account
	batches map[entry.Outpost]*ledger.Batch
	// last has a machine whose disk ends with a batch, and doesn't know that to be committed.
	last  map[entry.Outpost]*Machine
	disks map[entry.Outpost]*vfs.MemFS
	// older is near's backup from just before its batch.
	older *vfs.MemFS
}

// payWages has each payer open an account, fund it, and pay a wage from it, all in one batch.
func (w *World) payWages(inTail ...entry.Outpost) *wages {
	return w.payWagesAfter(func(entry.Outpost) []ledger.Request { return nil }, inTail...)
}

// payWagesAfter begins each batch with more rows, which requirePaidOnce leaves to the caller.
func (w *World) payWagesAfter(more func(entry.Outpost) []ledger.Request, inTail ...entry.Outpost) *wages {
	s := &wages{w, entry.NewAccount(Far, 1), map[entry.Outpost]*ledger.Batch{}, map[entry.Outpost]*Machine{}, map[entry.Outpost]*vfs.MemFS{}, nil}
	w.opened = nil
	w.Blackout(Far, true)
	w.stall(Far)
	for _, payer := range payers {
		w.payUnchecked(payer, w.Bulk(payer, 200))
	}
	w.pass(time.Minute)
	s.older = w.backUp(Near)
	for _, payer := range payers {
		till := entry.NewAccount(payer, 7777)
		first := more(payer)
		s.send(slices.Contains(inTail, payer), append(first,
			w.Payment(w.RichAccount(payer), w.RichAccount(Far), 1),
			ledger.Request{Kind: entry.Open, To: entry.NewAccount(payer, 0), Memo: "Numbered", Key: w.newKey()},
			ledger.Request{Kind: entry.Open, To: till, Memo: "Till", Key: w.newKey()},
			w.Payment(w.RichAccount(payer), till, wage), w.Payment(till, s.earner, wage))...)
		s.batches[payer] = &ledger.Batch{Requests: s.batches[payer].Requests[len(first):]}
	}
	w.pass(3 * time.Minute)
	w.Blackout(Far, false)
	w.Await(w.Net.Wall(6*time.Minute), "the wages to clear", func() bool { return w.balanceOf(s.earner).Ahead.Unspent == 2*wage })
	return s
}

func (s *wages) send(inTail bool, rows ...ledger.Request) {
	b := &ledger.Batch{Requests: rows}
	home := homeOf(b)
	if s.batches[home] = b; inTail {
		s.last[home], _ = s.lastDiskWithTail(b)
	} else {
		s.payUnchecked(home, b)
	}
}

func (s *wages) spend(inTail bool) {
	s.send(inTail, s.Payment(s.earner, s.RichAccount(Far), poor+2*wage))
}

// lose destroys outposts, and keeps their last disks.
func (s *wages) lose(lost ...entry.Outpost) {
	for _, home := range lost {
		if m := s.last[home]; m != nil {
			s.disks[home] = s.salvageLastDisk(m)
		}
		s.destroy(home)
	}
	s.pass(2 * lightTime)
	clear(s.stalled)
}

func (s *wages) bringBack(lost ...entry.Outpost) {
	for _, home := range lost {
		s.restore(home, s.disks[home], ledger.Restore{})
	}
}

// requirePaidOnce requires that the earner has spent all, that each tail is kept with its keys, and that only the other wages are covered.
func (s *wages) requirePaidOnce() {
	s.t.Helper()
	var owed entry.Amount
	for home := range entry.Outpost(len(s.Outposts)) {
		if s.Await(2*time.Minute, "every outpost to serve", func() bool {
			return s.Leader(home) != nil && s.inspect(s.Leader(home)).Summary().Serves()
		}); home != Far && s.disks[home] == nil {
			owed += wage
		}
	}
	s.Sim.Run(time.Second)
	s.requireCovered(owed)
	b := s.balanceOf(s.earner)
	s.Require(b.Final == 0 && b.Available == 0, "the earner has %+v", b)
	for home := range s.disks {
		receipt, err := s.offer(home, s.batches[home])
		s.Must(err)
		for i, a := range receipt.Answers {
			found, err := s.ledgerOf(s.Leader(home)).Payment(home, a.Number)
			r := s.batches[home].Requests[i]
			s.Require(err == nil && a.Replayed && found.Row.Kind == r.Kind && found.Row.Amount == r.Amount, "row %d of outpost %d gets %+v, which is %+v", i, home, a, found.Row)
		}
	}
}

func TestASpentCreditInATailIsMadeAgainAndNotCovered(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct{ tails, lost []entry.Outpost }{
		{[]entry.Outpost{Near}, payers},
		{[]entry.Outpost{Third}, payers},
		{payers, payers},
		{[]entry.Outpost{Near}, []entry.Outpost{Near, Far, Third}},
		{[]entry.Outpost{Near, Far}, []entry.Outpost{Near, Far, Third}},
		{[]entry.Outpost{Near, Far, Third}, []entry.Outpost{Near, Far, Third}},
	} {
		t.Run(fmt.Sprintf("tails %d, lost %d", c.tails, c.lost), func(t *testing.T) {
			s := CalmWorld(t).payWages(c.tails...)
			s.spend(slices.Contains(c.tails, Far))
			var backup *vfs.MemFS
			if !slices.Contains(c.tails, Far) {
				backup = s.backUp(Far)
			}
			s.lose(c.lost...)
			for _, home := range c.lost {
				if home == Far && backup != nil {
					s.restore(Far, backup, ledger.Restore{})
				} else {
					s.bringBack(home)
				}
			}
			s.requirePaidOnce()
		})
	}
}

// The longer an outpost's lead, the earlier its stream ends. So each is a host, and they open one at a time.
func TestTailsUnderDifferentLeadsOpenInTurn(t *testing.T) {
	longtest.Only(t)
	w, all := CalmWorld(t), []entry.Outpost{Near, Far, Third}
	w.Must(w.command(Far, ledger.Control{Lead: new(2 * time.Minute)}))
	w.Must(w.command(Near, ledger.Control{Lead: new(time.Minute)}))
	w.payUnchecked(Far, w.fromFar(1))
	w.pass(10 * time.Second)
	s := w.payWages(all...)
	s.spend(true)
	s.lose(all...)
	s.bringBack(all...)
	s.requirePaidOnce()
	closings := s.ledgerOf(s.Leader(Far)).Summary().Closings
	s.Require(len(closings) == 3, "the closings are %+v", closings)
}

// Near's tail opens an account, which third pays, and then has the wage. Of all that, far holds only third's payment.
func TestASpentCreditBehindTheOpeningOfAPaidAccountIsNotCovered(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	earner := entry.NewAccount(Far, 1)
	w.Blackout(Far, true)
	w.stall(Far)
	w.payUnchecked(Near, w.Bulk(Near, 200))
	w.pass(time.Minute)
	last, first := w.lastDiskWithTail(&ledger.Batch{Requests: []ledger.Request{
		{Kind: entry.Open, To: entry.NewAccount(Near, 0), Memo: "Numbered", Key: w.newKey()}, w.Payment(w.RichAccount(Near), earner, wage),
	}})
	w.pass(3 * time.Minute)
	w.Blackout(Far, false)
	w.Await(w.Net.Wall(6*time.Minute), "the wage to clear", func() bool { return w.balanceOf(earner).Ahead.Unspent == wage })
	opening, err := w.ledgerOf(w.Leader(Near)).Payment(Near, first.Number)
	w.Must(err)
	for home, r := range []ledger.Request{Far: w.Payment(earner, w.RichAccount(Far), poor+wage), Third: w.Payment(w.RichAccount(Third), opening.Row.To, 7)} {
		if r.Amount != 0 {
			a := w.payUnchecked(entry.Outpost(home), &ledger.Batch{Requests: []ledger.Request{r}})
			w.Require(a.Outcome == ledger.Accepted, "%+v gets %+v", r, a)
		}
	}
	w.pass(2 * lightTime)
	s := &wages{World: w, last: map[entry.Outpost]*Machine{Near: last}, disks: map[entry.Outpost]*vfs.MemFS{}}
	s.lose(payers...)
	s.bringBack(payers...)
	for _, home := range payers {
		w.recovered(home)
	}
	w.pass(4 * lightTime)
	w.requireCovered(0)
	b := w.balanceOf(earner)
	w.Require(b.Final == 0 && b.Available == 0, "the earner has %+v", b)
}

// One of the payers is restored again from its last disk, once far has learned of so many closings.
func TestATailInPlaceOutlastsARestoreThatIsStartedAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, reached := range map[string]func(*ledger.Summary) bool{
		"once accepted":      func(s *ledger.Summary) bool { return s.Answer.Accepted != nil },
		"once decided":       func(s *ledger.Summary) bool { return len(s.Closings) > 0 },
		"once decided twice": func(s *ledger.Summary) bool { return len(s.Closings) > 1 },
	} {
		for _, again := range payers {
			t.Run(fmt.Sprint(name, again), func(t *testing.T) {
				s := CalmWorld(t).payWages(payers...)
				s.spend(false)
				s.lose(payers...)
				s.bringBack(payers...)
				l := s.inspect(s.Leader(Far))
				s.Await(time.Minute, "far to follow", func() bool { return reached(l.Summary()) })
				s.destroy(again)
				s.bringBack(again)
				s.requirePaidOnce()
			})
		}
	}
}

func TestALastDiskThatTurnsUpAfterItsCreditWasCoveredPaysNothing(t *testing.T) {
	longtest.Slow(t)
	s := CalmWorld(t).payWages(Near)
	s.spend(false)
	s.lose(payers...)
	lastDisk := s.disks[Near]
	delete(s.disks, Near)
	s.restore(Near, s.older, ledger.Restore{})
	s.bringBack(Third)
	s.requirePaidOnce()
	s.destroy(Near)
	s.restore(Near, lastDisk, ledger.Restore{})
	s.requirePaidOnce()
}

// requireSettled requires that each outpost's accounts hold what it has brought in, and what the settlement says that the others owe it.
func (w *World) requireSettled() {
	w.t.Helper()
	m := w.Leader(w.staying()[0].Home)
	sums, err := w.ledgerOf(m).Settlement(ledger.Period{})
	w.Must(err)
	unexplained := make([]entry.Amount, len(w.Outposts))
	for h := range entry.Packed(w.export(m)).Headers() {
		if !h.From().None() {
			unexplained[h.From().Home()] -= h.Amount()
		}
		if !h.To().None() {
			unexplained[h.To().Home()] += h.Amount()
		}
		if h.From().None() {
			unexplained[h.Stream()] -= h.Amount()
		}
		if h.To().None() {
			unexplained[h.Stream()] += h.Amount()
		}
	}
	for from, row := range sums.Gross {
		for to, gross := range row {
			unexplained[from] += entry.Amount(gross.Lo)
			unexplained[to] -= entry.Amount(gross.Lo)
		}
	}
	w.Require(!slices.ContainsFunc(unexplained, func(a entry.Amount) bool { return a != 0 }), "the settlement leaves %d unexplained", unexplained)
}

func TestACoverIsDatedBetweenTheFinalPeriodsAndItsSpending(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct{ lead, clocks time.Duration }{
		"the outposts have a lead":       {lead: 2 * time.Minute},
		"the restored clocks are behind": {clocks: -50 * time.Minute},
		"the restored clocks are ahead":  {clocks: 50 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			for home := range entry.Outpost(3) {
				w.Must(w.command(home, ledger.Control{Lead: &c.lead}))
			}
			w.pass(5 * time.Minute)
			closed := w.missionTime().Add(-3 * time.Minute)
			period := ledger.Period{Until: ledger.Bound{Accepted: closed}}
			coverage, err := w.ledgerOf(w.Leader(Far)).Coverage(closed - 1)
			w.Require(err == nil && coverage.Final, "the period is not final: %+v, %v", coverage, err)
			before, err := w.ledgerOf(w.Leader(Far)).Settlement(period)
			w.Must(err)

			// Far is lost too, so only the closing bounds the credits that it can have spent.
			earner := entry.NewAccount(Far, 1)
			debit := w.spendALostCredit(earner, func() {
				for _, m := range slices.Concat(w.Outposts[Near], w.Outposts[Far]) {
					m.clockOffset = c.clocks
				}
			})
			w.requireCovered(poor)
			l := w.ledgerOf(w.Leader(Far))
			spent, err := l.Payment(Far, debit)
			w.Must(err)
			for at, want := range map[entry.Time]entry.Amount{closed: poor, spent.Row.AcceptedAt: 0} {
				b, err := l.BalanceAt(earner, ledger.Bound{Accepted: at})
				w.Require(err == nil && b.Final == want, "as of %v the earner has %d, and should have %d: %v", at.UTC(), b.Final, want, err)
			}
			after, err := l.Settlement(period)
			w.Require(err == nil && after.Last == before.Last, "a final period was %+v, and is now %+v, %v", before, after, err)
		})
	}
}

// Both payers have promised one time, so their stamps are a nanosecond apart, and the advice ends at near's last. Each
// stream has room below that for one cover, and two wages seem lost. One is in near's tail.
func TestATailIsNotCoveredWhenNoStreamHasRoomBeforeTheAdviceEnds(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, again := range map[string][]entry.Outpost{"once": nil, "near is lost again": {Near}, "third is lost again": {Third}} {
		t.Run(name, func(t *testing.T) {
			s, a, b := CalmWorld(t).spendCrowdedWages()
			s.lose(Third)
			s.bringBack(payers...)
			l := s.inspect(s.Leader(Far))
			for _, home := range again {
				s.Await(time.Minute, "far to follow", func() bool { return len(l.Summary().Closings) > 0 })
				s.destroy(home)
				s.bringBack(home)
			}
			for _, home := range payers {
				s.recovered(home)
			}
			s.pass(4 * lightTime)
			s.requireCovered(wage)
			for _, earner := range []entry.Account{a, b} {
				left := s.balanceOf(earner)
				s.Require(left.Final == 0 && left.Available == 0, "an earner has %+v", left)
			}
			receipt, err := s.offer(Near, s.batches[Near])
			s.Require(err == nil && receipt.Answers[0].Replayed, "the tail's wage gets %+v, %v", receipt, err)
		})
	}
}

// spendCrowdedWages has two accounts of far spend a wage from each payer, once near is lost.
func (w *World) spendCrowdedWages() (s *wages, a, b entry.Account) {
	s = &wages{World: w, batches: map[entry.Outpost]*ledger.Batch{}, last: map[entry.Outpost]*Machine{}, disks: map[entry.Outpost]*vfs.MemFS{}}
	a, b, w.opened = entry.NewAccount(Far, 1), entry.NewAccount(Far, 2), nil
	w.Blackout(Far, true)
	w.stall(Far)
	for _, payer := range payers {
		w.payUnchecked(payer, w.Bulk(payer, 200))
	}
	plan := ledger.NewPlan(w.missionTime(), 5*time.Minute, 0, 5*time.Minute)
	for _, payer := range payers {
		w.Must(w.command(payer, ledger.Control{Plan: &plan}))
	}
	w.Sim.Run(100 * ms)
	for _, payer := range payers {
		w.payUnchecked(payer, w.Bulk(payer, 1))
	}
	w.Sim.Run(300 * ms)
	s.disks[Third] = w.backUp(Third)
	s.send(true, w.Payment(w.RichAccount(Near), a, wage))
	s.send(false, w.Payment(w.RichAccount(Third), b, wage))
	w.pass(4 * lightTime)
	s.lose(Near)
	w.stall(Far)
	w.pass(10 * time.Minute)
	w.Blackout(Far, false)
	w.Await(w.Net.Wall(10*time.Minute), "the wages to clear", func() bool { return w.balanceOf(a).Ahead.Unspent+w.balanceOf(b).Ahead.Unspent == 2*wage })
	s.send(false, w.Payment(a, w.RichAccount(Far), poor+wage), w.Payment(b, w.RichAccount(Far), poor+wage))
	return s, a, b
}

// A lead that is taken back leaves near's stamps a nanosecond apart. Its last entry is a wage in its
// tail, and the advice ends there. So its stream has room for one cover, and third's wages need more.
func TestATailIsNotCoveredWhenItsStreamHasNoRoomForTheOtherCovers(t *testing.T) {
	longtest.Slow(t)
	const earners = watchedAccounts
	w := CalmWorld(t)
	w.opened = nil
	w.Blackout(Far, true)
	w.stall(Far)
	for _, payer := range payers {
		w.payUnchecked(payer, w.Bulk(payer, 200))
	}
	s := &wages{World: w, batches: map[entry.Outpost]*ledger.Batch{}, last: map[entry.Outpost]*Machine{}, disks: map[entry.Outpost]*vfs.MemFS{}}
	var credits, debits []ledger.Request
	for n := range uint32(earners) {
		credits = append(credits, w.Payment(w.RichAccount(Third), entry.NewAccount(Far, n+1), wage))
		debits = append(debits, w.Payment(entry.NewAccount(Far, n+1), w.RichAccount(Far), poor+wage))
	}
	for _, lead := range []time.Duration{5 * time.Minute, 0} {
		w.Must(w.command(Near, ledger.Control{Lead: &lead}))
		w.Sim.Run(100 * ms)
	}
	w.payUnchecked(Near, w.Bulk(Near, 1))
	w.Sim.Run(300 * ms)
	s.earner, debits[0].Amount = entry.NewAccount(Far, 1), poor+2*wage
	s.send(true, w.Payment(w.RichAccount(Near), s.earner, wage))
	s.send(false, credits...)
	w.pass(4 * lightTime)
	s.lose(Near)
	w.stall(Far)
	w.pass(5 * time.Minute)
	w.Blackout(Far, false)
	w.Await(w.Net.Wall(10*time.Minute), "the wages to clear", func() bool { return w.balanceOf(s.earner).Ahead.Unspent == 2*wage })
	s.send(false, debits...)
	s.lose(Third)
	s.bringBack(payers...)
	for _, home := range payers {
		w.recovered(home)
	}
	w.pass(4 * lightTime)
	w.requireCovered(earners * wage)
	b := w.balanceOf(s.earner)
	w.Require(b.Final == 0 && b.Available == 0, "the earner has %+v", b)
	w.requireKeys(s.batches[Near], w.count[Near])
}

// Far has a lead, so a credit that third pays after far's loss sorts before the debit.
func TestALaterCreditHidesNoLostOneFromABalanceByDate(t *testing.T) {
	longtest.Slow(t)
	w, earner, lead := CalmWorld(t), entry.NewAccount(Far, 1), 30*time.Minute
	w.opened = nil
	w.Must(w.command(Far, ledger.Control{Lead: &lead}))
	w.Sim.Run(100 * ms)
	debit := w.spendALostCredit(earner, func() { w.Wait(w.Pay(w.RichAccount(Third), earner, poor)) })
	l := w.ledgerOf(w.Leader(Far))
	spent, err := l.Payment(Far, debit)
	w.Must(err)
	b, err := l.BalanceAt(earner, ledger.Bound{Accepted: spent.Row.AcceptedAt})
	w.Must(err)
	w.Require(b.Final == 0, "as of its spending, the earner has %d", b.Final)
	w.requireCovered(poor)
	w.Require(w.balanceOf(earner).Final == poor, "the earner lacks the later credit")
}
