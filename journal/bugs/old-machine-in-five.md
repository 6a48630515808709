# With five replicas, a leader of the third release counts an old machine

**Ended.** [No release before format 4 runs beside this one](../one-release-back.md), so what follows is history.

Still open. The third release loses the same payments, and the window closes once no peer of the old machine runs it.

**Found by** a model that checked [the rule for upgrades](old-machine-beside-an-unaware-peer.md), on real processes. mars/2 was moved under the third release, and all but mars/4 are upgraded. mars/4 and mars/5 miss 20 payments, and the other three go down.
mars/2's old machine starts with the third release. It and mars/5 elect mars/4, and all 20 were lost, in 3 runs of 3.

**Cause.** mars/5 leaves the old machine out, but has rightly cleared mars/4, and votes for it. mars/4 counts the old machine. Of three replicas this can't happen, since a majority is then only two.

**A first attempt,** which we built and undid. An upgraded replica gave no vote to an earlier release while it heard any process that it had not cleared.
In the simulator that stops the tester's case. It leaves the loss when only the candidate hears the old machine, or hears it first. By our reading it can also stop an outpost with four of five up:
one is down, a leader of the third release restarts, and the longest log of the rest is also that release's. Clearing the restarted one then needs a leader, and electing one needs it cleared.

| Other idea | Why not |
|---|---|
| Ask the candidate whose votes it has | The third release doesn't say |
| Vote for it only while a majority of cleared replicas is heard | One of those may hold the payments and refuse its vote, while the old machine gives one |
| Never vote for an earlier release | If its log is the longest of a bare majority, nobody can be elected. One that leads already would still count the old machine's acknowledgements |

**A second attempt** had two steps, and was not merged. [Its patch](old-machine-in-five.attempt.patch) has both, and the tests of the table.

1. An upgraded replica heeds a candidate or leader of the third release only while it hears a majority of cleared replicas that show no later term, and for a vote no later log.
2. It also moves to the candidate's term without voting, and votes only once that majority shows the term. Those hellos are promises, so their age doesn't matter. This is a second vote beside Raft's.

| In the simulator | Today | Step 1 | Both |
|---|---|---|---|
| The tester's case, with the old machine heard or not | Lost | Kept | Kept |
| The upgraded replica is paused, where the tester cut it off. 10 seeds | All lost | All lost | All kept |
| It is paused with a leader of the third release, whose appends never reached the new machine. They wake beside the old one. 10 seeds | All lost | All lost | All lost |
| No old machine: two are down, and two upgraded followers hear that leader but not each other | Serves | **Stops** | **Stops** |

Step 1 fails on a pause because a replica that wakes takes the last hellos for recent ones. The third row needs no election, so no rule about votes can close it.
With both steps, 300 seeds of `TestMixedReleasesServeWithAnyOneDown` pass. None of this ran against the real third release, whose election timers would have to allow for the second vote.
So it adds a protocol and a new way to stop, and the loss stays.

**What is left to try.** An upgraded replica would also have to hold back each acknowledgement to such a leader, and each answer that confirms a read, until a majority of cleared replicas shows that entry or that round.
That is a second commit beside Raft's, paced by hellos, on the path of every payment during an upgrade. It was not built. Deleting what a moved replica left behind, or rebooting its machine, prevents the loss.

**Test.** `raftgroup.TestKnownIssueOfFiveALeaderOfTheThirdReleaseCountsAnOldMachine` has both cases, and is expected to fail.
