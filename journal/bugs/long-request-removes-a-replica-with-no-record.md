# A long request removed a replica and left no record

**Found** by a tester (a model). A `SetReplicas` request of almost 64 KiB made a record that the leader refused as too large, and the replica then deleted the record without a word.

**Cause.** The change came first, and what could not be delivered was dropped.

**Fix.** A call whose record the leader would not take is refused before anything is done. A record is deleted only once the trail has it. One that the leader calls malformed stays in its file, and is logged.
A larger limit for records was the other choice. It would have failed beside a leader on the previous release.

**Test.** `service.TestAChangeWhoseRecordIsTooLongIsRefused`.

**Cost.** None. A real request has under 2 KiB.
