# After an upgrade and any restore, a final credit could not be spent

A tester, a model, found this while trying [the fix that clears no credit before its stamp](spendable-before-stamp.md). An account spent 50 before its stamp in format 5. The network was upgraded, and a bystander was restored. The account's next credit of 20 became final, but nothing was available.

**Cause.** A closing withdraws what has cleared, and leaves each account the sum that it has spent. The clearing then starts again and makes up that sum. It now stopped at the clock, short of the spent credit, so new credits went to make up the sum. `WithdrawEarly` did the same at a restored outpost.

**Fix.** What has cleared once clears again, whatever the clock says. `State.Reached` already had those entries, in format 5 too.
A restored outpost doesn't know what had cleared. It first clears up to its clock. If an account has then spent more than has cleared, all that the restore summed clears again.

**Without an upgrade.** I guessed that a cover could lie ahead of the clock, under the payee's promise. Two simulated cases held before the fix: a lost credit that was spent on arrival, and one that was spent on an advice. Covers are placed as early as they can be.
By reading, an advice moves the committed clock up to its stamp, and a survivor's never goes back. A restore that sets the clock back could leave a spent credit ahead of it. The rule for restored outposts doesn't ask why a credit is early, so it should mend that too. No test shows it.

**Test.** `sim.TestACreditSpentBeforeItsStampClearsAgainAfterARestore` restores a bystander, the payer and the payee. Each case fails without the fix.

**What is left.** The streams don't say which credits had cleared, so a restored outpost goes by the balances. No money is wrong either way, and both effects end at the credits' stamps.
- If one account needs an early credit, every early credit that the outpost holds then clears, since each stream has one cursor. `sim.TestLimitARestoreClearsEveryEarlyCreditIfOneWasSpent` shows it. Cursors by account were not tried.
- If newer credits have made up the whole spent sum by then, the early credit waits for its stamp again. The account can spend all of its final balance, but that much less than before the restore. `sim.TestLimitARestoreWithdrawsAnEarlyCreditThatNewerOnesMadeUpFor` shows it.

**Cost.** One flag in format 6's state. After a withdrawal, each step reads one more entry of a stream until the clearing has caught up.
