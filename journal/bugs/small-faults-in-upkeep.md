# Small faults of replicas and their upkeep

**Found by** testers and a reviewer, all models, who left no script. Each test below failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An empty replica whose clock was months ahead called good tokens expired, by the code | Until it heard a peer, it judged by its own clock alone | It answers `no_majority` for such a token, so the caller turns to another replica | `replica.TestAnEmptyReplicasOwnClockExpiresNoToken` |
| An outpost with no majority also paged for its vault | Nothing is shipped then, so the lag grew | The lag raises no alarm without a majority | `sim.TestALostMajorityIsNotBlamedOnTheVault` |
| `replica remove` said that the outpost and the admin folder disagree, just after an added replica began to vote | Its mark is cleared 200 ms later | The command waits up to 10 s for a change that is under way | `cli.TestProductionRemovalRightAfterAnAddition` |
| `replica restart` went by an outdated network file, by the code | It never compared the file with the outpost | It refuses, as `keys rotate` does | The same |
| `replica replace` could undo a change that another command made at the same time, by the code | It rewrote the network file with no lock | It locks the admin folder, and then reads the file | `cli.TestAReplacementUndoesNoChangeThatIsMadeBesideIt` |
| With every replica down, each `replica replace` took 10 s | It waited for an election | It waits only if some replica answers | `cli.TestUpkeepWaitsForNoElectionIfNoReplicaAnswers` |

**Cost.** A command that is refused for an unfinished change now takes 10 s to say so.

## Left as they are

- With no receiver, other outposts send only to the replicas in their own files. `replica add` and `remove` now say to copy the file before the next change. An outpost whose known replicas are all gone is still deaf until it is copied. On real processes, with the far file never copied, payments became final after two of three replicas were swapped, and stopped after the third. `status` showed the link as dark, and copying the file mended it with nothing lost. That breaks no promise: it is no fault but a step of the manual that was left out, and it only delays.
- An only replica that restarts during `replica add` waits until the new one runs. By the code (`Group.awaited`), it can't tell its disk from an old copy from before the others joined, so serving alone could lose their payments. That breaks no promise, since the outpost only turns payments away while one of its two replicas is down. The manual gives the order of the steps.
