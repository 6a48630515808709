# A restore dropped what only a joining outpost holds

**Found by** a tester, which is a model, on real processes at b76f38c9. The fifth release has it too. It is [fixed](../bystanders.md), and is the newcomer's twin of [seed 27010910](seed-27010910.md).

**How it showed.** Mars could not send to Earth. Vesta was added beside Mars, and copied three payments that Mars had acknowledged. Mars lost its disks and its vault, and was restored from an older backup. The restore ended without Vesta, and the three ids answered `lost`. Vesta was either dark, or lit but much farther away than Earth. If it had joined first, all were kept.

Vesta writes what it drops to `given-up-mars-3.csv` in its replica's folder. The tester saw no alarm that points to it, and `verify` exited with 0.

**Cause.** By R22, `closing.Leader.unneeded` leaves out an outpost whose join nobody holds, since it can't have served. But it copies every stream from the moment that it runs, so it can be an entry's only holder.

## What was tried

`unneeded` was changed to leave out only outposts that are gone, so that a ballot also asks every vacant slot. In the test below the restore then no longer closed the stream short. It waited for the dark newcomer until the test's two minutes ran out, turning payments and reads away, with finality stalled.

The change was not kept. It broke two of the five other tests of joins that were run: in `TestALaterCopyBringsBackNoEntryOfALostJoin` and `TestATailPaysAnOutpostWhoseJoinIsLost` the restored outpost never served, as it waited for a newcomer whose join was lost. A slot that was added and never started looks just like that dark newcomer, so it would hold up a restore in the same way. Waiting only for a newcomer that some peer has heard misses this case, where only the lost outpost had heard it. The change also alters who is in the closing's quorum, which broke joins and leaves when it was tried for a leaver.

This does not show that no fix exists. The attempt was not run with the newcomer lit again, against the random simulations, or on real processes.

**Fix.** The newcomer stays out of the quorum, and [the closer asks it all the same](../bystanders.md), until it answers or an operator excuses it. A `given-up` sheet now raises an alarm.

**Test.** `sim.TestARestoreKeepsWhatOnlyABystanderHolds` keeps the newcomer dark until the restore waits for it, so it doesn't depend on timing.
