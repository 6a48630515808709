# `backup create` dated an old machine's data from before a restore as current

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** An outpost was restored on machines that took over the old addresses. An old machine's backup job still ran, beside its stopped replica. The backup was dated now and passed `backup verify`. Restored, it lacked 20 of 20 acknowledged payments.

**Cause.** The command asked the replica's address what was committed, and compared that index with its own disk's. The two counted different logs, and the old one was longer.

**Fix.** The disk must be seen to record a new commit while the command runs. Only a member of a group with a majority does that. An outpost of one replica is such a group even when it is old,
so the address is then asked again, and must have reached that commit.

**What was considered.** Requiring that a process holds the folder's lock passes an old machine whose replica runs. Comparing the groups' lineages needs a field that the last release's replicas don't give.

**Tests.** `folder.TestDataThatStandsStillGivesNoCurrentBackup` and `TestADiskThatIsAheadOfItsOutpostHasAnotherLog`. Each fails without its half of the fix. The tester's script holds.

**Cost.** A backup can wait for one more step, which is a second at an idle outpost.
