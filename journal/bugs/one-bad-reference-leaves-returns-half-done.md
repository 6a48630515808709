# A tab in one reference left a message half done, with no report

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** The first return was made, and every run then ended with the advice to run it again.

**Cause.** The search refused a text that the reader had let through. A pacs.008 whose last batch had only payers that the token may not use ended in the same way.

**Fix.** The reader checks references by the ledger's rule. The rows of such a batch are `PDNG`.

**Test.** `clearing.TestAMistakeStopsTheWholeMessage`, `TestAFailedMessageReportsWhatItHasPaid`.

**Cost.** None.
