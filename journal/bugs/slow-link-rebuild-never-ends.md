# At 10 Mbit/s, fetching a snapshot never ended

**Found by** a tester, which was a model. A replica was sent 72 MiB for a snapshot of 6, and gave up ten fetches.

**Cause.** It asked again for a chunk every 500 ms, and each copy was answered in full, ahead of the next chunk.

**Fix.** It asks again only when nothing has been arriving, and waits twice as long as the last chunk took, which also covers a source with a slow disk. While a chunk arrives it tells the source that it is still there,
since the source lets go of a snapshot after ten quiet seconds. The snapshot's head is still fetched anew each time, as it differs in every snapshot.

**Tests.** `TestSnapshotCrossesASlowNetworkOnce` and `TestOnlyLongMessagesCountAsArriving`. The script now sends 6 MiB in 6 s. **Cost.** A source that has gone quiet can take up to 45 s to be given up after slow chunks, and 4.5 s otherwise.
