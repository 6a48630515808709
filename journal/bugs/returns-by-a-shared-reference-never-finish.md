# A hundred returns from a large payroll never got a report

**Found by:** a model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** With 250,000 wages under one end-to-end id, each attempt was cut off at about the 21st return.

**Cause.** Each return paged through every match before its key was looked up, so a repeat got no further.

**Fix.** The key comes first, and [the search keeps to the two accounts](return-by-a-shared-reference-is-slow.md). All 100 were made by one call, in 6.4 s on a crowded machine.

**Test.** `clearing.TestAReturnKeepsItsAnswerWhateverASearchWouldFind`, `detailing.TestASearchBetweenTwoAccountsPassesOverOthersWithTheReference`. Its script holds as it is, and so does a copy that names both accounts.

**Cost.** None.
