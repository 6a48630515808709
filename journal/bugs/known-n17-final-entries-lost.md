# An outpost that loses all its disks loses entries that it showed as final

Ended by the vault and [a restore that reads every copy](../restore-from-every-copy.md). When this was written it was still open. The manual admits this, and a model that tested restores showed it on real processes: Mars's final position went from 8 to 6. The following shows that no fix can work within the design's rules. One part of the loss is not covered by that, and an attempt at it failed.

## The loss

A payment is acknowledged once a majority of its own outpost has it, and links are dark for two weeks. Take a payment that is acknowledged in the dark, after the last backup, and then destroy every disk. No bit anywhere depends on that payment. So every survivor is in the same state as if it had never been made, and any restore gives the same result in both histories. It must leave the payment out in one, so it does in both.

## The shrinking history

The rule makes an entry final once every outpost's watermark has passed it. Let Mars hear all the others while nothing that it sends arrives, as on a one-way link. Every watermark then passes its new entry, so by that rule the entry is final at Mars. Mars is in the same state whether or not its datagrams arrived, until a report comes back, and on a one-way link none does. If they didn't arrive and the disks die, the first argument applies.

So Mars must either call an entry final that can be lost, or not call one final that the rule makes final. Holding its own watermark back until a peer reports the entry is the second choice under another name: finality would wait for a round trip, which the design rules out, and would stop for good at an outpost that is never answered. Putting a placeholder at the lost position doesn't help, since nobody knows how many entries were lost, or their hashes.

## What was fixed around it

The loss is now confined to entries that no copy has, and those after them in the same stream. [Tails](tail-lost-on-second-restore.md) and [pieces behind a gap](restore-discards-entries-behind-gap.md) are kept, and [a payment that spent a lost credit](known-n12-j2-spent-advice.md) stands. No surviving outpost's history changes. More replicas, or replicas at several sites, make the loss less likely.

A tester, a model, tried to refute both arguments, and could not.

## An attempt at the entries behind a gap

That tester noted that the first argument doesn't cover entries which a peer holds behind a gap that nobody can fill. An outpost that dies in a catch-up loses hours of those.
[The attempt](known-n17-final-entries-lost.attempt.patch) sets them aside at the cut. Once the outpost has caught up, it makes each again that a new request could make, with a guard in place of its key.

| Case in the simulator | Result |
|---|---|
| A payment that has nothing to do with the gap | Kept |
| Ann pays Bob 100 in the gap, and Bob refunds it behind the gap | The refund is made alone. Bob, who never had less than 500, has 400 |
| Bob spends what Ann paid him in the gap | Still lost. A cover would bring in money that Ann has never given up |
| Two hours at a quarter of the peak | 96 MiB of replicated state, which every step's digest encodes |

The last could be mended, with files of their own and a remaking in steps. The second can't. The first two cases leave the same bits everywhere if the payment behind the gap is the same, since only the gap differs.
So a restore that keeps the one also makes the other, and with it the second half of an atomic swap. Today's cut gives a state that the outpost really was in. This would give one that it never was in, and
move money on a guess. The payers know which it is, their ids say `lost`, and sending a request again with its key pays it once. So it was undone.
