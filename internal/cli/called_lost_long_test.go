//go:build long

package cli_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

const loneReplicas = `
[[outpost]]
name = "earth"
replicas = 1
vault = "none"
[[outpost]]
name = "mars"
replicas = 1
vault = "none"
[[link]]
between = ["earth", "mars"]
delay = "20s"
rate = "2 Mbit/s"
`

// Mars's disk ends with a payment that it doesn't know to be committed. Earth is given a closing that called the payment
// lost, as the third release wrote them: with an odd ID, and with no word of a tail.
func TestRunbookPaymentsThatTheThirdReleaseCalledLost(t *testing.T) {
	t.Parallel()
	for ruling, replayed := range map[string]string{"remake": "true", "drop": "false"} {
		t.Run(ruling, func(t *testing.T) {
			o := newOperator(t)
			o.write("network.toml", loneReplicas)
			o.write("accounts.csv", "account,name,balance\nearth:1,Depot,0\nmars:1,Greenhouse,100.00\n")
			o.run(upSmall+" --detach", 0, "")
			o.awaitHealth(2)
			o.run("fault kill earth", 0, "")
			disk := o.lab().Replica(mars, 0)
			var before uint64
			labtest.Await(t, "a read of the log", func() bool {
				before, _ = raftgroup.LastCommitted(vfs.Default, disk.DataDir())
				return before > 0
			})
			o.run("fault blackout mars", 0, "")
			o.run(payBefore+" --timeout 2m", 0, "accepted")
			o.run("fault kill mars", 0, "")
			o.appendRecord(disk, func(r *raftlog.Record) { r.State.Commit = before })

			cut := closing.Cut{Stream: mars, Count: 1, Opens: closing.NewLife(1), Floor: entry.Stamp(entry.TimeOf(o.lab().Admin.Network.Genesis).Add(time.Second))}
			learn := ledger.Control{Move: &closing.Move{Learn: &closing.Closing{ID: 1, Cuts: []closing.Cut{cut}, Needs: make([]closing.Prefix, 2)}}}
			command, err := learn.Command(ledger.NewestFormat, 0)
			o.check(err)
			o.commitToLog(o.lab().Replica(earth, 0), command)
			o.run("fault restart earth", 0, "")
			o.run("fault restore mars", 0, "")

			const restore = "backup restore --from-peers --replica mars/1 --yes"
			o.run(restore, 0, "")
			o.run("fault restart mars", 0, "")
			o.awaitStatus("--called-lost")
			o.run("fault kill mars", 0, "")
			o.run(restore+" --called-lost "+ruling, 0, "")
			o.run("fault restart mars", 0, "")
			o.awaitOutput(payBefore+" --timeout 2m", 0, `"replayed":`+replayed)
			o.awaitHealth(3)
		})
	}
}
