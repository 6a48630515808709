# The tests were eased when covers came

A tester, a model, found this by reading the change. It is why the simulator missed four bugs in covers.

| What was eased | Now |
|---|---|
| Any debit on an advice was forgiven all that its account ever lost | Only the credits that were in doubt while that debit was being made |
| An answer or a read whose advice may have counted a lost credit was not judged | It is judged. It may exceed the history by those credits, and fall short by what a restore has since put within its time |
| A credit counted as spendable if any second outpost was lost while it existed | That outpost must have held the stream that far |
| A credit that a last disk made again could be covered too | It is not lost, so its cover breaks conservation |
| Nothing checked dates, the alarm's sum or settlement | Every random restore does |
| `NEEDS_COVER_FINAL` had no weakened scenario | It has its old one. The second bid guards against the same fault, so it leaves out both, and a new kind of line shows that the property holds without the second bid alone |
| Covers for advices were modelled only with `--full` | CI has that scenario with two ballots at once (5 million states, a minute of one core), and a weakened one |
| No test had a surviving payer of an account whose opening followed a lost credit | `sim.TestASurvivorsPaymentKeepsItsPayeesOpening` has the old steps. The opening is now kept, so it requires that |

`check.TestACoverMayStandInForALostCreditAndNoMore` shows that the checker notices each fault.

At first a read could fall short only by the credits in doubt when it was made. Two seeds failed that, rightly for the product: an account gets one cover, at its first overdraft, which stands in for its later lost credits too.

## A second look

Another model then checked that change, and found the checker still too lenient. Each of these passed, and is now a case of the same test.

| What passed | Now |
|---|---|
| A read showed a credit of 10, and then a payment of 5 was refused | A refusal is judged by what the last read showed |
| A read showed 10, and the next 0, before any loss | What an advice has shown falls only by a withdrawal, during a restore |
| A read or a payment counted both a credit and its cover | What stands in within the advice's time is taken off what it may exceed the history by, if it was made after the call |
| A read lacked a cover from an earlier restore, because that outpost was restored again later | Only the restore that made the cover excuses that |

The test had never searched for an order, so it passed with any of the three allowances at 2^40. Now each of those fails it.
Runs without lost credits are judged as before.

What is left:

- A call that overlaps the restore which makes a cover may still count both credit and cover. The evidence doesn't say on which side of the closing its advice was made.
- A read may show any part of the credits in doubt, and not only whole ones, since a lost entry's stamp is not recorded.
- `checkSpendable` still allows a debit all its credits in doubt, beside a cover within reach. Only the search for an order, on watched accounts, notices that.

## A third look

A model that wrote none of this checked that change, and showed three more cases that passed. Each is now a case of the same test, and failed before.

| What passed | Now |
|---|---|
| If no life had recorded opening a closing, a missing cover was excused for ever | Such a closing excuses nothing |
| A read showed -10 after 10 was spent on an advice | No read shows less than 0 available, or fewer credits than a payment has proved |
| A payment of 4 was refused after 6 of a credit of 10 were spent | An accepted payment proves the least sum of whole credits that funds it, until a restore |

The last two had one cause: only reads raised what the search knew of an account's credits. The new rule holds in runs without restores too.
It falls back to the amount spent if over 12 lost credits are in doubt, or if a cover may have stood in for one at that time.
