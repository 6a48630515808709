# One budget of memory

A model wrote this, and made the measurements. A figure is one run on a busy 32-core host, unless it says that the machine was quiet.

## The problem

Each part of a replica had a bound of its own, and the bounds added up to 1,717 MiB against a default of 512. All that joined them was a flag, which
quartered some of them once a collection had found the heap too large. So memory was taken first and noticed later, and [the promise rested on measurement](bugs/parts-add-up-to-more.md).

## Options

| Option | Why not, or why |
|---|---|
| Fixed shares that add up | On paper. The heap may have about 390 MiB. 10,000 holders with TLS count as 176, the largest call as 64, the largest page as 31 and a trainer as 45. That leaves 74 for the ledger, the links and Raft, and a catch-up uses 250 |
| A fixed least for each part, and a common pool of the rest | On paper. The leasts come to 390 MiB of 392, so the pool would hold next to no holders |
| Loans by the measured heap | What we had. A slot counts memory that its call has yet to allocate, so the measurement always comes too late |
| A least for each part, which is lent while it is not in use | Chosen |

`base/memory/parts.go` is the whole table. A share's limit is what it holds plus what the budget has to spare, kept between its least and its most. A rank is only a margin that
its borrowers must leave, so caches give way to calls, and calls to the replica's own queues, with no code that names two parts. A share needs no closing, since Go's `AddCleanup` returns it with its owner.
The simulator passes no budget, so its runs are as they were.

| How a part keeps to its share | Parts |
|---|---|
| It is refused, or waits in line | The callers' lanes, waiting reads, connections, scans and proposals |
| It drops what will be sent again | The inbox, stripes, shards, the live queue and Raft's messages |
| It does less at once | Decoding, unsealed blocks, memtables, training ahead and the weave |
| It evicts | Blocks, models and filters |
| A constant bounds it, which a test compares with its least | Tokens, the vault, the trainer, deliveries, and a group's buffers |
| A constant bounds it, with no such test | The merge, and the log's cache |
| It follows the accounts | Accounts, and a step's sums |

Scans, the weave and the copies of the metrics had no bound in bytes that gave way before.

## Results

We read `meridian_memory_held_bytes` every second. Caches begin to shrink once less than 92 MiB are spare.

| Run | Least spare, MiB | Peak of a process | The largest parts, each at its own peak |
|---|---|---|---|
| `capacity --outposts 1` | 204 | 436 | Blocks 48, memtables 24, calls 20 |
| A conjunction of 20 million | 145 | 447 | Blocks 48, decoding 48, trainer 45, calls 42 |
| A conjunction of 8 million, with 600,000 accounts and all habits | 27 | 446 | Sums 78, accounts 43, models 40, and those above |

So at the reference size no sample found a part being cut. In the last run the cache of blocks fell to its least.
A heap profile beside `capacity` agreed with the counts: blocks 47 MiB against 47, memtables 20 against 24, filters 17 against 14, and sums 9 against 9.

We also built a program whose budget never lends, so that every part had only its least. Its `capacity` and its conjunction of 10 million passed the checker, with a catch-up of 1.06 times the floor.
Neither batches nor the catch-up were timed against the old code on a quiet machine.

## What failed

- **A least of 4 MiB for pages.** In the first such run the history could not be read. It is now 12, which still refuses a full page of the longest memos while nothing is lent.
- **Turning away the calls behind the first in line,** when they leave it too little. That threw away an upload of 60 MiB for one of 2. Now a short call makes way for a long one.
- **Asking for the whole of a lane,** to wait only once. A limit moves with every connection that opens, so the call was refused for 14 KiB. Asking for half of what is left made it wait so often that its 3 s ran out. It now asks for nearly all, and for less if the lane has shrunk.
- **Shares with no lock.** A limit is read from two counters, and a share's own change could be seen in only one of them.
- **Calling loans back whenever the collector missed its limit.** On paper: a busy collector often misses its lower goal, which would have emptied every cache. Only the ceiling counts now.

## What is not guaranteed

- **A loan comes back after its owner has taken the memory, not before.** Caches and queues return theirs at their next turn. Waiting reads are ended after half a second, a fiftieth at a time, and an unread answer may keep its slot for 30 s.
  Nothing is lent meanwhile. To wait for the loan, a step would have to block on a caller.
- **A queue may pass its limit by one item.** The largest that a caller can cause is an atomic batch of about 12 MiB, and the log's and the vault's copies of it are not in the sum.
- **Some memory has no share:** pooled scratch buffers, advices, a restore's work, and what is allocated during a collection. The part `uncounted` takes that from the loans once it is measured. It reached 41, 66 and 85 MiB in the three runs.
- **The sum fits the default only for the reference network.** With 600,000 accounts it is about 665 MiB, of which accounts are 43 and a step's sums 126. Scattered account numbers and more links add to it too.
  A step of a quarter of the size would save about 90, and slow the catch-up. The leader chooses a step for all replicas, so it could not follow one replica's share. We kept the promise of 512 MiB there, and the README's row.

