package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// After a restore, one replica has fetched everything and merged some tables of keys, which the other two still lack.
// The vault then fails, and that replica must rejoin. It takes the others' snapshot, which doesn't list its merged table.
func TestKnownIssueTheLastHolderDropsMergedKeysWhenItRejoins(t *testing.T) {
	longtest.Slow(t)
	w := restoredFromVault(t, 7)
	_, _, holder := w.Roles(Far)
	w.Options.Group.FillRate = 0
	holder.Kill()
	holder.Start()
	w.Await(time.Minute, "it to have everything", func() bool { return holder.votes() && holder.standing().Lacking == 0 })
	lacked := holder.coldFiles("keys/")[0].Name
	w.SpoilVault(Far, VaultUnreachable)
	w.spoilParts(loseParts)
	for i := 0; slices.ContainsFunc(holder.snapshotFiles(), func(f transfer.File) bool { return f.Name == lacked }); i++ {
		w.Require(i < 200, "%s is never merged", lacked)
		b := w.Bulk(Far, 600)
		b.Requests[0].Key = fmt.Sprintf("01900000-0000-7000-8000-%012x", i)
		w.Wait(w.Submit(b))
	}
	holder.Kill()
	holder.flipBit(dataDir+"/snapshot", 9)
	holder.Start()
	w.Sim.Run(20 * time.Second)
	knowntest.ExpectFailure(t, holder.standing().Lacking == 0, "it has given up the last copy of the keys in %s", lacked)
}
