# After a restore, a late retry paid twice and an old freeze froze again

**Found** in the manual, which admitted it, and shown on real processes by a tester (a model).

**How it showed.** Mars was restored from a backup that lacked a payment's key. The retry got `possible_duplicate` at once, and was
paid 61 days later. The retry of a freeze froze an account that had been unfrozen since. The same script shows a third thing,
a forgotten refusal, which is [still open](n14-forgotten-refusal.md).

**Cause.** A guard held for 60 days from its entry's date, and older entries got none. Freezes had none, so that an urgent one
would never be held up.

**Fix.** In format 4 a guard never ends, and no date is read. A freeze is guarded too, but only while the account is not frozen,
since otherwise it changes nothing. `Freeze` and `account freeze` take `allow_duplicate`, and the error says so. When the format rises, an outpost that was ever
restored builds the guards that it lacks.

That rebuild had a trap. The build remembers each series' next rank, in memory only. A rise in the middle of a build starts it again from the
newest entry, and a replica with those ranks would have guarded entries twice while one that had restarted would not. The rise now forgets them.

**Tests.** `TestARetryNeverPaysTwiceHoweverLate`, `TestAnOldFreezeDoesNotUndoANewerUnfreeze` and the end of
`TestAPossibleDuplicateCountsItsMatches` failed before. `TestAFormatThatRisesWhileGuardsAreBuiltCountsEachEntryOnce` covers the trap.
The script's freeze now gets an error that it didn't expect, so [a copy](known-n14-j7-lost-keys.patch) was run.

**Cost.** At an outpost that lost keys, a new request that equals a keyless entry needs `allow_duplicate` for good: a standing order with a fixed memo,
or a second freeze with the same memo. Each new payment there costs one more look-up for good ([timings](costs.md)). At the upgrade such an outpost
turns payments away while it goes through its keyless entries once more, for a few seconds a million.
