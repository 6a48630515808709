package sim

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica"
)

// newcomer is the slot after a calm world's three.
const newcomer = Third + 1

// ringWorld is outposts of one replica in a ring. Any newcomers are linked to the first, and are not started.
func ringWorld(t *testing.T, founders, newcomers int) *World {
	t.Parallel()
	n := WithNewcomers(SmallNetwork(founders, 1, func() time.Duration { return lightTime }), newcomers, func(entry.Outpost) network.Link {
		return network.Link{To: Near, Delay: 2 * time.Second, Rate: 40_000}
	})
	w := NewWorld(t, loop.NewSim(1), n)
	w.stopped = n.Active() &^ entry.FirstOutposts(founders)
	w.Heal()
	w.Settle(Near)
	w.Converge()
	return w
}

// changeAt commits a command of the roster, and gives the outpost's refusal.
func (w *World) changeAt(at entry.Outpost, c roster.Command) (err error) {
	answered := false
	leader, _, _ := w.Roles(at)
	leader.Receive(0, func(r *replica.Replica) {
		r.ControlAsync(ledger.Control{Roster: &c}, func(answer error) { answered, err = true, answer })
	})
	w.Await(5*time.Second, "an answer", func() bool { return answered })
	return err
}

func (w *World) seat(at, slot entry.Outpost) error {
	return w.changeAt(at, roster.Command{Seat: new(roster.SiteIn(w.Net.UpTo(int(slot)+1), slot))})
}

func (w *World) requireRefusal(err error, says string) {
	w.t.Helper()
	w.Require(err != nil && strings.Contains(err.Error(), says), "the answer is %v, and should say %q", err, says)
}

func (w *World) summaryAt(home entry.Outpost) *ledger.Summary {
	return w.inspect(w.Outposts[home][0]).Summary()
}

func (w *World) awaitRosterAt(home entry.Outpost, what string, holds func(*roster.Roster) bool) {
	w.t.Helper()
	w.Await(time.Minute, what, func() bool { return w.Leader(home) != nil && holds(&w.summaryAt(home).Roster) })
}

// requireFinality makes a payment at an outpost, and waits until it is final there.
func (w *World) requireFinality(home entry.Outpost) {
	w.t.Helper()
	r := w.Payment(w.RichAccount(home), w.RichAccount(home), 1)
	r.Memo = r.Key
	number := w.Wait(w.Submit(&ledger.Batch{Requests: []ledger.Request{r}}))
	w.Await(10*time.Second, "a new payment to be final", func() bool { return w.summaryAt(home).Final.Counts[home] >= number })
}

// restoreFromPeers loses an outpost's disks, and waits until it serves again.
func (w *World) restoreFromPeers(home entry.Outpost) {
	w.t.Helper()
	w.destroy(home)
	w.beginRestore(home, nil, ledger.Restore{})
	w.awaitServing(home)
	w.Checker.Closings = w.summaryAt(home).Closings
}

func TestNobodysFinalityWaitsForANewcomersBacklog(t *testing.T) {
	longtest.Slow(t)
	w := ringWorld(t, 3, 1)
	for range 100 {
		b := w.Bulk(Far, 500)
		for i := range b.Requests {
			b.Requests[i].Memo = w.newKey()
		}
		w.Wait(w.Submit(b))
	}
	w.Converge()
	w.Restart(newcomer)
	w.Add(newcomer)
	var joinedAt time.Duration
	w.Await(2*time.Minute, "the newcomer to serve", func() bool {
		for _, m := range w.Machines()[:newcomer] {
			lag := w.missionTime().Sub(entry.Time(m.Own().Frontier))
			w.Require(lag < lightTime+25*time.Second, "finality at %v lags by %v", m, lag)
		}
		if r := w.summaryAt(Near).Roster; joinedAt == 0 && r.Current().Has(newcomer) {
			joinedAt = w.Sim.Now()
		}
		return w.furnished != 0
	})
	took := w.Net.Mission(w.Sim.Now() - joinedAt)
	w.Require(took > 6*lightTime, "the backlog took only %v after the join, which shows nothing", took)
	w.finishLoad(w.Load(10))
}

