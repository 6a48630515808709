# A request that was paid in time was shown as expired during a restore

A model wrote this. **Found by** a tester, a model. The sender saw `unconfirmed`, `expired` and then `paid`.

**Cause.** A reported clock says that all which was accepted before it has been sent. The restored outpost reported its new clock before it had made its tail again.

**Fix.** While it has a tail, it marks its clock as one that completes no period, with the flag that a clock in doubt has. The last release heeds that flag too.

The reader had the same mistake twice more. It took the date of the newest entry for a clock, although the remade entries can arrive one by one, and likewise a watermark less the longest promise. Until the new incarnation's first clock, it now goes by the cut's date alone.

**Tests.** `sim.TestARestoredOutpostReportsNoClockWhileItHasATail` and `restoring.TestNoPeriodIsCompleteUntilAWholeTailHasArrived`.

**Cost.** Periods and expiries wait for the end of the restore, and not only for its closing.
