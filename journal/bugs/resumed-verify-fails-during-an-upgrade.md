# `verify --resume` failed a sound history during an upgrade

**Found** by a tester (a model). The second run asked the sixth release for banks' positions, in a history with no bank.

**Cause.** A nil list meant "no bank", and a saved empty list is read back as not nil.

**Fix.** It tests the length.

**Test.** `check.TestAResumedHistoryWithNoBankHasNoPositions`.

**Cost.** None.
