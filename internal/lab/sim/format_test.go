package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// foundedIn starts a network whose far outpost is dark from the genesis. The format 0 is that of one which an earlier release founded.
func foundedIn(t *testing.T, format ledger.Format) *World {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.Net.Format = int(format)
	w.Blackout(Far, true)
	for _, m := range w.Machines() {
		m.Start()
	}
	return w
}

func TestTheCommonFormatWaitsForEveryOutpostAndOutlastsRestarts(t *testing.T) {
	longtest.Slow(t)
	w := foundedIn(t, 0)
	common := func() ledger.Format {
		w.Sim.Run(3 * time.Second)
		leader, _, _ := w.Roles(Near)
		return w.inspect(leader).Summary().CommonFormat
	}
	w.Require(common() == ledger.Format6, "with an outpost that was never heard, the common format is %d", common())
	w.Blackout(Far, false)
	w.Require(common() == ledger.NewestFormat, "the common format did not rise")
	w.Blackout(Far, true)
	for _, m := range w.Outposts[Near] {
		m.Kill()
	}
	w.Revive(Near)
	w.Require(common() == ledger.NewestFormat, "the common format fell in a restart")
}

func TestAnOutpostThatWasNeverHeardGetsAdvices(t *testing.T) {
	longtest.Slow(t)
	for _, format := range []ledger.Format{0, ledger.NewestFormat} {
		t.Run(fmt.Sprint("founded in ", format), func(t *testing.T) {
			w := foundedIn(t, format)
			w.Sim.Run(time.Second)
			earner := w.behind()
			for _, l := range w.Net.Links { // nothing that it sends ever arrives
				if l.From == Far {
					w.stalled[l.ID()] = func([]byte) bool { return true }
				}
			}
			w.spendAhead(earner)
			clear(w.stalled)
			w.Finish()
		})
	}
}

func storedByTheThirdRelease(t *testing.T) (*World, *Machine) {
	t.Parallel()
	w := fixtureWorld(t, ledger.Format3)
	m := w.Outposts[Near][0]
	m.Wipe()
	_, err := vfs.Clone(vfs.Default, m.disk, fixtureDir(ledger.Format3), dataDir, vfs.CloneSync)
	w.Must(err)
	return w, m
}

// That release stored the same for a holder's batch as for a gateway's, whose key is now used up for all payers.
func TestABatchOfTheThirdReleaseIsNotPaidAgainWithOtherPayers(t *testing.T) {
	w, m := storedByTheThirdRelease(t)
	m.Start()
	w.ledgerOf(m)
	again := fixtureAtomic("late wages")
	again.AnyPayer = true
	w.Require(w.answersTo(again)[0].Replayed, "the batch is not in the stored data")
	again.Requests[0].From, again.Requests[1].From = entry.NewAccount(Near, 10), entry.NewAccount(Near, 11)
	got := w.answersTo(again)[0]
	w.Require(got == ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.KeyReused}, "with other payers it gets %+v", got)
}

// The stored replica's peers had last reported format 3, and only it is started.
func TestOldDataWaitsForItsPeersUnlessAnOperatorSaysThatAllAreUpgraded(t *testing.T) {
	w, m := storedByTheThirdRelease(t)
	restart := func() (s *ledger.Summary, alarm string) {
		m.Kill()
		m.Start()
		w.Sim.Run(3 * time.Second)
		alarms := m.Own().Alarms
		if i := slices.IndexFunc(alarms, func(a status.Alarm) bool { return a.Kind == status.AlarmUpgrade }); i >= 0 {
			alarm = alarms[i].Detail
		}
		return w.ledgerOf(m).Summary(), alarm
	}

	s, alarm := restart()
	w.Require(s.Format == ledger.Format6 && s.CommonFormat == ledger.Format3, "it is in format %d, and takes the network to read %d", s.Format, s.CommonFormat)
	w.Require(strings.Contains(alarm, w.Net.Name(Near+1)) && strings.Contains(alarm, "--all-upgraded"), "its alarm is %q", alarm)

	for _, w.allUpgraded = range []bool{true, false} { // the word is needed once
		s, alarm = restart()
		w.Require(s.Format == ledger.NewestFormat && s.CommonFormat == ledger.Format6 && alarm == "", "it is in format %d of %d, with the alarm %q", s.Format, s.CommonFormat, alarm)
	}
}

// It will never report a newer format, and a backup from before its leave doesn't even hold its last entry.
func TestNobodyWaitsForAnOutpostThatRetiredInFormat5(t *testing.T) {
	longtest.Slow(t)
	w := format5World(t)
	backup := w.backUp(Far)
	w.Retire(Third, w.RichAccount(Near))
	w.Converge()
	w.Stop(Third)
	w.Options.OldestFormat = 0
	for _, m := range slices.Concat(w.Outposts[Near], w.Outposts[Far]) {
		m.Kill()
		m.Start()
		w.Sim.Run(3 * time.Second)
	}
	requireUpgraded := func(home entry.Outpost) {
		w.requireFinality(home)
		w.Require(!w.Leader(home).Alarmed(status.AlarmUpgrade), "the alarms are %v", w.Leader(home).Own().Alarms)
		w.Require(w.summaryAt(home).EveryOutpostReads(ledger.NewestFormat), "the common format is %d", w.summaryAt(home).CommonFormat)
	}
	requireUpgraded(Near)
	requireUpgraded(Far)
	w.destroy(Far)
	w.beginRestore(Far, backup, ledger.Restore{})
	w.awaitServing(Far)
	w.Checker.Closings = w.summaryAt(Far).Closings
	requireUpgraded(Far)
	w.Finish()
}

// The dark outpost's last report may never reach the newcomer.
func TestANewcomerToAnOldNetworkDoesNotWaitForADarkOutpostsFormat(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := WithNewcomers(SmallNetwork(3, 1, func() time.Duration { return lightTime }), 1, func(entry.Outpost) network.Link {
		return network.Link{To: Near, Delay: 2 * time.Second, Rate: 2_000_000}
	})
	n.Format = 0
	w := NewWorld(t, loop.NewSim(1), n)
	w.stopped = 1 << newcomer
	w.Heal()
	w.Settle(Far)
	w.Converge()
	w.Blackout(Far, true)
	for _, home := range []entry.Outpost{Near, Third} { // they keep reports only in memory
		w.Stop(home)
	}
	for _, home := range []entry.Outpost{Near, Third, newcomer} {
		w.Restart(home)
	}
	w.Add(newcomer)
	w.Await(time.Minute, "the newcomer to hold the dark outpost's entries", func() bool {
		return w.Leader(newcomer) != nil && w.heldAt(newcomer, Far) == w.count[Far]
	})
	w.Require(!w.Leader(newcomer).Alarmed(status.AlarmUpgrade), "its alarms are %v", w.Leader(newcomer).Own().Alarms)
	w.Blackout(Far, false)
	w.finishLoad(w.Load(10))
}
