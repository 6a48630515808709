package sim

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

// lostJoin is two founders that are restored from copies older than a third outpost's join, and go on without it.
type lostJoin struct {
	*World
	before, after [Third + 1]*vfs.MemFS
}

// joinAThird gives a world whose newcomer serves, and has written nothing yet.
func joinAThird(t *testing.T) *lostJoin {
	longtest.Slow(t)
	t.Parallel()
	n := WithNewcomers(SmallNetwork(2, 3, func() time.Duration { return lightTime }), 1, func(entry.Outpost) network.Link {
		return network.Link{To: Near, Delay: 2 * time.Second, Rate: 2_000_000}
	})
	w := &lostJoin{World: NewWorld(t, loop.NewSim(1), n)}
	w.Heal()
	w.requireFinality(Near)
	w.before[Near], w.before[Far] = w.backUp(Near), w.backUp(Far)
	w.seatTheThird()
	w.awaitServing(Third)
	return w
}

func (w *lostJoin) seatTheThird() {
	w.Await(time.Minute, "a slot", func() bool {
		return len(w.summaryAt(Near).Roster.Members) > int(Third) || w.seat(Near, Third) == nil
	})
}

var thirdsAccount = entry.NewAccount(Third, 1)

func (w *lostJoin) opening() *ledger.Batch {
	return &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: thirdsAccount, Amount: rich, Memo: "Settler", Key: w.newKey()}}}
}

func (w *lostJoin) mustPay(from, to entry.Account, amount entry.Amount) {
	w.t.Helper()
	a := w.payUnchecked(from.Home(), &ledger.Batch{Requests: []ledger.Request{w.Payment(from, to, amount)}})
	w.Require(a.Outcome == ledger.Accepted, "the payment got %+v", a)
	w.Sim.Run(3 * time.Second)
}

// trade has the newcomer pay and be paid, and then copies every outpost.
func (w *lostJoin) trade() {
	w.payUnchecked(Third, w.opening())
	w.mustPay(thirdsAccount, w.RichAccount(Far), 500)
	w.mustPay(w.RichAccount(Far), thirdsAccount, 70)
	for home := range entry.Outpost(len(w.after)) {
		w.after[home] = w.backUp(home)
	}
}

// loseTheFounders restores both from before the join. The forgetful ones come back with folders that are as old.
func (w *lostJoin) loseTheFounders(forgetful ...entry.Outpost) {
	w.destroy(Near)
	w.destroy(Far)
	for _, home := range forgetful {
		w.Outposts[home][0].everywhere(func(m *Machine) { m.newcomers = nil })()
	}
	w.Sim.Run(time.Second)
	w.comeBack(Near, w.before[Near])
	w.comeBack(Far, w.before[Far])
}

func (w *lostJoin) forgetTheJoin() {
	w.Stop(Third)
	w.loseTheFounders(Near, Far)
	w.awaitServing(Near, Far)
	w.Require(len(w.summaryAt(Near).Roster.Members) == 2, "the founders remember the newcomer")
}

func (w *lostJoin) comeBack(home entry.Outpost, from *vfs.MemFS) {
	w.destroy(home)
	w.stopped &^= 1 << home
	w.beginRestore(home, from, ledger.Restore{Rank: uint64(w.Sim.Now())})
}

// requireOneHistory has some outposts make new payments final, and checks the history that they share.
func (w *lostJoin) requireOneHistory(homes ...entry.Outpost) {
	w.t.Helper()
	w.Watch()
	w.awaitServing(homes...)
	w.mustPay(w.RichAccount(Near), w.RichAccount(Far), 3)
	w.mustPay(w.RichAccount(Far), w.RichAccount(Near), 4)
	s := w.summaryAt(Near)
	clear(w.count)
	for stream := range entry.Outpost(s.View.Streams()) {
		w.count[stream] = s.View.Count(stream)
	}
	first := w.export(w.Leader(Near))
	for _, home := range homes {
		w.Require(bytes.Equal(w.export(w.Leader(home)), first), "the history at %s differs", w.Net.Name(home))
	}
	checker := check.New(w.Net)
	checker.Closings = s.Closings
	_, err := checker.Histories(w.t.Context(), []check.History{{Outpost: Near, Length: w.total(), Open: func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(first)), nil
	}}})
	w.Require(err == nil && len(checker.Findings()) == 0, "broken promises: %v, %v", checker.Findings(), err)
}