func TestTheReferenceNetworkGrowsToEightUnderLoad(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := WithNewcomers(SmallNetwork(5, 3, func() time.Duration { return lightTime }), 3, func(slot entry.Outpost) network.Link {
		return network.Link{To: []entry.Outpost{network.Luna, network.Ceres, 5}[slot-5], Delay: 5 * time.Second, Rate: 2_000_000, Loss: 0.02}
	})
	w := NewWorld(t, loop.NewSim(1), n)
	w.stopped = n.Active() &^ entry.FirstOutposts(5)
	w.Heal()
	w.Converge()
	w.Watch()
	stop := w.Load(30)
	for slot := range w.stopped.All() {
		w.Restart(slot)
		w.Add(slot)
	}
	w.Await(time.Minute, "all three to serve", func() bool {
		home, sent := w.anyOutpost(), w.Sim.Now()
		c, answered := w.newCall(w.Bulk(home, 1)), false
		w.send(w.Leader(home), c, func() { answered = true })
		w.Await(100*ms, "an answer", func() bool { return answered })
		w.Require(c.lastErr == nil, "a payment at %v got %v", sent, c.lastErr)
		return w.errandsDone()
	})
	w.finishLoad(stop)
}

func TestOnlyTheSponsorGivesOutASlot(t *testing.T) {
	w := ringWorld(t, 3, 2)
	w.requireRefusal(w.seat(Far, newcomer), "earth-1, which is the sponsor")
	w.requireRefusal(w.seat(Near, newcomer+1), "can't have slot 4")
	w.Must(w.seat(Near, newcomer))
	first := w.summaryAt(Near).Roster.Site(newcomer)
	w.Must(w.seat(Near, newcomer))
	rival := first
	rival.Name = "rival"
	w.requireRefusal(w.changeAt(Near, roster.Command{Seat: &rival}), "can't have slot 3")
	rival.Name, rival.Slot = "luna", newcomer+1
	w.requireRefusal(w.changeAt(Near, roster.Command{Seat: &rival}), "has been used")
	r := w.summaryAt(Near).Roster
	w.Require(len(r.Members) == 4 && r.Site(newcomer).Edition == first.Edition, "the roster has become %+v", r)
}

func TestANewcomerThatNeverStartsHoldsUpOnlyARestore(t *testing.T) {
	w := ringWorld(t, 3, 1)
	w.Must(w.seat(Near, newcomer))
	w.awaitRosterAt(Far, "the slot to be known", func(r *roster.Roster) bool { return r.Vacant.Has(newcomer) })
	w.requireFinality(Far)
	w.destroy(Far)
	w.beginRestore(Far, nil, ledger.Restore{})
	w.excuse(newcomer, Far)
	w.awaitServing(Far)
	w.Checker.Closings = w.summaryAt(Far).Closings
	w.requireFinality(Far)
	coverage, err := w.inspect(w.Outposts[Far][0]).Coverage(w.missionTime().Add(-2 * lightTime))
	w.Require(err == nil && coverage.Awaited == nil, "a past period awaits %v, with %v", coverage.Awaited, err)

	w.Must(w.changeAt(Near, roster.Command{Withdraw: new(newcomer)}))
	w.Restart(newcomer)
	w.awaitRosterAt(Far, "the slot to be retired", func(r *roster.Roster) bool { return r.Retired().Has(newcomer) })
	w.Sim.Run(3 * time.Second)
	w.Require(w.summaryAt(Near).Roster.Vacant.Has(newcomer), "an outpost that was turned away has joined")
}

