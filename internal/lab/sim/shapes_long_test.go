//go:build long

package sim

import (
	"path"
	"reflect"
	goruntime "runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/replica/status"
)

// shapes are states of Far's group other than the one that it is founded in.
var shapes = map[string]func(*World){"gaps": (*World).spreadSlots, "adding": (*World).holdAnAddition}

func init() {
	afterFirstStart = func(w *World) {
		if names := strings.Split(w.t.Name(), "/"); names[0] == "TestFaultsOnOtherShapes" {
			w.Require(len(w.Outposts[Far]) == 3, "this test's group is not one of three")
			shapes[names[1]](w)
		}
	}
}

// spreadSlots leaves Far with the replicas 2, 4 and 5.
func (w *World) spreadSlots() {
	z, founders := w.resizer(), w.Outposts[Far]
	for range 2 {
		z.add(Far)
		z.wait()
	}
	for _, m := range []*Machine{founders[0], founders[2]} {
		z.remove(m)
		z.wait()
	}
}

// holdAnAddition has one more replica join Far, and keeps the data from it. Once the test is over it must get its vote.
// A restore has it start afresh, as all the replicas in the network file do.
func (w *World) holdAnAddition() {
	z := w.resizer()
	m := z.add(Far)
	m.starved = true
	w.joiner, w.Outposts[Far] = m, slices.DeleteFunc(w.Outposts[Far], func(other *Machine) bool { return other == m })
	w.Await(10*time.Second, "the addition to begin", func() bool {
		return w.Leader(Far) != nil && w.Leader(Far).Replica.Standing().Changing.Has(m.Slot)
	})
	release := func() { m.starved, w.joiner, w.Outposts[Far] = false, nil, append(w.Outposts[Far], m) }
	var followRestores func()
	followRestores = func() {
		if !slices.ContainsFunc(w.Outposts[Far], func(o *Machine) bool { return o.process != nil && o.Replica.Standing().Extent.Lineage != 0 }) {
			w.Sim.After(5*ms, followRestores)
			return
		}
		release()
		m.CutPower()
		m.Wipe()
		m.Start()
	}
	followRestores()
	w.t.Cleanup(func() {
		unwell := func(o *Machine) bool { return o.process == nil || !o.votes() || o.Alarmed(status.AlarmVault) }
		if w.joiner != nil && !w.t.Failed() && !slices.ContainsFunc(w.Outposts[Far], unwell) {
			release()
			z.wait()
		}
	})
}

func TestFaultsOnOtherShapes(t *testing.T) {
	t.Parallel()
	for shape := range shapes {
		for _, test := range faultCases {
			t.Run(shape+"/"+path.Ext(goruntime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
		}
	}
}

// faultCases are the quicker tests of faults within one outpost. journal/bugs/faults-in-an-addition.md says which others were run once.
var faultCases = []func(*testing.T){
	TestABadSectorIsRebuilt,
	TestABalanceThatDivergesIsNeverSpent,
	TestAFollowerThatCantReachTheVaultIsNamed,
	TestAFollowersFullDiskCostsNothing,
	TestAFullDiskIsUsedWhileItsPeersAreCutFromEachOther,
	TestALastDiskIsRestoredWithinARoundTrip,
	TestALeaderThatAloneCantReachTheVaultGivesWay,
	TestALeaderThatCannotSendItsLogInTimeIsReplaced,
	TestALeaderThatLosesLongMessagesIsReplacedAndNamed,
	TestAReplicaThatWasCutOffDoesNotSpeakForTwoOldDisks,
	TestARollingRestartDoesNotWaitForAVaultThatHangs,
	TestAStuckFollowerCampaignsLastButCanWin,
	TestAVouchForAnOldDiskIsRefused,
	TestDisksThatArePutBackServeAndSendNothing,
	TestFastLeaderDiesAndSlowOneTakesOver,
	TestMajorityOfFullDisksTurnsPaymentsAway,
	TestMinorityOfFullDisksCostsNothing,
	TestOneWrongClockDoesNotMoveTheTimeOfTokens,
	TestPowerFailsAsAPaymentIsAcknowledged,
	TestReadErrorsAtEveryReplicaDestroyNothing,
	TestRestartsBesideAReplicaThatStayedUpNeedNoVault,
	TestStatusNamesAWrongClock,
	TestWithNoAgreeingMajorityTheOutpostHalts,
}
