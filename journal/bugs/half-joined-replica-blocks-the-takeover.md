# An old replica that stopped while it joined kept a takeover from being finished

**Found by** a tester, a model, on real processes, with one building still on the release before.

**How it showed.** The command was cut off, and the survivors finished by themselves. The other building returned, and one of its replicas was admitted again. It halted before it could vote, since the survivors had moved to format 8. Any other stop at that point does the same.
Payments went on, but the command was refused, because the outpost had three members. `replica remove` was refused for each old replica, because the file and the outpost disagreed about the other.

**Cause.** A repeat of a finished takeover counted the replica that was joining as a member.

**Fix.** It no longer does, and so goes on to remove that replica with the other. One that has finished joining still gets the repeat refused, and `replica remove` then works.

**Test.** `raftgroup.TestATakeoverCanBeRepeatedBesideAReplicaThatHasNotFinishedJoining`.
**Cost.** A takeover that is ordered again while the first newcomer is being added removes the newcomer, and says so. It was refused before.
