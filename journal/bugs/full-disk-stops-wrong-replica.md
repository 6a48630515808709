# A list's index was used as a replica's slot

**Found by** a tester, a model, on real processes. A model's design review found the fourth case by reading. All need a gap in an outpost's replica numbers, which `replica remove` leaves.

| Where | How it showed |
|---|---|
| `diskSpace.update` | A full disk stopped a sound replica. After a restart, the full ones went on refusing to write once they had room |
| `vaultWatch.yieldIfCutOff` | A leader that alone couldn't reach the vault offered the lead to a vacant slot, or to itself, for ever |
| `curator.reassignment` | The replica that was uploading looked idle, so a slow first snapshot was dropped every 2 s |
| `vaultWatch.lag` | Followers ignored the lag that the highest leader reported |

**Cause.** `gossip.all` gave a slice with no place for a vacant slot. Its users were written when there were none.

**Fix.** It and `Reports` now give a `network.BySlot`, which can be read only by slot, and has no index or length. The next uploader is the next member.

The other lists of replicas in `replica`, `service`, `link` and `cli` were searched for by pattern. Those found either keep a place for each vacant slot, or look the slot up. A slot is still a plain integer: a type of its own, for outposts too, would touch most of the tree, and is left to do.

**Tests.** `sim.TestAfterARemovalOnlyTheFullDiskStopsWriting`, `TestAfterARemovalALeaderThatAloneCantReachTheVaultGivesWay` and `TestAfterARemovalASlowFirstSnapshotIsNotInterrupted` each fail without the fix. The lag has no test of its own.

**A wrong guess.** The last test at first took any new upload number for an interruption. Finding the vault empty rightly begins one, so it now waits for that.

**Cost.** None.
