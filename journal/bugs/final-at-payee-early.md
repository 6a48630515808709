# `final_at_payee` was true before the payment was final at the payee's home

**Found by** two models, one that tested the rules of money and one that checked a record of clients' requests.

**How it showed.** Earth said `final_at_payee` while Luna was still merging a backlog, or for the whole of Mars's restore. The payee's spending was then refused.

**Cause.** The payer's home went by the frontier in the payee's status, which is only what may become final. It also worked that frontier out
from the watermarks, which go on rising while a restore holds finality still.

**Fix.** It goes by what the payee's home has made final. The status of format 4 carries the stamp up to which all is, and the frontier as a restore pins it.
Until every outpost reads that, positions are compared, which needs the payment to be final at its own home too. `meridian payment` now
uses the same field in place of its own comparison, and drops it when the payee's home itself says otherwise.
The console's mark "arrival not confirmed yet" made the same mistake. It goes by the new stamp, and by the frontier only until format 4 and outside repairs.

**Tests.** `sim.TestAPaymentIsNotCalledFinalAtAPayeeThatHasNotMadeItSo`, `console.TestAnArrivalIsConfirmedOnlyByWhatIsFinalThere` and `replica.TestAnEarlierReleaseSaysWhatIsFinalByItsPosition`.
`TestOnlyAnAnnouncementSaysThatItIsFinalElsewhere` asserted the bug, and now has a frontier that is ahead of what is final.

**Cost.** The field turns true one step later. A status is 3 to 12 bytes longer, and has a new version.
