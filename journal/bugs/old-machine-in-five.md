# With five replicas, a leader of the third release counts an old machine

Still open. The third release loses the same payments, and the window closes once no peer of the old machine runs it.

**Found by** a model that checked [the rule for upgrades](old-machine-beside-an-unaware-peer.md), on real processes. mars/2 was moved under the third release, and all but mars/4 are upgraded. mars/4 and mars/5 miss 20 payments, and the other three go down.
mars/2's old machine starts with the third release. It and mars/5 elect mars/4, and all 20 were lost, in 3 runs of 3.

**Cause.** mars/5 leaves the old machine out, but has rightly cleared mars/4, and votes for it. mars/4 counts the old machine. Of three replicas this can't happen, since a majority is then only two.

**An attempt,** which we built and undid. An upgraded replica gave no vote to an earlier release while it heard any process that it had not cleared.
In the simulator that stops the tester's case. It leaves the loss when only the candidate hears the old machine, or hears it first. By our reading it can also stop an outpost with four of five up:
one is down, a leader of the third release restarts, and the longest log of the rest is also that release's. Clearing the restarted one then needs a leader, and electing one needs it cleared.

| Other idea | Why not |
|---|---|
| Ask the candidate whose votes it has | The third release doesn't say |
| Vote for it only while a majority of cleared replicas is heard | One of those may hold the payments and refuse its vote, while the old machine gives one |
| Never vote for an earlier release | If its log is the longest of a bare majority, nobody can be elected. One that leads already would still count the old machine's acknowledgements |

**What is left to try.** Vote for such a candidate, and acknowledge such a leader, only after fresh hellos from a majority of cleared replicas show no later log or term. That is a second vote beside Raft's, and there was no time to test it.

**Test.** `raftgroup.TestKnownIssueOfFiveALeaderOfTheThirdReleaseCountsAnOldMachine` has both cases, and is expected to fail.
