# `backup compare` called a remade deposit missing

**Found by** a model that tested restores.

**How it showed.** A deposit was remade from a last disk while dates were in doubt. The comparison said that it had moved no money, and must be sent again.

**Cause.** The command had its own copy of the ledger's comparison, which didn't allow for the mark `date_in_doubt`.

**Fix.** The copy is gone. `restoring.Remade` compares with the code that a restore uses.

**Test.** `restoring.TestACopysEntriesAreFoundThoughRemadeWithDatesInDoubt`. The type is new, so the test was seen to fail with the allowance for that mark taken out.

**Cost.** None.
