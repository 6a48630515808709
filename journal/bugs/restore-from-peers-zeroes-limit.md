# A restore from peers turned a lifted limit into a limit of zero

**Found by** a tester, which was a model. No entry was lost, yet the account's next payment was refused with `daily_limit`, and its name was blank.

**Cause.** The outpost's own entries came back among long memos, and the store blanked theirs. A lifting is known only by its memo. So is a withdrawal that settles a cover, which was therefore owed again.

**Fix, tests and cost.** See [newcomer-forks-history](newcomer-forks-history.md), which has the same cause.
