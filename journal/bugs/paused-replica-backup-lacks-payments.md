# A backup of a replica with a full disk lacked acknowledged payments

**Found by** `cli.TestABackupHasAllThatWasCommittedOrSaysHowOldItIs`, which failed once.

**How it showed.** `backup create` at a replica whose log was paused exited 0, dated the backup now, and lacked every payment since the pause.

**Wrong guesses.** We first took the test for a flake: the pause lapses when a peer is slow, so the backup might rightly succeed. A version that allowed that, and compared the backup with the outpost, showed that a payment was missing.
We then blamed a stale applied index in the status, and wrote a fix whose test passed without it. Both were thrown away, and the old test stands unchanged.

**Cause.** The backup made a linearizable read at the replica and then took its applied index. But a paused replica has the leader answer its reads, so the index was old.
The backup was refused only because the disk's commit mark usually trails that index by one. A vote writes the mark, so a leader that had handed over passed.

**Fix.** The read is marked as forwarded, so only the replica itself can answer it.

**Test.** `cli.TestAPausedReplicaGivesNoBackupThatLacksAPayment` failed 4 runs of 5 without the fix.

**Cost.** None.
