# A pain.002 rejected a row that its run had paid

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** A row that was stopped as `record_missing` got `RJCT` and `NARR`.

**Cause.** Every refused row was `RJCT` but for two reasons. Rows of a stopped run, and of a refused atomic batch, were wrong in the same way: their keys are unused.

**Fix.** A row notes whether the ledger has recorded its refusal. Only those, and rows whose reference has been paid otherwise, are `RJCT`. The first sketch used a list of reasons, which can't tell an atomic run's `insufficient_funds` from a row's own.

**Test.** The end of `messages.txtar`.

**Cost.** None.
