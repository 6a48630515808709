package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
)

// slowPuts has each of Far's log objects take up to some time, so that they overtake each other.
func (w *World) slowPuts(most time.Duration) {
	for _, m := range w.Outposts[Far] {
		for i := range 8 {
			w.slowLoops[m.loopName(fmt.Sprint("vault-send-", i))] = most
		}
	}
}

func TestASlowVaultLagsByOneCallAndNeverHasAGap(t *testing.T) {
	const call = 1500 * ms
	w := vaultWorld(t)
	stop := w.Load(20)
	w.Await(5*time.Second, "the vault to keep up", w.storedInVault)
	w.Sim.Run(300 * ms)
	w.slowPuts(call)
	leader, lineage := w.Leader(Far), w.farShipping().Lineage.ID
	var committed []uint64
	late := 0
	for range 150 {
		committed = append(committed, leader.Replica.Standing().Commit)
		w.Sim.Run(100 * ms)
		head, err := w.OpenVault(Far).Head(lineage)
		w.Require(err == nil && head.Index == head.Shown, "a restore would meet a gap: %+v, %v", head, err)
		if ago := len(committed) - int((call+400*ms)/(100*ms)); ago >= 0 {
			w.Require(head.Index >= committed[ago], "the vault has %d of the %d that were committed a call ago", head.Index, committed[ago])
		}
		if lag := *leader.Own().VaultLag; lag > time.Second {
			late++
			w.Require(leader.vaultAlarm() != "", "the vault lacks %v, with no alarm", lag)
		}
	}
	w.Require(late > 0, "the vault was never late")
	w.slowPuts(0)
	w.AwaitVault(Far)
	w.finishLoad(stop)
}

func TestOnePutThatHangsHoldsUpNoOther(t *testing.T) {
	w := vaultWorld(t)
	leader := w.Leader(Far)
	leader.process.Hold(leader.loopName("vault-send-7"))
	committed := leader.Replica.Standing().Commit
	w.Sim.Run(900 * ms)
	w.Require(w.inVault() >= committed && w.storedInVault(), "the vault has %d of %d", w.inVault(), committed)
}

func TestAVaultThatIsLateAgainAndAgainKeepsItsAlarmInBetween(t *testing.T) {
	w := vaultWorld(t)
	w.Await(5*time.Second, "the vault to keep up", w.storedInVault)
	w.Sim.Run(300 * ms)
	leader, follower, _ := w.Roles(Far)
	for range 2 {
		w.Require(leader.vaultAlarm() == "", "one late object has left the alarm %q", leader.vaultAlarm())
		leader.process.Hold(leader.loopName("vault-log"))
		w.Sim.Run(1200 * ms)
		w.Require(strings.Contains(leader.vaultAlarm(), "lacks the last 1s"), "the alarm is %q", leader.vaultAlarm())
		leader.process.Release()
		w.Sim.Run(time.Second)
	}
	for _, m := range []*Machine{leader, follower} {
		w.Require(strings.Contains(m.vaultAlarm(), "again and again"), "at %v the alarm is %q", m, m.vaultAlarm())
	}
	w.AwaitVault(Far)
}

func TestAReplicaThatShipsToAnotherVaultThanItsFileNamesIsAnAlarm(t *testing.T) {
	w := vaultWorld(t)
	_, follower, _ := w.Roles(Far)
	moved := w.Net.Clone()
	moved.Outposts[Far].Vault = "/mnt/new"
	follower.Replica.FollowFile(moved)
	w.awaitVaultAlarm("has named another vault")
}

// A store may be slow because its link is full. More repeats would then make it slower still, and it would never catch up.
func TestABusyOutpostRepeatsLittleToASlowVault(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.Options.Vault.LogBytes, w.Options.Group.RetainBytes = 4<<20, 4<<20
	for _, m := range w.Outposts[Far] {
		m.Kill()
		m.Start()
		w.AwaitVault(Far)
	}
	sent, distinct := 0, map[uint64]bool{}
	w.Vaults[Far].onPut = func(name string) {
		var ignored, first, last uint64
		if _, object, ok := strings.Cut(name, "/log/"); ok {
			_, err := fmt.Sscanf(object, "%x-%x-%x-%x-%x", &ignored, &ignored, &ignored, &first, &last)
			w.Must(err)
			for ; first <= last; first++ {
				sent, distinct[first] = sent+1, true
			}
		}
	}
	w.slowPuts(4 * time.Second)
	for range 32 {
		w.Submit(w.Bulk(Far, 300))
		w.Sim.Run(250 * ms)
	}
	w.slowPuts(0)
	w.AwaitVault(Far)
	w.Require(sent <= 2*len(distinct), "%d log entries were sent %d times", len(distinct), sent)
}