## Admission

The callers' lanes are now shares. The narrowing of lanes, the rule for a crowded replica, two lanes, and the search for expired tokens are gone. Two lanes have one rule for slow calls.
That took out about as much as the budget and the lane for scans put in: admission had 2,478 lines, and has about 2,450. The aim was 950.

| Job | Lines | Why it stays |
|---|---|---|
| Tokens, sizes and the call's record | 350 | |
| Lanes, slots, caps and slow calls | 590 | |
| Connections | 270 | The limit on open files |
| Waiting reads | 310 | The fourth release had no such code, and held 6,000 |
| Bodies and gzip | 175 | Connect inflates a body where no call can be charged |
| Pacing, yielding, recorded answers and refusals | 615 | [The plain design](shares.md#a-plain-design-which-lost) was 249 lines shorter, and gave others a p99 of 110 ms in place of 3.7 |
| Revocations, and the log of trouble | 145 | |

So the plain design would still have 2,200 lines, and we found no way to 950 that keeps what the tests ask for.

## A second model's tests

The host's load was 150 to 450, so no time here says much.

**The largest batch could starve for ever.** Waiting reads are lent memory before other calls, and nothing took it back for one. Its test had been given a budget with room for it.
The test now also runs with no margin, and with holders who take every free byte at once. That needed three changes.

- **One slot of a lane may call loans back.** It counts its memory first, and allocates once the budget is whole again. It doesn't try if the loans could not be enough.
  The old code simply went over the budget, which would undo the sum. The price in that test is half of 7,000 waiting reads, and the replica's own queues have only their leasts meanwhile. So a holder's batch may not do it, and is still refused while memory is that short.
- **The line was not in order.** A call that was growing woke every 5 ms, and so went to the back of a channel's queue. Under a flood it never reached the front. The line is now a list.
- **The half second before reads are ended** was waited three times by a call that doubles, which used up its 3 s.

Three other tests are as strict as they were, or stricter: the lanes' property test shrinks the budget, shedding must stop near the least, and a busy connection may not grow by a byte.
The changed tests of the links, the store and the ledger were no weaker. The sum of bounds is now a sum of leasts, so it rests on loans coming back.

| On real processes | Result |
|---|---|
| 360 uploads that Node cancelled midway, and some by curl and grpcurl | No connection broke, and no share stayed taken |
| Three killed leaders, two isolated ones and a wiped disk, under batches | All three replicas then held the same shares, but for caches and `uncounted` |
| 2,000 and 15,000 silent connections to a TLS port | A new caller's health check took 55 to 80 ms, against 50. The first after the 15,000 took 2 s |
| Eight outposts of one replica, through a conjunction of 600,000 payments | It verified, with a peak of 440 MiB |
| 13,000 holders, with the benchmark and its replicas on three busy cores | Payments' p99 went from 10 ms to 54, and 1.7 s while they reconnected. The leader used 0.74 of a core with no payments, while 2,100 kept asking again. **The target is not shown** |

Those runs came before the three changes. Shares were not watched through a restore.

## Who may call loans back

A third model tried the rule on a real process. With few accounts, 10,297 holders with TLS left 154 MiB spare, and no upload ended a wait. With two million accounts in 512 MiB, 9,992 holders left 19 MiB.
One bank then sent 16 MiB of blanks and never finished. That ended 3,037 waits, and a gateway's batch of 1,000 was refused.

A bank is one customer among several, so now only gateways and operators may call loans back for a request. A bank's request of over 2 MiB is refused while memory is that short, and a full batch of ordinary payments still fits.
Pages keep the old rule, or a payer's long memos could stall a bank's feed. A gateway's batch can still end waits. That is a known issue, since the only other choice is to starve it.

## A flood that overshoots

In one whole run of CI, `TestEveryLaneFullAtOnceStaysWithinMemory/TLS` peaked at 534 MiB. It is not fixed, and the test is unchanged. Three copies side by side peaked at 447 to 449 MiB.
Six side by side, which starves them, peaked at 444 to 509 in twelve runs. The collector's trace shows one cycle that began at 251 MB of heap and ended at 346, with a goal of 229. `ForOvershoot` allows 24.

A model tried starting collections 48 MiB earlier while callers hold much of the budget. Twelve runs peaked at 456 to 507, with the same mean, so that was dropped.
The trace suggests that the runtime's tables and gaps take about twice `ForRuntime` with 10,000 TLS connections. Counting them against the budget is the next thing to try. [It was fixed in another way.](bugs/K60.md)
