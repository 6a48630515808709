# A remade capture was dated after its hold's expiry (Q33)

A model wrote this. It was a known issue, and **found** on real processes by a tester, a model: after a restore from a last disk, an acknowledged capture was dated 8 to 10 minutes after its hold had expired.

**Cause.** An entry that is made again got the restored clock's date, since peers might have shown earlier periods as complete.

**Fix.** They no longer can, since [no clock is reported while a tail remains](expired-request-is-paid-after-a-restore.md). So from format 8 the entry keeps its date. That is raised only to the stream's last date, to the clock that peers had heard, or to the most by which a stamp may follow a date.

**What is left.** If another outpost was restored too, and the tail is not made in place, it still gets new dates. A credit that it spent may be lost, and no debit may be dated before the later credit that then funds it.

**Test.** `restoring.TestACaptureThatIsMadeAgainStaysBeforeItsHoldsExpiry`.

**Cost.** None.
