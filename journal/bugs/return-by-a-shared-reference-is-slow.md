# A return by a reference that a million credits share took 47 s

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** It paged through every match, though it named both accounts. A repeat was as slow.

**Cause.** The index is by reference alone.

**Fix.** If the first page is not the last, the search reads the two accounts' entries in turn, and stops with the one that has fewer. A repeat with an `RtrId` searches nothing. With 300,000 such credits the command took 0.08 s, where it took 1.7 s. That is one run of each, and a million was not tried.

**Test.** `detailing.TestASearchBetweenTwoAccountsPassesOverOthersWithTheReference`.

**Cost.** If both accounts are very busy, the search still pages through the index.
