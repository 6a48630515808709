# Spending ahead of the backlog

## The problem

After two dark weeks, Mars could spend its last wages only when 400 million entries had crossed, 2.8 hours after the link returned.
New payments waited as long, since finality is a prefix. Light needs 22 minutes. But an entry's place is fixed once every watermark
has passed it, and Earth knows that long before Mars holds it.

## The options

| Option | Outcome |
|---|---|
| Send the entries that pay Mars first | Worked out, not built. About 5.4% of the reference payments go from elsewhere to Mars: 26 million, or 110 MB at 4.2 bytes and 8 minutes of the link. That is 30 minutes in all, and grows with the blackout and with Mars's share. Picked out of their blocks they need their numbers too, can't be checked against a chain, and are sent again with those blocks, which adds over 6% to the catch-up. Mars would still have to be told that it has them all, which is an advice's header |
| Clear credits by watermarks that are heard and not yet usable | It would serve Earth sooner too, but a trial forked twice in restores. A lost outpost's late datagram was spent after the cut was proposed, and a payment was spent whose own funding nobody held. Both are tests now: `TestAnAdviceThatArrivesDuringAClosing`, and the pair of holders in `TestOutpostsAreLostJustAfterAnAdviceWasSpent` |
| One total for each account, up to a stamp | Built. Its size depends on the accounts alone, at 4 or 5 bytes each: 37 kB against those 110 MB, 23 minutes against 30, and 0.5% on the catch-up against 6% |

Totals count from the genesis, so a chunk needs no earlier one, and repeats, losses and two authors need no rule but "the greater".

## How it is summed

- **In replicated state.** A leader could sum by itself, but a flipped bit would then become money, and each failover would scan the backlog again.
  The chunks' hash is in the digest, so a majority agrees on them before they leave.
- **Forward, from the final history.** Taking the newest entries away from ingesting's totals needs no cursor, but would read the 24 minutes that lie past the stamp for every advice.
- **In rounds 10 s apart,** and not at each step, which would decode each stream's last block dozens of times a second.
- **Not beside the finalizer.** In a catch-up Ceres is behind too, and a round for it would decode all that the finalizer is about to. Such a round ends at the final history.
  The first version missed the case in which Mars's watermark had passed that of Ceres, which cost about 35 ns an entry.
- **A draft outlasts a spell of not being behind.** It is dropped only once the final history has passed it.

## Leaders that don't last

An independent check changed Earth's leader every 20 s. One network's first advice took 100 s, and another had none in 200 s. No money was wrong.
The assumption behind it was that a leader has time to find things out again, and it had been made in four places.

| What a new leader lost | Now | Test |
|---|---|---|
| Who is behind. Its first step said nobody, which dropped the advice | Followers read the reports too, and a step repeats the last one's verdict on an outpost that the process has not heard of | `sim.TestAdvicesOutlastLeaders`: 30 s for a wage with a leader every 6 s. Before, it had not come after 300 s |
| After a restart, the dark outpost itself. The cursor keeps its last report without the status, and only the status was read. So nothing was sent until Mars had been heard again, 45 minutes after the link's return | The report's own counts are used | `sim.TestAuthorsThatRestartInTheDarkGoOnAdvising` |
| Its place in the round. At 600,000 accounts a round takes minutes, so the last chunks were never sent | It starts at a random chunk. Keeping the place in the cursor would save little, since that is 10 s old | `link.TestALargeAdviceOutlastsTheSendersLeaders` |
| The chunks that the last one had heard and not committed | Every replica keeps the newest of each index | `link.TestAChunkOutlastsTheLeaderThatHeardIt` |

My first test killed a leader every 20 s on short links, and passed on the old code: the loss needs a leader to last less than a look, a round and a stripe.
Once followers read reports, seed 24020078 of `TestRandomBacklogs` found one reading a ledger that it had closed to take a snapshot.

## Where a new credit waits

The full conjunction gave a p99 of 237 s beyond light time. I logged one chunk at each stage, in mission seconds, at a sixteenth of everything. All 15 replicas shared six cores.

| Stage | Before: median, 90th percentile | Now |
|---|---|---|
| From the last watermark's arrival until the advice is published: three steps | 7, 52 | 7, 40 |
| The advice's age when its chunk leaves | 9, 18 | 3, 10 |
| Between two sendings of a chunk | 62, 82 | 40, 42 |
| The stripe, which a busy link spreads over 10 s | 8, 9 | 8, 9 |
| The commit at Mars | 1, 7 | 1, 5 |
| `credits_excess_p50_s`, `credits_excess_p99_s` | 55, 265 | 41, 164 |

