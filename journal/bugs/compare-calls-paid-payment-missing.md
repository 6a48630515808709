# `backup compare` said of a paid payment that it had moved no money

**Found by** a tester, a model, on real processes. A leader was cut off with a payment in its log, and the other replicas paid its retry. After a restore from the first disk, `backup compare` listed the payment, under the id by which it was final.

**Cause.** The two entries differ in their stamps, and the command took all that follows the first difference as unpaid.

**Fix.** It asks the outpost for each listed payment's guard. If an entry beyond the shared ones has its fields and lost its key, the row is `may_be_paid` and names that entry. It can't know more, since the key is gone.

**Test.** The end of `cli.TestScripts/backup`, which failed before. The tester's script holds.

**Cost, and what is left.** One call for each 500 listed payments. Other kinds of entry, and retries after the restore, are not marked: the last line of the listing tells the operator to look in the statement first.
