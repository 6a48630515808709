# One slow disk

On separate machines, we capped one replica's disk at 40 operations a second, which makes a sync take about
200 ms. In two runs of three its outpost's throughput fell to a fifth, for all 30 seconds. We guessed that
those were the runs in which it led, and the simulated group agreed (`TestOneSlowDiskCostsNoThroughput`,
with one client that waits for each answer, and three replicas):

| Slow disk | Entries a second, from 758 | With the hand-over | Which comes after |
|---|---|---|---|
| A follower's, 200 ms | 638 | 638 | |
| The leader's, 30 ms | 32 | 645 | 2.1 s |
| The leader's, 200 ms | 5 | 636 | 2.8 s |
| The leader's, 450 ms | 2 | 645 | 4.0 s |

The remaining drop is that of any replica being away: a commit can no longer take the quicker of two followers.

The followers did commit without the leader's disk. But etcd/raft applies only what the replica's own disk has,
and the rule for a hung disk started its count again after every write.

## Options

| Option | For and against |
|---|---|
| Apply entries before the leader's own sync | No seconds lost. But the ledger's files and snapshots share that disk, and could get ahead of the log. Unwritten entries would pile up in memory. Not built |
| Hand over when a sync exceeds a fixed time | On a busy machine every disk does, and the lead would go round for ever. Not built |
| Hand over when the followers keep committing long before the leader's write ends | Chosen. It needs no new message, so followers of the first release count too |

## Not moving the lead for nothing

The leader times one entry at a time. The entry is late if its own disk took four times as long as the
followers, and 10 ms longer. It hands over after three half seconds in a row in which most entries were late.

We first weighed entries by the time that they took. The lead then moved within 20 seconds when every disk
stalled for 150 ms on one write in fifty. Counting entries, it stays put there, and when all disks are slow or
erratic (`TestLeaderKeepsLeadershipUnlessItsDiskIsFarSlower`). The price is that a leader whose disk alone stalls on
fewer than half its writes keeps the lead, unless one stall lasts a second.

If leading is itself what slows a disk, no hand-over helps. So a replica wants four times the evidence after each
one, up to 96 seconds' worth, until ten minutes pass without another. That made five hand-overs in the first minute
and one in the second (`TestHandOversThatDoNotHelpGrowRare`).