- No chunk was lost on the link, since its stripe has parity.
- A busy link's stripes are a little under or over 20 s apart, so "once a minute" often became 80 s. Thirty seconds is always two stripes.
- That took the worst case of these stages from about 120 s to 70.
- Every stripe would save 20 s more, for another 0.4% of the catch-up. Sending only the accounts that have changed, 2 kB a round, would save as much for less, and
  minutes at 600,000 accounts. It needs a second kind of chunk that relays must queue, so it is not built.

The first stage's tail all fell in the minutes in which Earth takes in Mars's own backlog. I put it down to steps that are slow at 60x, and that was only half of it.
With 160 million payments the advices came on time, but their stamp crept by 1 to 3 s a step and then jumped. A step shared its budget among the streams in proportion to what each
had waiting. Beside millions of parked entries from Mars, Ceres got one live piece a step, and its watermark fell behind. Now no stream gets less than a quarter of an equal share.

| `--payments 160000000 --replicas 1 --rate 100`, all on six cores, one run each | Before | With that floor |
|---|---|---|
| The first stage: median, 90th percentile, worst | 48, 226, 340 | 51, 78, 107 |
| `credits_excess_p99_s` | 415 | 190 |
| `live_excess_p99_s` | 347 | 126 |
| `catchup_s`, which the processors bound here | 168 min | 175 min |

What is left there is three steps of 15 to 30 mission seconds, on a machine that is too small. One run each can't tell whether the 4% on the catch-up is noise.

## With both links

A full conjunction with both of Mars's links gave a `credits_excess_p99_s` of 1,731 s. The suspects were an advice lost at a relay, two authors in each other's way, the starved live
stream above, and the benchmark's floor. It is mostly none of them: **a second link brings the watermarks sooner, but not the advice.**

With one link, Ceres's watermark reaches Mars by way of Earth, in 46 minutes, just as Earth's advice does. With both it comes straight, so the floor falls to 22. But an advice
can't be written until that watermark has reached its author. The simulator shows it on the reference network, with no load. `sim.TestANewCreditWaitsOnlyForItsAuthor` holds the last three rows.

| Mars hears | The floor, minutes | The quickest advice | A wage from Earth clears after |
|---|---|---|---|
| Earth | 46 | Ceres's watermark to Earth, 24, and Earth's advice, 22 | 46:51 |
| Both | 22 | The same | 46:51 |
| Both, and Ceres makes no payments | 22 | Earth's watermark to Ceres, 24, and Ceres's advice, 20 | 44:51 |
| Ceres | 44 | Ceres's entries to Earth and word of that back, 48, and Ceres's advice, 20 | 69:15 |

A busy Ceres is of no help as an author, since it may not advise past its own first entry that has no second holder. So 1,440 s of the 1,731 follow from the rule. The other 291 are
near the 237 that one link gave before the starved stream was fixed. Nobody waits longer than with one link, but the target of 180 s is missed, and no tuning can meet it.

Real processes agree, with one replica an outpost (064432a). The part that the rule explains scales with the light times, and the rest is what one link gives:

| Both links | The rule explains | `credits_excess_p50_s` | `credits_excess_p99_s` | The rest at p99 |
|---|---|---|---|---|
| A sixth of the light times and payments, three runs on a quiet host | 240 | 284 to 288 | 335 to 343 | 95 to 103. One link at full size has 93 |
| A sixteenth of the rate and payments, two runs on a busy host | 1,440 | 1,591 and 1,601 | 1,917 and 1,970 | 477 and 530. So narrow a link has room for the advice only about every 330 s |
| The same, starved of processors (5f91bef) | 1,440 | 1,744 | 2,223 | 783 |

| Option | Verdict |
|---|---|
| Measure from the quickest advice | No. Light does allow 22 minutes, and the payee does wait, so the figure is right as it is |
| Mars adds the live entries that it holds behind the gap to the last advice | It would reach the floor. But it is clearing by watermarks that are heard and not yet usable, which forked in restores (above) |
| Earth advises without Ceres's watermark | Credits would clear out of the history's order, and a silent Ceres would no longer stop them. Closings rely on both |
| Ceres advises past its entries that have no second holder | It gains 2 minutes of the 24, and spent money could be lost with Ceres alone |

None was built. The second is the one to try again, starting with the closing in the Spin model.

## What advices cost

The catch-up is from the link simulation at full size, with three seeds that agree within 0.1 minutes. On real processes at a sixteenth, runs with and without advices differed by under 1%, in favour of advices, which is noise.
Processor time is that of the threads while they plan, sum and install, from the start until the last advice, at Earth's leader with 20 million payments. Mars's replicas spent about 1 s.

| Accounts | Mars's advice | Sent every | Catch-up, against 170.5 min with none | The author's processor time |
|---|---|---|---|---|
| 60,000 | 37 kB | 40 s | 171.3 min, 0.5% more | 2.0 s, 1.2% of the replica's |
| 600,000 | 370 kB | 3 to 4 min | 172.0 min, 0.9% more | 3.0 s, 1.6% |

