# A replica with a bad disk ignored a peer that had stepped back

A tester, which was a model, showed this on real processes. [move-with-step-back-unguarded.md](move-with-step-back-unguarded.md) has the cause, the fix and the test.
