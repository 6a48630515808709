# A restore drops what only a retired outpost holds

**Found by** `scripts/fresh-seeds.sh 27010900` at 97f4dd51. Of its over 2,000 runs only seed 27010910 of `TestRandomJoinsAndLeavesWithRestores` failed. It is open, and was not shown on real processes.

**What fails.** Every outpost is lost at once, with no vaults. Earth-2 has no backup either. Earth-1's last disk holds 811 of its entries, and that of an outpost which has just retired holds 817. The closing cuts the stream at 811. The retired outpost, which was restored too, then logs that it drops the other six.

**Cause.** By R22, a closing leaves out an outpost whose last entry is final at another, so it never asks what that one holds. The checker still counted those entries as safe.

**No fix was tried.** A closing can't wait for a retired outpost, which may be gone for good. To count one that happens to answer changes the closing's protocol. The checker may be asking for more than R22 promises here, but nobody has reviewed that, so it is unchanged.

**Test.** `sim.TestKnownIssueARestoreDropsWhatOnlyARetiredOutpostHolds` runs that seed. A change to the simulator's timing can hide the case without fixing it.
