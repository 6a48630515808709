# The sheet of lost payments left out renamed accounts

**Found by** a model that tested restores.

**How it showed.** Every payment to or from an account that had been renamed since was left out, even with `--same-holder`.

**Cause.** The check for a number that has gone to another holder was older than renaming, and compared names first.

**Fix.** Names are compared only if the account's opening was lost.

**Test.** `cli.TestASheetOfLostPaymentsKnowsRenamedAccountsAndRetriedRows` failed without the fix.

**Cost.** None.
