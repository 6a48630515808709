# A restore dropped the conjunctions that its copy had planned

A tester, a model, restored Mars from a healthy vault. Its planned conjunction was gone without a word, so the blackout stopped finality everywhere.

**Cause.** A restore forgot every plan that was not promised yet, in case it had been cancelled since the copy.

**Fix.** From format 6 it keeps them, as it keeps all else that the copy has.

**Test.** `restoring.TestARestoreKeepsTheConjunctionsThatItsCopyHasPlanned`, which fails without the fix.

**Cost.** A plan whose cancellation no copy has comes back. Unless it is cancelled again, its promise holds that outpost's own payments out of the final history until the planned end. The manual says to check.
