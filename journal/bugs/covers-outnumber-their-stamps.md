# A credit in a tail was covered and made again when its stream had too few stamps for the covers

**Found by** the model that built tails in place, which foresaw it. Another model then showed it in the simulator. Partly open.

**How it showed.** An outpost died just after a wage, which lay in its last disk's tail one nanosecond after its last committed entry. Advices stopped at that stamp. Three wages of another lost outpost
had been spent too. All four were covered, and the first was then made again.

**Cause.** The tail's outpost had to have room for every cover that might be needed. When it had none, the closer gave up on the tail and covered as if there were none. That seemed to take a freak,
but the entries of one tick are a nanosecond apart, and a dead outpost's last stamp is just where advices stop.

**Fix.** The closer then has the lost stream with the most room wait, as the first of several tails does. The tail is made in place, and the next closing covers what is still missing.

**Test.** `sim.TestATailIsNotCoveredWhenItsStreamHasNoRoomForTheOtherCovers` failed before.

**Cost.** A second closing, in that case only.

## Still open

If no one lost stream has room for them all, the closer still covers as if there were no tail. Every lost stream's last kept entry must then lie in the tick in which the advice ends.
`closing.TestKnownIssueATailIsCoveredIfNoStreamHasRoomForEveryCover` shows it. By reading, the same can follow where a tail is in place only in part, up to a payee whose opening another tail has yet to make.

| Way out | Why not |
|---|---|
| Have the tail's outpost cover what doesn't fit elsewhere | With several tails it would cover a credit in one that it hasn't seen |
| Make the tail in place and hope | If it was never committed, its entries take the stamps that the covers need, and the restore stops for good |
| Don't make the tail again | That loses acknowledged payments which a disk holds |

What is left is the least harm. The payment is made once, and its payee also has a cover, which `covered` and `verify` show as a debt. That is how any covered credit ends once its payer has sent it again.
