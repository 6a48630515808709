# After a restore, an automatic account number could be a lost one

Fixed in part. **Found** in the manual, which admitted it, by the model that listed the known bugs. Money for a lost account's holder could reach whoever got its number next.

**Cause.** Numbering went on at [a random place](number-reused-after-total-loss.md) that was clear of only three things: the highest number, where the copy's numbering stood, and each earlier life's first draw. So it could meet:

- the numbers of a lost life whose first draw had not been clear;
- lost numbers that followed any kept account but the highest;
- any of those, once it had run on for a million, or if no draw was clear.

**Fix.** From format 6 a restored outpost makes each earlier life's draws again, from the closings and the accounts that each cut kept. It keeps out of the million numbers after each of those draws, and after each kept account.
It stays within the one clear run that it begins in. At the end of that run, or if no draw is clear, an opening that names no account gets `no_account_numbers`.
An opening in a last disk's tail still gets a number then, since refusing it would lose the payments after it.

| Other idea | Why not |
|---|---|
| Give the nth restore the nth million | Two restores that know nothing of each other would always meet |
| Take the place from the clock | Thirty years leave one number for every 17 seconds, and a file opens thousands a second |
| Refuse chosen numbers above ten million | It ends the first case below, but shuts out every bank that brings its own numbers of eight digits |
| Give no automatic number after a restore | The operator knows no more than the ledger does, and would mostly take the next number, which is the likeliest to be lost |

**Tests.** `recovery.TestNoLifeNumbersWhereAnEarlierOneMayHave`, `TestNoNumberIsGivenNearAnAccountThatWasKept` and `TestNoNumberIsGivenWhereAllMayHaveBeenUsed` failed before. A collision takes a lucky draw, so it was not shown on real processes.

**Cost.** One more field in format 6, and a pass over the accounts for each earlier restore. The numbers last for about 25 restores of one outpost. They are also refused after a restore if chosen numbers lie all over the range.
Our first version judged earlier draws by today's accounts, and lasted for only 13.

## What is left

Two kinds of lost number can still be met, each with a chance of 1 in 56 million: one above ten million that was chosen far from any kept account, and one of a life that no outpost or vault remembers.
Take a history with such an opening and one without. Everything that survives is the same in both, so the restore gives the same number in both, and the lost opening may have had just that one.
`recovery.TestLimitANumberThatNoCopyHintsAtCanBeGivenAgain` shows it.