func TestOneFolderThatRemembersAJoinKeepsTheNewcomersPayments(t *testing.T) {
	w := joinAThird(t)
	w.trade()
	w.Blackout(Third, true)
	w.mustPay(thirdsAccount, w.RichAccount(Near), 9)
	w.loseTheFounders(Near)
	w.Sim.Run(10 * time.Second)
	w.Require(!w.summaryAt(Near).Serves() && !w.summaryAt(Far).Serves(), "the founders go on without the newcomer")
	w.Heal()
	w.requireOneHistory(Near, Far, Third)
	w.Require(w.count[Third] == 3, "the newcomer has kept %d of its 3 entries", w.count[Third])
}

// One founder has only heard that the newcomer has retired. The other holds its join, and so needs the rest of its stream.
func TestFoundersRestoredFromBeforeALastEntryAskTheLeaver(t *testing.T) {
	w := joinAThird(t)
	w.trade()
	w.Must(w.changeAt(Third, roster.Command{Leave: w.RichAccount(Near)}))
	for _, home := range []entry.Outpost{Near, Far} {
		w.awaitRosterAt(home, "the retirement", func(r *roster.Roster) bool { return r.Retired().Has(Third) })
	}
	w.before[Far] = w.after[Far]
	w.loseTheFounders()
	w.requireOneHistory(Near, Far)
	w.Require(w.summaryAt(Near).Roster.Left.Has(Third), "the leaver's last entry is lost")
}

func TestALaterCopyBringsBackNoEntryOfALostJoin(t *testing.T) {
	w := joinAThird(t)
	w.trade()
	w.forgetTheJoin()
	w.comeBack(Far, w.after[Far])
	w.excuse(Third, Far)
	w.requireOneHistory(Near, Far)
}

// The tail of the later copy pays the newcomer. If that stood, the newcomer would reopen the account before it had joined again.
func TestATailPaysAnOutpostWhoseJoinIsLost(t *testing.T) {
	w := joinAThird(t)
	w.payUnchecked(Third, w.opening())
	w.Sim.Run(3 * time.Second)
	last, first := w.lastDiskWithTail(&ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Far), thirdsAccount, 70)}})
	w.Require(first.Outcome == ledger.Accepted, "the payment got %+v", first)
	disk := w.salvageLastDisk(last)
	w.forgetTheJoin()
	w.comeBack(Far, disk)
	w.excuse(Third, Far)
	w.awaitServing(Far)
	w.comeBack(Third, nil)
	w.requireOneHistory(Near, Far, Third)
}

func TestANewcomerThatOutlivesItsJoinHaltsUntilItIsRestored(t *testing.T) {
	w := joinAThird(t)
	w.trade()
	w.Blackout(Third, true)
	w.mustPay(thirdsAccount, w.RichAccount(Near), 9)
	w.forgetTheJoin()
	w.seatTheThird()
	w.Restart(Third)
	w.Heal()
	w.Await(time.Minute, "the newcomer to halt", func() bool { return w.Leader(Third) != nil && w.summaryAt(Third).Halted })
	w.Sim.Run(5 * time.Second)
	w.Require(w.summaryAt(Near).View.Count(Third) == 0, "the sponsor has taken in entries that nobody waited for")
	w.comeBack(Third, w.after[Third])
	w.requireOneHistory(Near, Far, Third)
}

func TestATailWaitsUntilALostJoinIsWrittenAgain(t *testing.T) {
	w := joinAThird(t)
	b := w.opening()
	last, _ := w.lastDiskWithTail(b)
	disk := w.salvageLastDisk(last)
	w.forgetTheJoin()
	w.seatTheThird()
	w.comeBack(Third, disk)
	w.requireOneHistory(Near, Far, Third)
	w.requireKeys(b, 1)
}

// The lead keeps its last entry from being final, so a closing opens its new life. It is a newcomer again, and is never admitted.
func TestANewcomerThatIsRestoredAfterItsLastEntryRetires(t *testing.T) {
	w := joinAThird(t)
	w.Must(w.command(Third, ledger.Control{Lead: new(10 * time.Minute)}))
	w.Must(w.changeAt(Third, roster.Command{Leave: w.RichAccount(Near)}))
	w.awaitRosterAt(Near, "the last entry", func(r *roster.Roster) bool { return r.Left.Has(Third) })
	w.comeBack(Third, nil)
	w.Await(time.Minute, "a closing", func() bool { return len(w.summaryAt(Near).Closings) == 1 })
	w.awaitRosterAt(Near, "the retirement", func(r *roster.Roster) bool { return r.Retired().Has(Third) })
}