At 600,000 accounts `credits_s` was 24.5 and 24.9 minutes with one replica an outpost, and 28 and 31 with 15 replicas on six cores. The largest replica took 486 MiB with 20 million payments,
and 591 MiB with 160 million, which misses the 512. Advices are little of that: in heap profiles they hold 0.5 MB at a flooded author, and 17 MB at Mars, of which the final credits are 11.
That author's 440 MB of live heap is pieces, unsealed blocks, the flows, the accounts and requests.

## Telling the payer

A payer could learn only that Mars had made the payment final, hours after the payee could spend it. An outpost now announces one stamp up to which all its accounts have cleared.
The lowest stamp over the chunks' indexes would be wrong: accounts move to later chunks as more are paid, so chunk 3 of a new advice and chunk 4 of an old one can leave some out.
So each chunk names its range of account numbers, and the ledger keeps a stamp for each range.

## What went wrong on the way

| Guess | What happened |
|---|---|
| Chunks need only go on links that lead nearer to the receiver | With Mars wholly dark, Luna's advice never reached Ceres, whose link returned first. Short links now carry them all |
| An outpost is behind if it lacks entries that are a round trip old | The demo's blackout of half an hour ended with no advice on its way. A silent outpost now gets no such allowance |
| A new network can go dark at once | The first run gave `credits_s` of 45 minutes. Earth had never heard which format Mars reads, so it sent nothing until it did |
| A debit relies on an advice if it takes money away | Paying oneself does too, since the history checks the balance between the debit and the credit |

`cleared_ahead_minor` is never more than is available, as a holder would expect. So a second figure, `spent_ahead_minor`, is needed for a balance to add up.

## The checks

The checker and the model came first. Spin leaves out eight rules in turn, and each breaks a property. With all of them, five larger scenarios hold, in 1 to 45 million states.

| Bug planted in the ledger | Caught by |
|---|---|
| The totals go 5 s past the advice's stamp | A balance in `TestASilentOutpostStopsAdvices`, and the receiver's own fork alarm in both random runs |
| The stamp ignores other outposts' watermarks | `spendable`, for passing a dark outpost, and `linearizable` in both random runs |
| A closing's answer leaves out what was relied on | The closing that should stop does not |
| An advised credit counts again when it is final | An overdraft in both random runs |

Two rules were then still weaker than those for final money. The storm took any refusal of advised money for right. And with a closing anywhere in a run, the
specification forgot every advice, and let a withdrawal leave any amount up to the most that the account had ever spent. Now the storm holds a refusal to what earlier reads
and statuses showed. The specification lets a withdrawal happen only between an outpost's loss and its return, and leave exactly what was spent at that moment.

| Bug planted in the ledger | Of 36 seeds with restores, the old rules caught | The new |
|---|---|---|
| A debit ignores advised money. The storm on real processes now catches it too | 1 | 19 |
| Advised money is withdrawn now and then, with no closing | 0 | 17 |
| A withdrawal leaves one unit that was not spent | 7 | 6 |

The new rules' column is from a later commit, on which a seed takes another course. The third bug shows no gain, so the exact amount rests on `TestAClosingLeavesOnlyTheAdvisedMoneyThatWasSpent`.
My first specification kept a set of possible states. Each refusal thinned the set differently, and one seed in 500 outlasted the search's minute. Keeping only where the last read was takes 20 ms on that seed.

Of 200 seeds of `TestRandomRestoresBehindBacklogs`, 159 showed an advice and 4 came to a closing that stops. One failed, through the checker: all four outposts were lost
just as a restore was decided, and it took two lives that had begun meanwhile for survivors. All 100 seeds of `TestRandomBacklogs` passed.

## On real processes

| Run | Outcome |
|---|---|
| The first version, at a sixteenth on a crowded host, before and after the backlog went in groups | `credits_s` 23.0 and 22.6 min, `credits_excess_p99_s` 89 and 133 |
| Production mode behind 500,000 payments on 32 kbit/s. Earth restarts while Mars is down, and then Earth and Mars each lose a leader about every 12 s | Wages were spendable 7 s after Mars's restart, and after 8 s at an outpost beyond it. The payer was told after 16 s. All was final after 327 s |
| Each outpost and each pair lost just after an advice was spent | The money was kept, except that losing both holders stopped the restore with its alarm |
| A planned conjunction; leads with both links and killed leaders. Both at a 64th of the link | `credits_s` 23.1 and 22.4 min, `credits_excess_p99_s` 67 and 102 |
| A contact plan with a favor | Spendable 55 s into the pass, and final after 16 min |