func TestNoJoinIsWrittenUnderABallot(t *testing.T) {
	w := ringWorld(t, 3, 1)
	w.Must(w.seat(Near, newcomer))
	w.destroy(Far)
	w.beginRestore(Far, nil, ledger.Restore{})
	w.Await(time.Minute, "a promise", func() bool { return w.summaryAt(Near).Answer.HasPromised() })
	w.Blackout(Third, true)
	w.Restart(newcomer)
	w.Sim.Run(5 * time.Second)
	s := w.summaryAt(Near)
	w.Require(s.Answer.HasPromised() && s.Roster.Events == nil, "the sponsor has written %+v", s.Roster.Events)
	w.Blackout(Third, false)
	w.awaitServing(Far, newcomer)
	w.requireNoFork()
}

// A newcomer that served on its sponsor's word alone would lose all that it had acknowledged with that sponsor.
func TestANewcomerWaitsUntilEveryMemberHoldsItsJoin(t *testing.T) {
	longtest.Slow(t)
	w := ringWorld(t, 3, 1)
	lead := time.Hour
	for _, home := range []entry.Outpost{Far, Third} { // so the join becomes final while they are dark
		w.Outposts[home][0].Receive(0, func(r *replica.Replica) { r.ControlAsync(ledger.Control{Lead: &lead}, func(error) {}) })
	}
	w.Sim.Run(2 * time.Second)
	w.Blackout(Far, true)
	w.Blackout(Third, true)
	w.Must(w.seat(Near, newcomer))
	w.Restart(newcomer)
	w.Await(time.Minute, "the join to be final", func() bool {
		s := w.summaryAt(Near)
		return s.Roster.First(entry.Join, newcomer).Within(s.Final.Counts)
	})
	w.Sim.Run(3 * time.Second)
	all, err := w.Outposts[newcomer][0].Replica.Roster()
	w.Must(err)
	own := all.Members[newcomer].Membership
	w.Require(!w.summaryAt(newcomer).Serves() && strings.Join(own.WaitingFor, " ") == "earth-2 luna", "the newcomer is %v", own)

	w.destroy(Near)
	w.beginRestore(Near, nil, ledger.Restore{})
	w.Heal()
	w.Add(newcomer)
	w.Await(3*time.Minute, "the newcomer to serve", w.errandsDone)
	w.requireNoFork()
}

func TestAFeedGoesOnAcrossAJoin(t *testing.T) {
	w := ringWorld(t, 3, 1)
	payee, l := entry.NewAccount(Third, accountsEach), w.inspect(w.Outposts[Third][0])
	start, err := l.FeedCursor(ledger.Bound{})
	w.Must(err)
	before, err := l.Feed(payee, start, 100)
	w.Must(err)
	w.Restart(newcomer)
	w.Add(newcomer)
	w.Converge()
	w.Wait(w.Pay(w.RichAccount(newcomer), payee, 77))
	w.Converge()
	page, err := l.Feed(payee, before.Next, 100)
	w.Require(err == nil && len(page.Rows) == 1 && page.Rows[0].Amount == 77, "the feed goes on with %+v and %v", page.Rows, err)
	page, err = l.Feed(payee, page.Next, 100)
	w.Require(err == nil && len(page.Rows) == 0, "the feed repeats %+v, with %v", page.Rows, err)
}

