# Reading a position took time that grew with the square of the banks

A model found this as a tester, on real processes, and another model fixed it. With 400 banks of 16 ranges it took 4.3 s, and 16 such reads got a holder's statement turned away.

**Cause.** A read opened a file for each assignment, and hashed all earlier assignments to check it.

**Fix.** Positions now come from [the balances at the cut](position-is-not-the-banks-money.md), so a read needs one such file at most. A running hash gives any file's key in one look-up. The tester's script now measures 0.01 s.

**Test.** `positions.TestAReadKeepsNoFileForEachAssignment`.
