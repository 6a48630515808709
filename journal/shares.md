# A share for every token

## The problem

Memory, connections and scans were budgeted for a replica as a whole, by declared size, so one token
could take a whole budget or step round it. `BenchmarkCarelessToken` in `internal/lab/trial` shows this. A
process with one holder's token keeps up a bad habit for 15 s and retries at once, while another holder
makes 200 payments and reads 50 statements a second.

The replicas and both clients had 8 cores of a 32-core machine whose load average was 20 to 60, so
the p99 with nobody misbehaving moved between 2 and 28 ms. Each figure is one run.

| Habit | First release: payment p99 in ms, calls failed, peak MiB | With shares: p99 alone, p99 beside it, peak MiB |
|---|---|---|
| None | 8.6, 0, 178 | 4.3, 3.8, 138 |
| 20 stalled uploads of 16 MiB | 9,987, 2,867, 399 | 9.7, 6.4, 217 |
| 100 unread feeds | 55, 730, 396 | 5.0, 6.0, 180 |
| 10,000 idle connections | 5,013, 0, 425 | 5.0, 7.7, 383 |
| 7,000 idle feeds | 1,135, 0, 400 | 4.6, 10.4, 333 |
| 200 gzip bodies at a time | 2,237, 0, 3,827 | 5.2, 7.4, 304 |
| 200 HTTP/2 bodies of unknown length | 10,024, 2,450, 4,043 | 5.5, 10.6, 335 |
| Refused batches | 282, 0, 426 | 3.7, 7.7, 242 |
| The same with the longest memos | 1,546, 0, 465 | 9.2, 7.2, 333 |
| Replayed batches | 260, 0, 362 | 7.7, 6.9, 173 |
| 1,000 single payments at a time | 167, 0, 273 | 6.7, 12.3, 220 |
| 1,000 balances at a time | 615, 0, 248 | 2.4, 4.9, 202 |
| 100 full statements at a time | 364, 9, 436 | 7.2, 9.0, 245 |

With shares no call failed. Three payment ratios are just over two, and so are five for statements, at
2.0 to 2.6. That is within this machine's noise, so it shows neither a pass nor a miss.

## Gateways, auditors and operators

A gateway's job is to use the whole outpost, so at first staff were not paced at all. Now they pay for waste:
bytes that no row needed, invalid rows, and, while another token is calling, replays and long scans.
Scans have a meter of their own, so that a gateway's statements never hold up its payments.

These are others' payment p99 in ms, alone and beside a gateway, on 6 cores at load averages of 10 to 65. Each is one run.

| Habit | Not paced | First attempt | With waste paced |
|---|---|---|---|
| gzip bodies | 7.3, 30 (and 2.6, 95 on 8 cores) | Charged at the call's end: 8.2, 11 and 4.6, 63, since 200 calls were let in together whenever the debt was paid | Charged while inflating: 3.4, 6.5 |
| Bodies of unknown length | 6.4, 16 | | 8.5, 8.1 |
| Full statements | 6.3, 35 | 80,000 entries a second, six scans at once: 7.5, 48 | 40,000, one at a time: 4.2, 8.1 |
| Replayed batches | 3.3, 10,003, and 833 calls failed | Left free, on the wrong guess that a replay is no worse than a new payment: 284 and 1,080 failed | Paced, and in a holder's small parts: 2.9, 22, and none failed |
| New batches with long memos | | | Not paced: 4.6, 51 |
| 1,000 balances at a time | | | Not paced: 4.9, 103 |

The last three miss the target of twice the p99 alone, and so did others' statements beside full statements, at 2.7 and 6.6.
The last two can't be told from an honest gateway at full speed, which the next section deals with.

With waste and scans paced, `bench capacity --outposts 1 --payments 3000000` made 726,000, 617,000 and 712,000 a second,
against 608,000, 734,000 and 652,000 without.

## Heavy tokens yield to light ones

A client that sends as fast as it is answered fills whatever it is given, so the others wait wherever its work piles up.
Traces of the leader, taken once the queue below was in place, still showed 31 to 36 s of goroutines waiting to be scheduled
in 2 s, mostly calls that one read barrier or commit had woken together, against 1 to 6 s on mutexes. Beside single payments, others'
median payment rose by 8 ms and their median statement by 2, which pointed at the proposer's gathering delay.

These are others' payment p99 in ms, alone and beside a gateway, each from one run. The first four rows had 6 fixed cores, which other
work shared. The last two had any core, with `GOMAXPROCS=6`, and ran one after the other.

