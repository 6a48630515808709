# After a million payments with long memos, a restart took 10 seconds

**Found by** a tester, which was a model. An outpost took 1.3 million payments with memos of 140 Chinese characters. Its replica then restarted in 9 to 11 s, against the promised 5.

**Cause.** Snapshots are spaced by the work that a restart would replay. A request counted the same whatever its size, so up to 840 MB of memos could follow the last snapshot.

**Fix.** A memo counts one unit for each 16 bytes, as the bytes of a step do. The tester's case went from 10.7 s to 1.1, in one run of each. When a snapshot is cut changes no answer, so this needs no format.

**Test.** `ledger.TestLongMemosBringTheNextSnapshotForward`.

**Cost.** Up to ten times as many snapshots for an outpost whose own payments all have the longest memos. Memos under 16 bytes add none.
