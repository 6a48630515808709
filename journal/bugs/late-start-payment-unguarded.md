# A payment dated at the genesis was paid twice after a restore

**Found** by a tester (a model). An outpost first started over 60 days after `init`, dated a payment at the genesis, and was restored. The retry, a day later, paid again.

**Cause.** A guard's age was taken from its entry's date, and that date was already months old.

**Fix.** [Guards never end](known-n14-j7-lost-keys.md), so no date matters. `keys_lost_until` trusted the same date, and would have told
a caller that only requests from before the genesis were in doubt. It is now the end of the restore that lost the keys.

**Tests.** `TestARetryNeverPaysTwiceHoweverLate` and `TestKeysAreLostUntilTheRestoreWhateverTheEntriesDates`. Both failed before.

**Cost.** `keys_lost_until` also covers the time in which the outpost was down.
