# A payment that a restore called lost during an upgrade can be paid after all

Still open. A model that checked [the fix for tails](tail-brings-back-lost-ids.md) showed it on real processes. Mars ran this release and Earth the last. Mars was restored from a backup, and a payment was `lost`.
Earth was upgraded, Mars was restored from its last disk, and the payment was made again.

**Cause.** While any outpost lacks format 4, a cut has only the fields that it can store. So it doesn't say whether its life had a tail. A life of this release had none, or it would have waited. One of the last release may have had this very one.

**Why it is left.** Dropping the tail after every such cut was built first. It loses acknowledged payments when a last-disk restore by the last release is started again with this one, and `ledger.TestWhatBecomesOfALastDisksTail` failed.
Telling the two apart needs a mark in something that the last release stores, such as a pattern in the closing's random ID. That was found too late to build and test.

**Test.** `ledger.TestKnownIssueATailBringsBackWhatARestoreDuringAnUpgradeCalledLost`.
