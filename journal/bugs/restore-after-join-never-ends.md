# A restore from peers never ended after a join

**Found by** a tester, which was a model. Mars stayed at "gathering the entries of vesta", and finality stopped everywhere.

**Cause.** Mars got Vesta's join back in a whole block with long memos, which the store blanked. Vesta's slot stayed vacant there, so Mars dropped the very pieces that its restore waited for.

**Fix, tests and cost.** See [newcomer-forks-history](newcomer-forks-history.md), which has the same cause.
