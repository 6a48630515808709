# An outpost with a long name never finished joining

**Found by** a tester, which was a model. On an idle network, `outpost add vesta-mining-station --wait` waited for Mars for ever, although the join was final there.

**Cause.** The join travelled alone, and its own memo was over 72 bytes. The store blanked it, so only the sponsor knew of the join.

**Fix, tests and cost.** See [newcomer-forks-history](newcomer-forks-history.md), which has the same cause.
