# A last disk that lacked the end of its log was backed up and restored as whole

**Found by** a model that tested the operator's tools, as a lead. A test then showed it.

**How it showed.** With the newest files of its log gone, as after a copy that was cut short, a data folder gave a backup and a restore with no word. Both lacked acknowledged payments.

**Cause.** What is left of a log is a sound log. The second record of its end, `state-of-log`, was read only after a read error.

**Fix.** Every copy of a data folder compares the two, and stops if the log is more than one write behind. One write may be a power cut's, and nobody was told of that one.
The error says how to go on with what is left, since that may still be the best copy. `backup compare` only reads, and takes the log as it is.

**Test.** `raftgroup.TestALastDiskThatLacksTheEndOfItsLogIsRefused` failed before.

**What it can't see.** A folder that has lost that record too, or never had it: one of an earlier release, or of an outpost with one replica. The restore's question [says how far it goes](stale-survivor-beats-newer-backup.md).

**Cost.** None.
