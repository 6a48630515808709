# A repeat still resets a bank's limit, if the restore's token was moved by hand (open)

**Found by** a tester, a model, on real processes, as it tried [the fix](repeat-after-upgrade-and-restore-resets-limit.md).

**Cause.** That fix takes the first sender from the admin folder's list of replaced tokens. We had assumed that the list is whole. But on separate machines the operator moves the new token over the old one, which leaves no record.

**Not fixed.** The fifth release's restore dropped the sender from the ledger, so its id is left only in old copies of the data. Reading those was not tried.

**Test.** `cli.TestLimitARepeatResetsABanksLimitAfterTheFifthReleasesRestore`.
