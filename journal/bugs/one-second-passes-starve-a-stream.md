# With passes of one second, a stream didn't cross a link

**Found by** a tester, a model, once. Another model repeated it on real processes: three outposts in a line at 60x, with a true plan of one second a minute on each link.
One stream had not crossed one link after 50 passes. A third model traced it, by logging each sender's groups at every tick.

| Cause | Fix |
|---|---|
| A sender noticed a pass's end only at its next tick, and counted what it had sent into the gap as on its way | The pacer stops where the pass ends |
| A report then showed that under half had arrived. The sender took the link for a slow one, and spread its shards over a round trip. So each pass carried one shard, which seemed to prove it right | Shards are spread over at most the rest of the pass |
| A sender also noticed a pass's start only at its next tick, which could be after its end | A tick comes within the first eighth of a pass. That changes nothing for passes of 8 s or more |
| After a gap that was too short to count as a silence, the receiver took the gap's probes for lost. It measured 20% for a true 2%, and parity filled the passes | A planned gap restarts that measure, as a longer one always did |
| On a busy machine, reading a group takes longer than such a pass, which is 17 ms at 60x. The shards were dropped at the pass's end, and made again in the next | After a brief pass they wait for the next |

The first three fixes alone passed most cases in the simulator, but two of eight real runs still stood still. That showed the last cause.

**Tests.** Both failed before.

| Test | Before | After |
|---|---|---|
| `link.TestABacklogCrossesInPassesShorterThanATick`: passes for a backlog that fills ten | 90 to over 180 | 13 to 17 |
| `link.TestPassesOfASecondKeepFinalityMoving`: finality beyond what the contacts allow | 14 minutes | 63 s |

On real processes, four runs of eight were not final after 40 passes. Now all eight are, in 5 to 13, on a far busier machine.

**Cost.** After a pass of under about 4 s, or 10 s at 60x, a link keeps its queued shards through the gap, and may send some that another link has delivered meanwhile.
