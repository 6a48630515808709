# K40: a restore waits for every outpost

**Found by** a model that read the manual, which states the waits. All three stay, and no new fix was tried.

| Wait | What going on would break |
|---|---|
| The restored outpost takes no payment | A dark outpost may hold entries of the lost stream that no other copy has, and may have made them final. New payments could spend the same money, so a balance would go negative or a final history would have to shrink |
| It answers no read | A read must show every payment that the outpost has acknowledged, and the dark outpost may have some of those |
| The others make nothing final | Until all have answered, nobody knows where the lost stream ends. A later entry that was made final could have to come after one that arrives then. A dark outpost holds finality back anyway, unless it has announced its blackout |

A majority of outposts can't decide in place of all, since an entry can be final at an outpost that alone has it.

Copies that contradict each other stop a restore until an operator gives up one side. [known-j3-contradictory-backups.md](known-j3-contradictory-backups.md) shows that both can't be kept, and that the data doesn't say which should be.

**Test.** `sim.TestLimitARestoreWaitsForADarkOutpost` asserts the wait, and also checks that the restore ends by itself once the links return.
