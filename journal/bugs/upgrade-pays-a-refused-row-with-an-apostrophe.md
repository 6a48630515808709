# An unedited sheet paid a refused row after the upgrade

**Found** by a tester (a model), before release. The previous release refused a row whose remittance was `'2027011500004124`. The same command then paid it, with no `--retry-refused`.

**Cause.** [The fix for rewritten numbers](rewritten-numbers-reach-the-payee.md) drops such an apostrophe, so the row's fingerprint and its atomic batch's key had changed, which passed for an edit. It also dropped the apostrophe from memos, which nothing needs.

**Fix.** A row keeps its details as they were written, and a refusal of either form counts. Memos are left as they are.

**Test.** `payrun.TestADroppedApostropheIsNoEditOfARefusedRow`.

**Cost.** An atomic run with such a number looks up one more key.
