# A leaver's second ballot was ignored, and finality stopped for ever

**Found by** a model, in seed 2017 of `TestRandomUpkeepWithRestores`, while it tested [bystanders](../bystanders.md). The rule at fault is in the sixth release too. It was not shown on real processes.

**How it showed.** A leaver was restored just after its last entry, and every member promised its ballot. That entry then became final at one member, and the leaver bid again. The members stayed frozen under the first ballot, which its closer had given up.

**Cause.** `highestCall` ignores the ballots of an outpost that has gone, since it may have no links left. That is right only while nobody waits for it.

**Fix.** Once the highest ballot waits for such an outpost, its later ballots count. To promise a higher ballot is always safe, so only progress changes.

**Test.** `closing.TestALeaversNextBallotIsPromisedOnlyByThoseWhoWaitForItAlready` failed before, and the seed passes with the fix alone.
