# A holder could block a return with 1,000 small refunds

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** After 1,000 refunds of 0.01, an operator's return for fraud got `too_many_refunds`.

**Cause.** Refunds and returns shared one limit.

**Fix.** From format 8 on, returns have 1,000 more. Letting only a return of the whole rest pass would fail once the holder has spent some.

**Test.** `holding.TestNoHolderBlocksAReturnWithSmallRefunds`.

**Cost.** A return can read 2,000 records, where it read 1,000.
