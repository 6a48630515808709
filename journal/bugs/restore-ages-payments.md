# A restore aged a sheet that had just been paid, which then paid again

**Found by** a tester, a model, on real processes. Wages were paid and backed up, and the outpost was restored six days later. Or it was restored at once, with a clock that a power cut had left six days behind. The same sheet under another name then paid.

**Cause.** Time for which an outpost is down [doesn't age its payments](sheet-paid-twice-after-long-power-cut.md), but all of a restore's jump counted as running.

**Fix.** As its incarnation opens, the outpost records a leap from the last date that its old one is known to have reached. Leaps count again from then on, and not only once it has caught up.

**Test.** `ledger.TestTheTimeUntilARestoreAgesNoPayment` failed before. The tester's script holds, in both of its cases.

**Cost.** If the outpost was dark and idle before it was lost, that time doesn't age its payments either, so a sheet is stopped as a repeat for longer.
