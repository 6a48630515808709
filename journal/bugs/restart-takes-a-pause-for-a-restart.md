# `replica restart` took one missed status for a restart

**Found by** a tester, a model. The `--with` command returned early, the old process paused for 4 s, and two replicas of three were then down together.

**Cause.** Every process in a container has the same pid, so a replica that was once seen not to vote counted as new.

**Fix.** A status has `run_id`, which is random for each start, and the command waits for that or the pid to change.

**Test.** `members.TestAReplicaHasReturnedOnlyOnceANewProcessVotes`.

**Cost.** One field. In a container, a restart from the previous release into that same release can't be seen, so the command stops there.
