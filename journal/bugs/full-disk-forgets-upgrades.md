# A start on a full disk made a replica forget that its peers were upgraded

A tester, which was a model, showed this on real processes. [move-with-step-back-unguarded.md](move-with-step-back-unguarded.md) has the cause, the fix and the test.