func TestALeaverStrandsNoMoney(t *testing.T) {
	w := ringWorld(t, 3, 0)
	account := func(home entry.Outpost, number uint32) entry.Account {
		return entry.NewAccount(home, watchedAccounts+number)
	}
	into, nextWeek := account(Third, 1), w.missionTime().Add(7*24*time.Hour).Reading()
	for _, r := range []ledger.Request{
		{Kind: entry.Hold, From: account(Near, 1), To: account(Far, 1), Amount: 500, Release: request.ReleaseTime(nextWeek)},
		{From: account(Near, 3), To: account(Near, 2), Amount: 30, Release: request.ReleaseTime(nextWeek)},
		{Kind: entry.Freeze, From: account(Near, 2)},
	} {
		r.Key = w.newKey()
		w.Wait(w.Submit(&ledger.Batch{Requests: []ledger.Request{r}}))
	}
	w.Blackout(Far, true)
	w.requireRefusal(w.changeAt(Near, roster.Command{Leave: account(Near, 1)}), "an outpost that stays")
	w.Retire(Near, into)
	w.awaitRosterAt(Third, "the announcement", func(r *roster.Roster) bool { return r.Leaving.Has(Near) })
	refused := w.Pay(account(Third, 2), account(Near, 1), 5)
	w.Wait(w.Pay(account(Far, 2), account(Near, 2), 700))
	w.Wait(w.Submit(&ledger.Batch{Requests: []ledger.Request{{From: account(Far, 2), To: account(Near, 4), Amount: 4, Release: request.ReleaseTime(nextWeek), Key: w.newKey()}}}))
	w.Sim.Run(5 * time.Second)
	w.Require(refused.Answers[0].Reason.String() == "payee_closed", "a payment to the leaver got %+v", refused.Answers[0])
	w.Require(w.summaryAt(Near).Roster.First(entry.WindUp, Near) == nil, "the leaver closes its accounts while a payer is dark")

	w.Heal()
	w.Converge()
	w.Stop(Near)
	b, err := w.inspect(w.Outposts[Third][0]).Balance(into)
	w.Must(err)
	const all = rich + watchedAccounts*poor + (accountsEach-watchedAccounts)*rich - 1 + 704 // the world began with a payment of 1
	w.Require(b.Final == all && b.DatedIn == 34 && b.Available == all-34, "the account has %+v", b)
	w.requireFinality(Far)
	w.Finish()
}

// The overdue credits take several steps to release, and the leaver winds up meanwhile.
func TestADatedCreditKeepsItsDateBehindManyOverdueOnes(t *testing.T) {
	w := ringWorld(t, 3, 0)
	w.Options.Ledger.Dated.PerStep = 2
	w.Stop(Near)
	w.Restart(Near)
	pay := func(home entry.Outpost, rows int, after time.Duration) {
		b := &ledger.Batch{}
		for range rows {
			b.Requests = append(b.Requests, ledger.Request{From: w.RichAccount(home), To: w.RichAccount(Near), Amount: 1, Release: ledger.ReleaseAfter(after), Key: w.newKey()})
		}
		w.Wait(w.Submit(b))
	}
	w.Blackout(Far, true)
	pay(Far, 3000, time.Second)
	pay(Far, 600, 7*24*time.Hour)
	pay(Near, 1, time.Minute)
	into := w.RichAccount(Third)
	w.Retire(Near, into)
	w.Sim.Run(3 * time.Second)
	w.Heal()
	w.Converge()
	b, err := w.inspect(w.Outposts[Third][0]).Balance(into)
	w.Require(err == nil && b.DatedIn == 600, "the account has %+v, with %v", b, err)
}

func TestTwoLeaversDoNotCutAThirdOff(t *testing.T) {
	w := ringWorld(t, 4, 0)
	const left, opposite, right entry.Outpost = 1, 2, 3
	into := roster.Command{Leave: w.RichAccount(Near)}
	w.Must(w.changeAt(left, into))
	w.Must(w.changeAt(right, into))
	w.awaitRosterAt(opposite, "the first to retire", func(r *roster.Roster) bool { return r.Retired().Has(left) })
	w.Stop(left)
	w.Sim.Run(5 * time.Second)
	w.Require(w.summaryAt(right).Roster.First(entry.WindUp, right) == nil, "both leave")
	w.requireFinality(opposite)
}

func TestALeaveThatWouldCutTheOthersOffIsRefused(t *testing.T) {
	w := ringWorld(t, 3, 1)
	w.Must(w.seat(Near, newcomer))
	w.requireRefusal(w.changeAt(Near, roster.Command{Leave: w.RichAccount(Far)}), "no path of links would join")
}

func TestAnOutpostRestoredFromBeforeALeaveDoesNotWaitForTheLeaver(t *testing.T) {
	w := ringWorld(t, 3, 0)
	w.Retire(Third, w.RichAccount(Near))
	w.Converge()
	w.Stop(Third)
	w.restoreFromPeers(Far)
	w.requireFinality(Far)
	w.Finish()
}

