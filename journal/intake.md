# Where a step's time goes in a catch-up

## The problem

A full conjunction took 2.87 hours where the link needs 2.55. Mars took in 3.5 to 4.2 million entries a wall second, and the link brings 3.45, so a late start was never made up.
Its timeline shows 272,000 entries taken in for each 393,000 made final. Those are both a step's limits, so the steps were full, and there were only 13 a second.

We logged each part of each step at Mars, in a throwaway build. The network had three replicas at Mars and one at each of three other outposts, with six threads each, on one 32-core machine.
The link had 8 Mbit/s and 3 minutes of delay, and carried 51 million payments. Figures are means over the second and third quarters of those, at the leader.

| A step of 270,000 entries, ms | Quiet machine | Two such networks on it |
|---|---|---|
| Taking in, and beside it finalizing | 25; 17 to 22 | 47 to 62; 54 to 61 |
| Waiting for a follower's work, and gathering | 1 | 1 |
| Committing the next step, with 1 MB of pieces | 5 | 10 to 12 |
| Applying it, which is mostly installing | 4 | 6 to 8 |
| In all | 36 | 74 to 91 |

The slow column is much like the full run. For a quarter to a third of each step, neither job runs on any replica. Machines that are milliseconds apart commit more slowly still.

## Deliveries

A step can't be proposed early, since payments behind it in the log would wait for the last step's work. But its pieces can. A delivery is a command that only leaves pieces in memory
for the next step, and the leader proposes them during the work, 512 KiB at a time. The step itself then has only live pieces. Its size no longer bounds its limit, so we doubled that,
which halves the installing for each entry. The keeper fills an eighth of the inbox in place of a quarter, which keeps deliveries small. These three were measured only together.

Each pair was run in turn. The machine's host withheld the CPU seconds that are shown, so only the last pair is clean.

| Withheld: before; after | Million entries a second, before | After | Committing a step, ms | `ack_p99_ms` | Catch-up, mission s |
|---|---|---|---|---|---|
| 456; 866 | 4.2 to 4.9 | 6.8 | 10.3; 2.1 to 6.0 | 43; 358 | 1,055; 1,034 |
| 129; 171 | 7.4 to 8.0 | 8.4 | 5.5; 1.6 to 2.1 | 18; 23 | 842; 833 |
| 1; 0 | 7.5 to 7.6 | 9.1 to 10.1 | 5.2; 1.0 | 15; 14 | 848; 733 |

Peak memory was 436 to 441 MiB in all six. Neither job runs for about a tenth of a step now, and the leader uses 4.5 of its 6 cores. So what is left to gain is mostly processor time.

## Not kept

**More helpers.** With deliveries, three gave 9.3 to 9.6 million and four 9.6 to 9.8, against 8.4 for two in the same series. But `ack_p99_ms` was 30 and 24, with 194 and 98 seconds withheld, against 23 with 171.
One run each can't show that they are harmless, and [earlier runs](finalizing.md#acknowledgements-beside-it) found that they are not.

## Wrong guesses

**That steps were half empty, or waited for the keeper.** About 10 MB always waited in the inbox. Rebuilding groups takes 4 to 9 ms a step, on a loop of its own.

**That ingest waits for sealing.** That was at most 2 ms a step on the reference workload.

## Left to do

- **With habits, deliveries gain nothing.** 20 million payments took 1,037 mission seconds before and 1,055 after, in one run each. The leader already used 4.3 to 5 cores for 2 million entries a second, so only cheaper decoding would help.
- **Young streams wait for their models.** In the first quarter, that is 28 ms of a step's 74, summed over streams, and with habits 270 of 399.
- Summing the new entries by account still follows `Offer`, and takes 6 ms of 52.
- We did not find why Mars handed its lead over as the full run's intake began.

## The full run afterwards

One run of b2c8beb on 15 machines of 6 cores, 3 ms apart, took 3.05 hours, which looked like another step back. We had been comparing runs on different machines.
So we ran the second release on the same ones straight afterwards. Both verified.

| Build | Machines | Catch-up with real stamps, hours | As run | `ack_p99_ms` |
|---|---|---|---|---|
| The second release | Others | 2.82 | | 45 |
| aa8ad80 | Others | 2.69 | 2.67 | 943 |
| About 814a210, with one replica for each outpost | Others | 2.57 | 2.55 | |
| About 5ccc617, before deliveries | Others | 2.87 | 2.85 | 73 |
| b2c8beb | These | 3.05 | 3.04 | 98 |
| The second release | These | 4.27 | 3.93 | 73 |

The machines move the figure by more than any change did, so only a pair on the same machines counts. What deliveries give at full size is therefore unknown.

Mars took in 2.2 to 3.5 million entries a wall second until nearly the end, while the holders finalized up to 13 million. No leader handed over. Over the whole run, with its check, Mars's leader used
1,780 s of CPU and each follower 480. Followers lent it pieces again and again, which they do once a piece has waited 3 s, and its kernel dropped no datagram. So the leader is the place to look next: it alone
serves clients and sends every piece to two followers, and the keeper now leaves it only 4 MiB in hand. We did not profile it.
