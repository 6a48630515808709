# A waiting restore was said to go no further than its backup

**Found by** a model that tested the operator's tools, on real processes. [An earlier fix](waiting-restore-said-to-go-further.md) brought it.

**How it showed.** Mars's restore waited for a dark outpost, and got 25 payments back from Earth, which then lost its disks. A backup with 5 of them turned up.
The command said that Mars's own data went no further than its older backup. The operator restored the newer one, and 20 payments were lost that three disks held.

**Cause.** We took a waiting restore to gain no payments, since it gains none in a blackout. It takes its own stream back from any peer that it hears.

**Fix.** The command says that such data also has what peers have sent back. If it is the replica's own, the command opens both copies, counts [every stream's](waiting-restore-holds-a-lost-peers-payments.md) entries in each,
and warns if the waiting one has more, or if it can't count. It doesn't refuse: the backup has keys that the peers' entries lack, so it is the better copy while those peers are well, and nothing at this machine says whether they are.
The count leaves out entries behind a gap, and a last disk's tail that the waiting restore has set aside.

**Test.** `cli.TestAWaitingRestoreThatHasGatheredPaymentsGoesFurtherThanABackup` fails without the fix. The tester's script holds, and keeps all 25.

**Cost.** A restore in place of one that waits first makes a temporary copy of each, one after the other, in the replica's folder.
