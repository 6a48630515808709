# A leaver showed dated money as spendable

A tester, a model, saw a retiring outpost report a payment that was dated 300 days ahead as released.

**Cause.** A leaver releases dated credits ahead of their time, only to pay them on with their dates. Reads took that release for a real one.

**Fix.** At a leaver, reads count no release beyond its clock, and no credit is dated as spendable before its own time. Answers to requests still go by the entries, so old logs replay as they ran.

**Test.** `restoring.TestALeaverShowsNoCreditAsReleasedBeforeItsTime`, which fails without the fix. It costs one comparison for each read.