// If its last entry were sent as a watermark, the closing's floor would lie at the end of time.
func TestALeaverIsRestoredAfterItsLastEntry(t *testing.T) {
	w := ringWorld(t, 3, 0)
	lead := 10 * time.Minute
	w.Outposts[Third][0].Receive(0, func(r *replica.Replica) { r.ControlAsync(ledger.Control{Lead: &lead}, func(error) {}) })
	w.Retire(Third, w.RichAccount(Near))
	w.awaitRosterAt(Near, "the last entry", func(r *roster.Roster) bool { return r.Left.Has(Third) })
	w.restoreFromPeers(Third)
	floor := entry.Time(w.Checker.Closings.Floor(Third))
	w.Require(floor < w.missionTime().Add(lead), "the floor is %v", floor.UTC())
	w.Finish()
}

func TestADestroyedOutpostMovesWhileAnotherIsDarkAndThenLeaves(t *testing.T) {
	w := ringWorld(t, 4, 0)
	w.Settle(Third)
	w.Converge()
	w.Blackout(Far, true)
	w.destroy(Third)
	w.Move(Third, Near)
	w.beginRestore(Third, nil, ledger.Restore{})
	w.Sim.Run(5 * time.Second)
	w.Require(!w.summaryAt(Third).Serves(), "it serves without the dark outpost's word")
	w.Heal()
	w.awaitServing(Third)
	w.Checker.Closings = w.summaryAt(Third).Closings
	w.requireFinality(Far)
	w.Retire(Third, w.RichAccount(Far))
	w.Finish()
}

// A copy of the request may still be on its way, and must not pay once the payee is known.
func TestARefusalStandsOnceItsPayeesOutpostHasJoined(t *testing.T) {
	w := ringWorld(t, 3, 1)
	payer, payee := w.RichAccount(Far), w.RichAccount(newcomer)
	b := &ledger.Batch{Requests: []ledger.Request{
		w.Payment(payer, payee, 5),
		{Kind: request.Refund, From: payer, To: payee, Of: &entry.ID{Stream: newcomer, Number: 1}, Key: w.newKey()},
	}}
	for _, again := range []bool{false, true} {
		c := w.Submit(b)
		w.Await(time.Minute, "an answer", func() bool { return c.Answers != nil })
		for _, a := range c.Answers {
			w.Require(a.Outcome == ledger.Refused && a.Replayed == again, "the answers are %+v", c.Answers)
		}
		if !again {
			w.Restart(newcomer)
			w.Add(newcomer)
			w.Converge()
		}
	}
	w.Finish()
}

// No path leads from a retired outpost, so no link is the quickest for its stream.
func TestNewcomersGetTheStreamOfAnOutpostThatHasRetired(t *testing.T) {
	t.Parallel()
	n := WithNewcomers(SmallNetwork(2, 1, func() time.Duration { return lightTime }), 2, func(slot entry.Outpost) network.Link {
		return network.Link{To: slot - 1, Delay: []time.Duration{lightTime, time.Second}[slot-2], Rate: 2_000_000}
	})
	w := NewWorld(t, loop.NewSim(1), n)
	w.stopped = n.Active() &^ entry.FirstOutposts(2)
	w.Heal()
	w.Sim.Run(3 * time.Second)
	w.Retire(Near, w.RichAccount(Far))
	w.Converge()
	for _, slot := range []entry.Outpost{2, 3} {
		w.Add(slot)
		w.awaitRosterAt(Far, "a slot", func(r *roster.Roster) bool { return len(r.Members) > int(slot) })
	}
	w.Sim.Run(10 * time.Second)
	w.Restart(2)
	w.Restart(3)
	w.Converge()
	w.destroy(3)
	w.beginRestore(3, nil, ledger.Restore{})
	w.restoreFromPeers(2)
	w.awaitServing(3)
	w.Finish()
}