| Attempt | Load average | 1,000 balances | 1,000 payments | Long memos | Replays | New batches |
|---|---|---|---|---|---|---|
| 10,000 calls or 100,000 rows a second, and a timer for each call | 56 and rising | 43, 4,211 | 23, 10,029 | 14, 30 | 37, 208 | |
| One queue for the token, whose head alone watches the time | 108 to 184 | 11, 17 | 8.2, 20 | 7.7, 21 | | |
| Only heavy tokens queue | 71 to 86 | 9.2, 22 | 24, 29 | 9.4, 19 | 12, 18 | |
| 6,250 calls or 50,000 rows, and light payments skip the gathering | 41 to 72 | 12, 20 | 11, 28 | 12, 11 | 7.0, 7.4 | |
| The same, which is what was kept | 45 to 54 | 7.8, 13 | 4.5, 7.6 | 19, 10 | 5.3, 5.1 | 4.2, 5.8 |
| No yielding | 54 | 4.3, 47 | 7.3, 36 | 3.8, 32 | 3.7, 14 | 6.9, 108 |

The host was too noisy to settle the target: one more run of the fourth row gave 9.3 and 52 beside long memos. Against the usual 4 ms
alone, balances and long memos would still miss it. Medians are steadier. Beside single payments and long memos, others'
median was 2.8 and 2.4 times that alone in the third row, and about the same as alone in the fourth.

- With a timer for each call, all that fall due during a stall go together. The host's load rose steeply during that run, so how much this cost is not known.
- A bound on a token's calls in progress was not built. It would tie an honest gateway's speed to the disk's latency, and held calls would use up its slots.
- A queue that only orders tokens was not built either. It would leave the cores and the log as full as before.
- The price is a gateway's speed while others call. The rates are above the 4,000 payments a second that are the target for a whole network in production.
- An atomic batch waits its turn but can't be cut, so others still wait behind a large one.

A lone token never yields. `bench capacity --outposts 1` made 880,000 and 821,000 a second, against 904,000 and 871,000 before.
With `--batch 1` it made 31,000 and 41,200, against 39,200 and 32,100.

### On a quiet machine

`BenchmarkCarelessToken` on a quiet 32-core machine, before yielding (2e29c8e) and after it (43b2982). The commits took turns,
three runs each. Each pair is others' payment p99 in ms, alone and then beside the careless token.

| Habit | Before | After |
|---|---|---|
| A holder's balances | 2.5/3.3, 2.1/2.7, 2.3/3.0 | 2.4/2.8, 2.5/2.9, 2.2/3.0 |
| A holder's idle feeds | 2.1/2.7, 2.2/2.6, 2.3/2.5 | 2.3/2.5, 2.7/2.8, 2.2/2.6 |
| A gateway's balances | 2.2/13.7, 2.6/16.3, 2.3/19.3 | 2.2/3.0, 2.5/3.1, 2.5/**5.2** |
| A gateway's long memos | 2.2/31, 2.2/46, 2.4/27 | 2.3/3.6, 2.2/3.6, 2.8/**6.4** |

A holder met the target with or without yielding, so its two misses on the busy host did not recur. Beside a gateway, the ratio
fell from between 6 and 21 to between 1.2 and 1.6 in two runs. The third run missed the target, at 2.1 and 2.3. During it the host held
the machine's CPUs back for 16 s in all, against under 1 s in the other two. With yielding, peak memory was at most 422 MiB.

## A plain design, which lost

All this takes 1,675 lines and six meters, and holds a gateway to 50,000 rows a second beside a light token. So we tried the textbook design: for each token a `rate.Limiter` for its work and a
`semaphore.Weighted` for its bytes, at which calls wait for up to a second, and turns between tokens in the proposer. Staff got a hundred times a holder's rate, and commands were cut to 32 KB
so that the queue would form where the turns are. It knew nothing of waste or of other tokens, and was 249 lines shorter. Deadlines, connections and gzip need the same code in either.
Commit c7f079d has its package, and the patch that wires it in.

Others' payment p99 in ms, on a quiet 32-core machine, three runs in turns of 2 s alone and 4 s beside the habit. Alone it was 2.1 to 4.1, and the limit is three times that.

