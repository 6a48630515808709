# A rename left the account nameless at other outposts

**Found by** a tester, which was a model. Mars gave the name as empty, and refused a payment with the right `payee_name`. No alarm was raised, and `verify` passed.

**Cause.** The rename had a long name, or travelled among long memos. The store blanked its memo, which is the name.

**Fix, tests and cost.** See [newcomer-forks-history](newcomer-forks-history.md), which has the same cause.
