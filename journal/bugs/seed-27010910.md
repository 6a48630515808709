# A restore dropped what only a retiring outpost holds

**Found by** `scripts/fresh-seeds.sh 27010900` at 97f4dd51. Of its over 2,000 runs only seed 27010910 of `TestRandomJoinsAndLeavesWithRestores` failed. It was not shown on real processes, and is [fixed](../bystanders.md).

**What fails.** Every outpost is lost at once, with no vaults. Earth-2 has no backup either. Earth-1's last disk holds 811 of its entries, and that of an outpost which is about to retire holds 817. The closing cuts the stream at 811. The leaver, which was restored too, then logs that it drops the other six.

Losing one outpost is enough. Its payment must be in no vault or backup, must have reached only the leaver, and must not get from there to the others before the closing. A leaver that is running and lit passed it on in time in our scripted runs. One that is dark doesn't.

**Cause.** By R22, a closing leaves out an outpost whose last entry is final at another, so it never asks what that one holds. The leaver goes on receiving entries until it has retired.

**It is a bug.** The closing follows R22, and the brief's promises assume that a majority of the payer's disks is left. But the manual promises that a payment which reached another outpost is kept. The checker is right, and is unchanged.

## What was tried

Both attempts were run against scripted restores in which the leaver is lit, dark, or switched off at various moments. Neither was kept.

| Attempt | Result |
|---|---|
| The closer also waits for the entries that a leaver has reported holding (`Leader.incomplete`) | It kept no payment that was dropped before. In all 7 of the 20 scripted runs that had dropped it, the leaver was dark, deaf or off, and the closing did not end. The seed failed for another reason. No ballot asks the leaver, so it also can't cover one that has not been heard |
| A ballot leaves a leaver out only once the closer has it as retired (`Leader.gone`) | The seed passes, and the restore waits for a dark leaver. But 4 of about 110 fresh seeds with joins, leaves and restores then failed for new reasons. In 1012, 1091 and 1096 a join or a leave never ended. In 1084 a payment to a leaver entered the history after that outpost had stopped waiting for payments. All four pass without the change |

The second is the way to a fix, but it changes who is in the closing's quorum, and the failures above were not traced. It also makes a restore from a slightly older copy wait for a leaver that has been switched off since, until an operator brings that back.

**Fix.** The leaver stays out of the quorum, and [the closer asks it all the same](../bystanders.md). The first attempt was nearer than it looked: a restored leaver never checked its backup, and so sent none of it.

**Test.** `sim.TestARestoreKeepsWhatOnlyABystanderHolds` keeps the leaver dark until the restore waits for it, so it doesn't depend on timing. The seed was run so:

    go test -tags long ./internal/lab/sim -run TestRandomJoinsAndLeavesWithRestores -first-seed 27010910 -seeds 1
