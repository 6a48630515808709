# Carrying an advice on

A model wrote this entry. The rule was unsafe, and has been [taken out](#why-it-was-taken-out). Its code is in 792ac39a.

## The problem

Behind a backlog, with both links, a new credit took 46 minutes to clear on Mars, where light allows 22. Ceres's watermark has to reach Earth before Earth can advise past it.
[The earlier entry](advices.md#with-both-links) left this open, since clearing from entries behind a gap had forked twice.

## The options

| Option | Verdict |
|---|---|
| Advices that go further in some streams than in others | Worked out, not built. They are no prefix of the history, so closings and the checker would need a third kind of reliance. Ceres's credits would still take 46 minutes, and links would carry two advices |
| The receiver adds the entries that follow an advice's counts without a break | Built. The sum is an exact prefix, so it is an advice, and closings needed no change |

Both old forks are ruled out by what makes it an advice. Nothing clears once a ballot is promised. And nothing is spent whose funding nobody holds: the advice's entries have two
holders, and each later one is held by its home and by the receiver.

The receiver keeps no totals of its own for this. It adds each credit to what the account has cleared, unless a later chunk has already passed the credit's stamp.

## What is left

Entries from the blackout's last 24 minutes are in the backlog, and are past the first advices. So the first unbroken run starts 46 minutes after the return, and a credit
that is paid at the return still waits until then. One that is paid 24 minutes later or more waits 22. The old known issue's test had no entries in those minutes,
and so passed. Its replacement has one, and still fails.

One verified run on real processes shows both sides, on three cores of a busy machine. With `bench conjunction --both-links --link-rate 0.05 --payments 8000000 --accounts 6000 --replicas 1 --rate 10`,
`credits_excess_p50_s` was 28, where the old rule alone explained 1,440. But `credits_excess_p99_s` was 1,472.

No advice can mend that, since Ceres's last entries have one holder until they reach Earth. A dark sender could repeat its newest 25 minutes of entries in plain form,
which is over 2 MB a round at peak. That is not built.

## The checks

| Check | Outcome |
|---|---|
| Spin: an advice is carried on and spent, and any one outpost is lost | Holds, in 16.3 million states, and in 11.4 million with the gap in one stream. Without the rule against breaks, `ONE_HISTORY` fails |
| The simulator loses each outpost and each pair, just after a credit was spent that only its home and the receiver held | The money is kept, or covered if both holders of the backlog are lost |
| Random losses of every holder | Seed 10 failed. A cover stood in for a credit that the second lost outpost had never held, which the checker forbade |

That cover was right. The receiver held the credit behind a gap that nobody could fill any more. The checker now allows it only if the payee's home was seen to hold
that far ahead, and the second lost outpost held a lost entry of the gap.

| Bug planted | Caught by |
|---|---|
| A watermark counts although its entries have a break | 5 of 6 random backlogs. The unit test missed it until it looked at the advised time |
| A credit is added although a later chunk has it | Nothing at first, since the simulator's advices fit in one chunk. Now `TestACreditThatALaterAdviceHasClearedIsNotAddedAgain` |

## Why it was taken out

A second model attacked the rule. An advice gives counts and no chains, so "follows without a break" compared only numbers. An entry from another branch of a stream has the right number too.

In `sim.TestAnEntryFromOldDisksIsNotAddedToAnAdvice` an outpost pays a wage of 7,000, and an advice clears it. Its old disks are put back, with no vault or peer to tell them so, and
accept the wage's retry under the next number. The receiver added that to the advice, and 14,000 could be spent, which neither branch had paid. The Spin scenarios above had only lost outposts.
Without the rule it is 7,000, with or without credit on arrival.

The rule also let the loss of two outposts cost more in covers, which is what seed 10 had shown. So the checker was right, and is as strict again as it was.

To be safe, an advice would have to carry each stream's chain and the hash's state within its block, and the receiver would check every piece against those. That is not built.

## Two things that were left without a test

Another model followed both up.

**A restore that stops after such a fork.** If the backlog then arrives, the receiver extends the stream with the parked branch. In the reproduction it made that branch final, while a third outpost had made the other final:
their hashes differed at position 443. No cut can keep both, so the restore is right to stop. Neither advices nor parked entries are needed for that, only old disks that reach one outpost before the true branch does.
It is the fork that a vault prevents. `sim.TestAForkThatSplitsTheSurvivorsEndsWhenOneOfThemIsRestoredToo` shows the alarm and the way out, in which the second outpost keeps its own payments. The runbook lacked that case.

**Seed 7023** of `TestRandomRestoresBehindBacklogs` failed `linearizable` at 75b6a1ae, and the checker was at fault. It left out a cover for an account of the cover's own outpost. It now records one as a call
within the period of the restore. At that commit the seed fails without the change and passes with it. `check.TestACoverInItsPayeesOwnStreamCountsFromTheRestore` also requires that a read which lacks the cover, or counts it twice, is found.

## Why chains don't end the 46 minutes

Advices [now have chains](credits-add-up.md), so I looked at this again, by reasoning alone. Take a wage that Earth pays as the links return. By default Mars may spend it only as part of a prefix of the history,
so Mars must know what Ceres's last entries before that moment paid.

| Way for that to reach Mars | Minutes after the return | Why not |
|---|---|---|
| In Earth's advice | 24 + 22 | This is today's 46 |
| Ceres sends the entries again once it knows that the link is lit | 20 + 20 | Hardly sooner |
| Ceres sums its own entries in an advice | 20 | They have one holder, so one loss would cost spent money. Spin shows that: without `SECOND_HOLDER`, `KEEPS_HELD` breaks |
| Mars clears Earth's stream without Ceres's | 22 | Credits would clear out of order, which only credit on arrival permits |
| Every sender repeats its last 25 minutes of entries for as long as it is dark, and Mars adds them to an advice | About 24 | See below |

So light doesn't forbid 25 minutes, but no advice alone can reach it. The last way needs three things. Senders would repeat over 2 MB every two minutes, which is 7% of a link.
An advice would carry the hash's state within a block, since a chain alone can't verify the entries that follow it. And money would be spent from entries behind a gap, which a closing can't keep
if the gap's holders are lost. Seed 10 above showed that this costs covers which today's rule does not. That weakens a promise to save 22 minutes during the three hours of a catch-up, so it is not built.
