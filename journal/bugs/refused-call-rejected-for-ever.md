# An operator's call with no key, once refused, was rejected for ever

**Found by** a model that reviewed the fix for [late attempts](abandoned-call-undoes-later-change.md).

**How it showed.** A conjunction is refused because the outpost has too many plans, or because it reaches too far ahead. When that has passed, the same call is `rejected` as a repeat that could undo a change.

**Cause.** A call with no key was recorded by its fields even if it was refused. Its repeat then found the plan missing, which looks like one that has been cancelled.

**Fix.** Such a call is recorded only when it is carried out. A key's refusal still stands.

**Test.** `ledger.TestARefusedCallWithNoKeyCanBeMadeAgain`.

**Cost.** With no key, a late attempt of a refused call is judged afresh, as in the third release.
