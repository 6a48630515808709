# `verify --receipts` seemed to hang on a large sheet's results

**Found by** a model that tested sheets, and gave up after 40 s.

**Cause.** It was not waiting for finality. Each receipt that is not final takes a call, and those were made one at a time.

**Fix.** 32 are made at once. With a peer dark, 100,000 receipts took 11 s in place of 44 s, in one run of each on three cores of a busy host. Over a real network the gain is larger.

**Test.** `audit.TestPendingReceiptsAreLookedUpSideBySide` holds each look-up until eight are on their way, and fails with one at a time. `audit.TestAudit` and `cli.TestScripts/verify` check the verdicts on pending receipts.

**Cost.** None.
