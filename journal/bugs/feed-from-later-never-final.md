# A feed that started in the future gave a credit as spendable, and never as final

**Found by** a tester, a model, on real processes, while trying [an earlier fix](feed-since-misses-releases.md), which caused it. A dated credit was released between the feed's first page and its `since`.

**Cause.** The feed gave every release after its first page, but gave a final entry only if it was released after `since`. Away from the payee's home, the first went by the clock and the second by entries that came later.

**Fix.** Both ask the same question. Away from home, a payment within the payee's outpost goes by its release time. With `unreleased`, an earlier credit that may yet be released before `since` is not shown while it waits.

**Test.** `query.TestAFeedThatStartsLaterGivesACreditAsFinalOrNotAtAll` fails without the fix. The scripts of both bugs hold.

**Cost.** A page that gives the release of a credit from before `since` looks up the feed's start once.
