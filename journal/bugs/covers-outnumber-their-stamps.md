# A credit in a tail was covered and made again when its stream had too few stamps for the covers

**Found by** the model that built tails in place, which foresaw it. Another model then showed it in the simulator. Partly open.

**How it showed.** An outpost died just after a wage, which lay in its last disk's tail one nanosecond after its last committed entry. Advices stopped at that stamp. Three wages of another lost outpost
had been spent too. All four were covered, and the first was then made again.

**Cause.** The tail's outpost had to have room for every cover that might be needed. When it had none, the closer gave up on the tail and covered as if there were none. That seemed to take a freak,
but the entries of one tick are a nanosecond apart, and a dead outpost's last stamp is just where advices stop.

**Fix.** The closer then has the lost stream with the most room wait, as the first of several tails does. The tail is made in place, and the next closing covers what is still missing.

**Test.** `sim.TestATailIsNotCoveredWhenItsStreamHasNoRoomForTheOtherCovers` failed before.

**Cost.** A second closing, in that case only.

## When no stream had room

**How it showed.** In the simulator two outposts had promised the same time, so all their stamps were a nanosecond apart. The advice ended at the last stamp of the one that died first. Each stream had room for one cover,
and the closer covered both wages as if there were no tail.

**Cause.** A cover had to lie at or below its advice's stamp, though the spending came a light time later.

**Fix.** In that case only, the closing gives covers a millisecond more, which is room for a million. The spender remembers that stamp. It doesn't hold the advice against the final history before it, and reports it in any later closing, which would otherwise cover the same credit again.

**An attempt that failed.** Ending every advice on a whole millisecond leaves room at the source, in one line. But an advice then stops short of a dead outpost's last entries for as long as that stays dead: wages that cleared before never did, in two tests.
It would also end below the final history that its author starts from, so that none is written.

**Test.** `sim.TestATailIsNotCoveredWhenNoStreamHasRoomBeforeTheAdviceEnds` failed before, in all three cases. `ledger.TestACoverJustAfterItsAdviceIsWaitedFor` fails without either use of the remembered stamp.

**Cost.** None.

## Still open

No grace helps if the spending itself is stamped within nanoseconds of every lost stream's last kept entry. That takes a spender whose clock is a light time behind, or one promise that every outpost has made.
`closing.TestKnownIssueATailIsCoveredIfNoStreamHasRoomForEveryCover` shows it. By reading, the same can follow where a tail is in place only in part, up to a payee whose opening another tail has yet to make.

| Way out | Why not |
|---|---|
| Have the tail's outpost cover what doesn't fit elsewhere | With several tails it would cover a credit in one that it hasn't seen |
| Make the tail in place and hope | If it was never committed, its entries take the stamps that the covers need, and the restore stops for good |
| Don't make the tail again | That loses acknowledged payments which a disk holds |

What is left is the least harm. The payment is made once, and its payee also has a cover, which `covered` and `verify` show as a debt. That is how any covered credit ends once its payer has sent it again.

**Later.** The case that is called open above was ended in format 5: see [room for covers](../room-for-covers.md).
