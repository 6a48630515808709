# A restore of every outpost spread one outpost's promise to all

A tester, a model, had Mars pay under a conjunction's promise, and then restored every outpost. Earth and Luna stamped their payments 14 days ahead, so nothing became final.

**Cause.** With no survivor, the closer took the newest kept entry as possibly final, and raised every floor to its stamp. That entry was Mars's.

**Fix.** No frontier can have passed the lowest member's watermark. So the closer bounds what was shown by the lowest member's floor, or by any clock and lead if that is higher. The copies' clocks may be old, so the wall clock counts too. It can only keep the bound nearer to what it was before.
The closer's choice is logged, so no format changes.

**Test.** `closing.TestWithNoSurvivorAPromiseBindsOnlyItsMaker`, which fails without the fix.

**Cost.** If every member had a promise out, and no copy has one of those promises, new entries can sort before kept ones that were shown as final. [A restore with survivors](restore-under-promise-stalls-finality.md) has the same limit.
