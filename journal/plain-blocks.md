# New blocks that overtake a backlog

A model wrote this. Times are mission time.

## The problem

At [the harder size](harder-size.md), over one new payment in a hundred showed at Mars only hours later. A stored block needs a model, which its reader makes from the blocks before it.
So Mars parks such a block unread until the backlog has come. The link simulation counted a parked block as seen, and so hid this.

We first blamed repairs. But that run's logs show only one lost stripe to Mars, of 2,168 entries. The likelier source is the live lane. An outpost that stalled for a quarter of a wall second then had a whole
block of new entries, and sent it as it was stored. One payment in a hundred waited over 0.8 s for its acknowledgement. No log confirms which blocks were parked.

## What changed

The simulation now counts a block with a model as seen only once the gap before it has closed. `TestNewEntriesCanBeReadBehindABacklog` has a light time of 2 minutes. Before these changes, every case waited until the test ended.

| Case | Change | The worst wait beyond light time |
|---|---|---|
| A stall ends in a burst of five blocks | A home sends its blocks plain, unless its stream has long been heavy | 29 s |
| A stream fills a block every second | A link with a backlog leaves such blocks to its groups, which it reads from its own store | 31 s |
| Stripes are lost for 40 s | Fresh groups are plain beside a backlog of their stream | 6.9 minutes, of which 4 are the round trip |
| The same, and the sender dies | So are groups that fill a short gap, since a new leader can't tell what is fresh | 6.9 minutes |

A receiver also rebuilds a small group ahead of large ones. It used to wait up to a minute for the earlier groups of its stream. No format changed, and the fourth release reads plain blocks.

A plain block takes 5.0 bytes an entry in place of 4.2 (`BenchmarkPlain`), and must be encoded for each run of shards. So a link sends blocks as stored once new entries take over 35% of it.

| Other option | Why not |
|---|---|
| Every live block is plain | The heaviest traffic that a link can carry would fall by a sixth |
| A home sends plain while any outpost is behind | Every other link would pay for the whole of a conjunction |
| Send the model along | It can take megabytes, and needs a new record |

## A very slow link

After this change, the live p99 on a link at a twentieth of its rate was 4 s over its limit of 46 minutes. Six other seeds gave 45:28 to 46:16, so the sender was at that limit by chance.
A trace showed the far end's measure of loss taking three minutes to rise to 94%, and the oldest entries' repairs waiting for it.

| Change | p99 over those seeds |
|---|---|
| Urgent groups get the whole weave. Not kept | 45:30 to 46:19 |
| For a minute after the share that arrives has halved, small and fresh groups expect it to halve again. Kept | 45:11 to 45:45 |

## A new credit's wait

In the reference conjunction on separate machines, `credits_excess_p99_s` was 225, against a limit of 180. We suspected bursts of loss, since each lost advice costs 40 s.
But that sender logged no lost stripe to Mars, and `live_excess_p99_s` was 54 in the same stripes. Five advices in a row would have had to be lost.

So the link is probably not the cause. Replicas at Earth and at Mars were slow to apply their logs while they took in each other's backlogs, and [an earlier trace](advices.md#where-a-new-credit-waits) found the tail there.
One hold-up of 5 wall seconds would explain the figure. This run has no trace of its advices, so that is an inference, and nothing was changed.
