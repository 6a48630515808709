# A bank that was given its lost range again made an outpost reuse a number

**Found by** a tester, a model, on real processes. A restore lost a bank at `100-49999999` and Alice's account, 50000000. Once the bank had its range again, Bob got 50000000, and with it a payment for Alice. The fifth release has this too.

**Cause.** [The draw](first-restore-reuses-number-past-bank.md) keeps clear only of the banks that the copy has. It fell in the lost range, and numbering then jumped to that range's end, as the lost life had.

**Fix.** After a restore in format 6, automatic numbering ends where it meets a bank's range. Skipping a further million would not do: two restored lives would both go on there.

**Test.** `recovery.TestNumberingJumpsOverNoBankAfterARestore` failed before.

**Cost.** Once a bank is given the next automatic number, an operator's openings must name their accounts. With a range as wide as this one that is likely, and with a small one it is rare. Drawing a new place would avoid it, but there was no time to try that.
