# A long favor was loaded although an outpost could not read it

**Found by** a model that tested [the limit of two days](n35-unchecked-favor.md).

**How it showed.** Earth was upgraded while Mars, on the third release, was in a gap. Earth then took a favor of ten days, and Mars dropped the whole plan.

**Cause.** The check went by the statuses that this process had heard, and passed over any outpost that it had not.

**Fix.** It goes by the ledger's common format, which is replicated, and rises only once every outpost has reported.

**Test.** `service.TestALongFavorWaitsForAnOutpostThatHasNotReportedItsRelease` failed before. The script holds. `favor.txtar` and `TestAYearOfPassesSpreadsInProduction` loaded such a plan at once,
and now wait for the reports first. They require the same of it.

**Cost.** A new network takes such a plan only after every outpost has been heard once.
