# A replica with no vote counted towards a majority with room

**Found by** a model that tested the runbook in production mode.

**How it showed.** One voter was low on disk, and another replica was being replaced. `disk_full` ended as soon as the empty replica was heard. Payments then used up the low voter's reserve, and it exited at each write.

**Cause.** The outpost's space went by every replica that was in touch. The rule for standing aside went by voters, and so kept the low one writing.

**Fix.** The outpost's space goes by voters too.

**Test.** `replica.TestOnlyAVotersRoomCountsTowardsAMajority` failed before. The script holds.

**Cost.** With one voter low, payments are turned away until the rebuilt replica votes, as the runbook says.
