package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

func TestKnownIssueARestoreWaitsForALeaverThatWasStoppedAsItRetired(t *testing.T) {
	w := ringWorld(t, 3, 0)
	w.Retire(Third, w.RichAccount(Near))
	w.Await(time.Minute, "the leaver to retire", func() bool { return w.hasRetired(Third, Third) })
	w.Stop(Third)
	w.pass(10 * lightTime)
	w.destroy(Far)
	w.beginRestore(Far, nil, ledger.Restore{})
	w.pass(2 * time.Hour) // twice the silence after which a leaver counts as gone
	serves := w.Leader(Far) != nil && w.inspect(w.Leader(Far)).Serves()
	knowntest.ExpectFailure(t, serves, "the restored outpost serves: %t; the survivor has the leaver as retired: %t", serves, w.hasRetired(Near, Third))
}

func TestKnownIssueARestoreForgetsAKeyThatSignedInTheDark(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 1, func() time.Duration { return lightTime }))
	w.Net.Format = int(ledger.NewestFormat)
	certify(w)
	w.begin()
	a, backup := w.admins(), w.backUp(Far)
	w.Blackout(Far, true)
	rotate := func() {
		a.rotate(false, w.Outposts[Far]...)
		w.Sim.Run(5 * time.Second)
	}
	rotate()
	signed, err := w.Leader(Far).Replica.Notary().Checkpoint(w.ledgerOf(w.Leader(Far)).Queries)
	w.Must(err)
	verify := func() error {
		keys, err := w.Leader(Far).Replica.Notary().Keys(w.ledgerOf(w.Leader(Far)).Queries)
		w.Must(err)
		_, err = keys.Checkpoint(signed.GetJws())
		return err
	}
	rotate()
	w.Must(verify())
	w.destroy(Far)
	w.pass(10 * lightTime)
	w.Blackout(Far, false)
	w.restore(Far, backup, ledger.Restore{})
	w.awaitServing(Far)
	w.Sim.Run(10 * time.Second)
	err = verify()
	knowntest.ExpectFailure(t, err == nil, "a true checkpoint gives %v", err)
}
