# `verify` took an outpost's word that an account was closed

**Found by** a model, in a review of changed tests. Another wrote this, and the fix.

**Cause.** A closed account shows no daily limit, so `verify` skipped the limit of any account that was shown as closed. An outpost that showed an open account as closed passed.

**Fix.** An account that has had a limit may be shown as closed only if the history, or a later entry, closes it.
A first version also failed a closed account that was shown as open. The simulator shows them so, in order to compare their limits, so that half went.
`check.TestAnOutpostShowsTheNamesAndLimitsOfItsHistory` has the new cases, and the first fails without the fix. A closed account's limit is still not compared, since no call shows it.

**Not changed: the digest.** A wrong high word of a total still shows a step later, and damage to a row that only moves touch is found by a read or the next snapshot.
Both follow from [the linear digest](../one-row.md), which reads no rows. To undo that would put a pass over the rows back into every step. It was not tried.
