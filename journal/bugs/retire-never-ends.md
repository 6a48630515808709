# An outpost whose holders had long names never finished retiring

**Found by** a tester, which was a model. After a short blackout Mars had all of Ceres's entries as final, yet `outpost retire --wait` waited for Mars for ever.

**Cause.** Mars got Ceres's last entry in one piece with the closing payments, whose memos hold the holders' names. The store blanked them all, so Mars never learned that Ceres had left.

**Fix, tests and cost.** See [newcomer-forks-history](newcomer-forks-history.md), which has the same cause.
