# Beside a bank's range, a restore gave out a lost number, or none

**Found by** a tester, a model, on real processes, in the first fix of [K12](K12.md). With a bank at `100-49999999`, the lives before and after a restore both gave out 50000000. So did two restored lives in a row.
With two adjoining banks, one restore left no automatic number at all, which was new with that fix.

**Cause.** The draw knew nothing of banks, and numbering jumps over their ranges. Every life that stood in a range went on at its end.

**Fix.** Each range counts as used, with the million numbers after it. A draw inside a range is passed over, and doesn't count against the limit on draws.

**Test.** `recovery.TestNumberingKeepsClearOfBanksAndOfWhatFollowsThem` failed before.

**Cost.** If the banks leave no two million numbers in a row above ten million, an operator's opening must name its account after a restore.
