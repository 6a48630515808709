# A spent credit in a last disk's tail was covered and also made again

A tester, a model, showed this on real processes. Mars spent a wage on an advice, and both of its holders were lost. The payer's outpost came back from a last disk
with the wage in its tail. The closing covered the wage, the outpost then made it again, and the earner had it twice.

## Cause

The closer rehearsed only the streams, and a tail is in none. The tail was then made again above the floor, too late to fund anything.

## Fix

Wherever a spent credit may be missing, tails are made again **in place**: as the new incarnation opens, under their own stamps and dates as far as those are free.

- The closer counts only the covers that are needed before any tail can begin. The outpost whose tail can begin first has room for all the others, so it rehearses with its tail and makes those itself.
- With several tails, that outpost must see the others first. The closing opens a life that nobody has in its place, which holds finality before its tail, and the next closing opens it.
- One tail may have spent another's credit on an advice, which no kept entry shows. A tail therefore reports the advice that it relied on.
- What an agreed restore went on without [is not made again afterwards](tail-brings-back-lost-ids.md). It only gives keys back.

## What was considered

Sending tails to the closer would be simplest, but a report has a few hundred bytes and a tail can have ten thousand rows. Paying the credit less its cover would give the payer's key an entry with another amount.
Taking the cover back from the payee needs its home to debit it before an advice lets it be spent. Making all tails first and covering in a second closing leaves no room for a cover behind a tail that was never committed.

## Tests

`sim.TestASpentCreditInATailIsMadeAgainAndNotCovered` has one, two and three tails, and all six cases failed before. So did `sim.TestATailInPlaceOutlastsARestoreThatIsStartedAgain` and
`sim.TestALastDiskThatTurnsUpAfterItsCreditWasCoveredPaysNothing`. `closing.TestATailAndItsCoversFitTogether` crowds the stamps. The random restores now reject a cover for a credit that was made again.
The Spin model has no tails, so none of this is in it.

## Cost, and what is left

With several tails, a second closing: two more round trips without finality. An entry that was never committed may now sort among those that a lost outpost had shown as final, though only when a spent credit is missing.

A tester showed [another case](wage-after-opening-paid-twice.md) that we had foreseen, and it is fixed. So is most of [a third](covers-outnumber-their-stamps.md), in which stamps run short.
