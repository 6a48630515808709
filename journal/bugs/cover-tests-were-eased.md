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
