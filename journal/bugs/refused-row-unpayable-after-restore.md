# After a restore, a refused row with a payee's name could never be paid

**Found by** a model that tested the fixes to restores.

**How it showed.** A row was refused for lack of money, and the outpost was restored. After a deposit, `--retry-refused` replayed the refusal for ever,
and an edited row got `key_reused`.

**Cause.** After a restore, a look-up shows a refusal only if no entry that lost its key matches it. It finds such entries by the record's fingerprint, which
covers the payee's name where a guard's does not. So the look-up found nothing, the run sent the same key again, and it never moved on to the next.

**Fix.** From format 4, such a refusal also records the guard's fingerprint, in an annex of its key. The look-up then works as for any other request.

**Wrong guess.** I first meant to have the run step past a replayed refusal. But the dry run and the next run would still not have seen it, and would have disagreed.

**Test.** `ledger.TestARefusalOnASalvagedDiskGivesWayToAPayment/with_a_payee_name` fails without the fix.

**Cost.** One more key record for each refused request that has a payee's name. A refusal from before format 4 has no annex, so its row needs a new reference.
