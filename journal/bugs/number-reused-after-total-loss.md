# After a restore that nobody remembered, an account number went to someone else

**Found** by a tester (a model). Mars was restored, and gave Ada `mars:1000004`. Every outpost was then restored from older backups, and Bob got the same number, and Ada's money.

**Cause.** Numbering jumped by a million for each restore that the outpost knew of. When the first restore was forgotten, the second jumped to the same place. At the
highest number it [didn't jump at all](known-n21-number-given-twice.md).

**Fix.** No count can be trusted, so in format 4 the place is drawn from the new incarnation, which is random. It lies above ten million, and a million clear of the highest
number, of where numbering stood, and of the first draw of every earlier incarnation that is known. Numbering then takes the next unused number from there, and no longer follows the highest.
A place taken from the clock was the other idea, but there is only one number for every 14 seconds of thirty years.

What nobody remembers can't be avoided for certain. Two runs of *m* and *n* accounts overlap with a chance of (*m* + *n*) in 56 million, where it was 1.

**Test.** `TestANumberIsNotGivenAgainAfterARestoreThatNobodyRemembers` failed before. `TestLostAccountsLeaveNoNumberOrTokenToOthers` wanted rising numbers, and now wants them a million apart. The script's other half is [a cursor](cursor-refused-after-second-restore.md).

**Cost.** After a restore, new accounts have eight digits, and each table of accounts may take up to 4 MB more for that outpost. At least a million numbers are left before `no_account_numbers`.
