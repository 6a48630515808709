# A member that restarted took a leaver for an hour silent

**Found** by a tester (a model). The member closed the leaver's links at once, so the leaver never heard that it could retire.

**Cause.** An outpost that this process had not heard counted as silent for ever.

**Fix.** A leaver's silence counts from no earlier than when the replica began to listen.

**Test.** `replica.TestALeaversSilenceCountsOnlyWhileThisReplicaListens`. Two tries in the simulator passed without the fix. We suppose that the leaver's last report was relayed there before any other came.

**Cost.** A restart begins the hour again for a leaver that was switched off too soon.
