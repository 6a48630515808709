# An old machine voted beside a peer that had missed the upgrade

**Found by** the model that wrote [the first guard](upgrade-placement-not-kept.md), as a limit of it. We then showed it on real processes. mars/2 is moved under the third release.
mars/1 and mars/2 are upgraded, acknowledge 20 payments and go down. mars/3 comes back beside mars/2's old machine. They served, and gave the first id out again,
whether mars/3 or the old machine had this release.

**Cause.** The guard trusted the third release's witnesses unless it had evidence against them. The evidence was a bit for each peer, a bit in each placement, and how far a log had been heard to grow.
A peer that was away had none. Testers also found four ways to lose or overrule it, [the last](second-old-machine-votes.md) with a single hello.

## The fix

**Until an outpost is in format 4, every start of a replica counts as a reboot. From then on, earlier releases are ignored.** The witness says which it was when last written. All three kinds of evidence are deleted.

The third release doesn't know the rule, so each upgraded peer applies it for that process. When it first hears one that trusts its disk, it takes a new run, so that hellos already on their way don't count,
and waits for what a rebooted replica waits for. After that it drops the process's votes and candidacies up to the term that the others showed, and any for a log that is behind theirs.

So take three replicas, of which old X and C serve, and A holds a payment that C lacks.

| | Then |
|---|---|
| X has this release, and left before format 4 | It waits to hear from A |
| X has this release, and left in format 4 | Only this release can have run since, so C has stored a later placement. If C has the third release, X ignores it |
| X has the third release, and C has this one | C ignores X in format 4. Before that it waits to hear from A, and then elects nobody who lacks the payment |
| Both have the third release | [Nothing of this release is running](old-majority-on-the-third-release.md) |

| Idea | Why not |
|---|---|
| Enter format 4 only once every voter has stored that all are upgraded | It closes format 4, and leaves the whole of the upgrade open, which can last for weeks |
| The upgraded peer counts itself as rebooted whenever it hears a new process of the third release | It is shorter. But one old replica that keeps crashing would stop the outpost |
| Keep the evidence, to spare the wait when it is there | That is the guard which had five holes |

We first sent an ignored process nothing. The first release then waited for ever on upgraded data, where it should exit, and `cli.TestUpgradeFromTheFirstRelease` hung. So its wait is still answered.

**What it rests on.** The third release's Raft messages don't name their process. They are put down to the slot's last hello, if that came in the last 0.6 s and no connection has closed since.
An old machine would have to start and vote within that time of the new one's last word, with all its own hellos lost. With five replicas or more, a leader of the third release counts whom it likes, and [that loss is still open](old-machine-in-five.md).

**Tests.** `TestOldMachineDoesNotVoteAtAnyStageOfAnUpgrade` has 54 cases, by stage, by how the peer returns and by what the old machine runs. `TestOldMachineElectsNoLogThatIsBehindWhatWasShown` and
`TestALateHelloDoesNotClearAnOldMachine` hold the check's parts, and each of the three fails with its rule taken out. `TestMixedReleasesServeWithAnyOneDown` and `TestFiveReplicasAreUpgradedWithOneDown` hold the other side.
In these a replica only acts as the third release. A script outside this repository runs the real one. Its two control cases showed the loss before, and hold now.

**Cost.** Until format 4, an outpost of three with one machine down stops when another restarts, until the first returns or an operator vouches. That brings back [a wait that we had removed](upgrade-after-step-back-waits.md).
Two earlier scripts upgraded a replica while a peer was down, and now need a vouch there: see `upgrade-placement-not-kept.patch` and `move-with-step-back-unguarded.patch`.
A replica of an earlier release that is started in format 4 on older data now waits, and its peers say why, where it used to exit. So it no longer joins a restored outpost only to exit at its first command.
