# After a restore by the fifth release, numbering still jumped a bank's range

**Found by** a tester, a model, on real processes. The fifth release restored Mars, and lost a bank and the account after its range. After the upgrade the bank got its range again, and a new holder got the lost number.

**Cause.** [The earlier fix](first-restore-reuses-number-past-bank.md) took `LastNumber` as the sign of a restore, and only a restore in format 6 sets that.

**Fix.** From format 6, numbering that any restore has moved stops at a bank's range.

**Test.** The case "in format 5" of `recovery.TestNumberingJumpsOverNoBankAfterARestore` failed before.

**Cost.** At such an outpost, an opening must name its account once numbering has met a bank's range.