| Habit | Kept | Plain |
|---|---|---|
| A holder's long memos | **9.8**, 5.0, 4.8 | 4.5, 5.3, 4.4 |
| A holder's single payments | 3.8, 5.1, 3.8 | **11.6**, 5.9, 4.7 |
| A gateway's balances | 3.6, 3.8, 3.7 | **98, 123, 110** |
| A gateway's single payments | 4.8, 5.5, 4.0 | **58, 55, 56** |
| A gateway's gzip bodies | 3.1, 4.2, **19.5** | **23, 15, 26** |
| A gateway's long memos | 6.2, **10.7, 6.8** | **8.4, 8.9, 10.5** |
| A gateway's refused batches | 6.0, 5.9, 4.1 | **11.1, 9.8, 9.9** |
| A gateway's statements | 4.2, 5.2, 4.5 | 6.7, 6.8, 6.3 |
| A lone gateway's batches, million a second | 1.08, 1.19, 1.19 | 0.88, 0.94, 0.92 |

It does for holders. For a gateway, no fixed rate is both its honest full speed and harmless to others, and turns at the log don't help a call that is waiting for a core.
The short commands also cost a lone gateway a fifth of its speed. The kept design missed in 4 runs of 24, which are short enough for one stall to be the p99, and the plain one in 16.

### What could still go

That loss says that yielding is the part to keep, so we looked for meters that it makes redundant, and removed none.

| Meter | Without it |
|---|---|
| Demand and turns | These are the yielding |
| Work | A holder has no limit. A gateway's replays and waste would be free beside another heavy token, since heavy tokens don't yield to each other |
| Scanning | Charged to turns, a gateway's statements would hold up its own payments |
| Rejections | Charged to work, each retry would put off the time to retry that the last answer gave |
| Recorded answers | It is the share that an operator sets in a token |

The price could fall, though. At 200,000 rows a second, others' p99 beside a gateway's refused batches was 1.6 and 2.5 times that alone, and beside its replays 1.6 and 1.8.
We chose 100,000, where those ratios were 2.6, 2.0 and 1.1, and 1.9. So the rate hardly moves them, and the worst is near the limit of three at either.
The change is not free: beside long memos the ratio rose from 1.5 to 2.0, in one run each.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| Where a share of answers is kept | In the signed token, and counted in the leader's memory | Replicated counters. They would survive a failover, but put wall time into every command |
| What counts as an answer | Reserve all rows, and give back replays and invalid ones | Counting requests, which would charge a retry after a failover twice |
| Work that records nothing | A meter of its own, charged afterwards | No limit: replayed batches alone took the p99 to 260 ms |
| A call past its share | Held for up to a second, then turned away, and rejections are metered too | Answering at once, which lets a retry loop take whole cores |
| gzip | Undone in the gate, and charged as it grows | Connect's own, which inflates a whole body where no call can be charged |
| Deadlines and revocation | One sweep every 50 ms | Timers for each call |
| Too many connections | Close the oldest idle one of whoever has most | Making newcomers wait, which blocked health checks |
| Idle feeds | Compare the account's balance often, and ration full looks by their measured time | Waking by account, which would add work to every payment |

## What went wrong on the way

- A page was charged only after its scan slot had been freed, so one auditor's pages could fill the common pool. `TestUnreadFeedsBlockOnlyTheirToken` failed in most runs under load.
- Limiting a holder's memory was not enough for its burst: 1,000 single payments at a time gave others a p99 of 108 ms, and long memos 37. Eight submissions at a time, of 256 rows each, gave the figures above.
- A call's own body counted against its turn to scan, so a large search could have been turned away for ever. Pacing now turns a call away only before its body is read.
- Bodies of unknown length that grew side by side could all be turned away together. The first that doesn't fit now gives up its memory in the same step.
- Scans were charged by the wall clock, so on a starved host a holder's 128 idle feeds used up its allowance by waiting for a core. They are now charged their thread's processor time.
  Counting blocks instead would have needed a meter passed through every query, and a price for each codec. Waiting for the disk is now free, and a holder's one scan at a time bounds it.
- Single payments could take each bit of room that a batch was waiting for. Holding the room for the batch would stall a payer that has split it meanwhile, so the batch may overdraw once it has waited.

## The express path

Express connections were taken over from net/http, where connections are now counted, so they were deleted.
`bench capacity --outposts 1 --batch 1 --payments 600000` on 16 cores, at a load average of about 10:

| | A second | User CPU |
|---|---|---|
| With express connections | 116,900 and 116,500 | 30 and 31 s |
| Without | 90,700 and 86,300 | 51 and 53 s |

With shares and the replicas' digests too, at a load average of 30 to 38, it made 42,600, 44,000 and 43,600 a second,
where the first release made 54,200, 71,500 and 74,400. The gate is about a tenth of the leader's CPU. In batches, seven
pairs at loads of 33 to 56 gave from 0.65 to 1.19 times the first release, with a median of 0.77. [baseline.md](baseline.md#with-digests-and-shares-beside-the-first-release) has both on a quiet machine.
