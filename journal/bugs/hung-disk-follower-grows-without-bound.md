# A follower whose disk hung kept a kilobyte for every read

**Found by** a tester, a model, with `fsfreeze`. The follower grew from 53 to 430 MiB in 432,000 reads that others served.

**Cause.** We had taken Raft's window of appends for a bound. But Raft answers each response to a heartbeat with an empty append, however full the window is, and each read is a round of heartbeats. Every append left two answers waiting for the disk.

**Fix.** A replica drops appends while 4,096 answers wait, which is twice what a full window leaves. Raft takes that for a loss, and probes again.

**Test.** `raftgroup.TestAFollowerWhoseDiskHangsKeepsOnlySoManyAnswers`. **Cost.** One comparison for each message.
