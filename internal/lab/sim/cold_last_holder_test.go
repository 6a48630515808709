package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// After a restore, one replica has fetched everything and merged some tables of keys, which the other two still lack.
// The vault then fails, and that replica must rejoin. It takes the others' snapshot, which doesn't list its merged table.
func TestTheLastHolderKeepsMergedKeysWhenItRejoins(t *testing.T) {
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
	id := holder.raftID()
	holder.Kill()
	holder.flipBit(dataDir+"/snapshot", 9)
	holder.Start()
	w.Sim.Run(20 * time.Second)
	w.Require(holder.raftID() != id && holder.votes(), "it has not rejoined")

	// With no vault, all three must come to have the whole history, and then nothing is retained.
	w.spoilParts(nil)
	for _, m := range w.Outposts[Far] {
		if m != holder {
			m.Kill()
			m.Start()
			w.Await(time.Minute, m.String()+" to vote", m.votes)
		}
	}
	for _, m := range w.Outposts[Far] {
		w.Await(time.Minute, m.String()+" to have everything", func() bool { return m.votes() && m.standing().Lacking == 0 })
	}
	w.Await(10*time.Second, "the retained files to go", func() bool {
		_, err := holder.disk.Stat(dataDir + "/retained")
		return err != nil
	})
	w.finishWhole()
}
