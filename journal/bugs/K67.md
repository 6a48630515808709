# The benchmarks no longer checked `spendable_by` behind a backlog

**Found by** a model that read the checker's history. The rule `stays-spendable` was eased in 02ef9fa6, after a large run had failed it.

**Cause.** The old rule took `not_found` to mean that a credit could not yet be spent. That was wrong, since an advice clears a credit before its entry arrives. But the excuse left nothing in its place, so behind a backlog any early `spendable_by` passed.

**Fix.** For a quarter of the credits that it times, a benchmark now reads the payee's balance before each look-up. If the entry is not found, and the balance's `cleared_through` lies before the entry's stamp, the credit was still waiting. Its `spendable_by` may then be no earlier.

**Test.** `check.TestACreditThatWasCalledSpendableStaysSo` has a case on each side of the stamp. The large run was not repeated.

**Cost.** A quarter more reads by that part of a benchmark, which times up to 100 credits a second.
