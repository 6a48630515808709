# A bank's closing kept an operator from freezing the account

A tester, a model, suspected this from the code, and another model showed it on real processes. A bank closed an account that had an open hold. The operator's freeze got `account_closed`, so nothing could stop the capture.

**Cause.** A closed account was taken to have nothing left to freeze. But its holds outlive the closing.

**Fix.** Once every outpost has format 6, a closed account can be frozen, just as it can be unfrozen. Its money is still forwarded, and an operator can close it again to name another payee.

**Test.** `managing.TestABanksClosingKeepsNoOperatorFromFreezing` fails without the fix. The model in `TestABankUndoesNothingThatAnOperatorHasSet` and the history's checker had the old rule, and now have the new one.

**Cost.** It is a rule of format 6.
