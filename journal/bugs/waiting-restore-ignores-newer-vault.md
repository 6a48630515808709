# A restored replica went on although its vault had gained payments since

**Found by** a tester, a model, on real processes. Two machines that had been given up came back after the restore, and acknowledged a payment. `status` said to empty their folders, and the restored replica then lost the payment, which the vault had.

**Cause.** A recovering replica followed whatever the vault held, since the operator might have discarded it. Nothing recorded what the restore had seen.

**Fix.** A restore that reads the outpost's vault records where each lineage ended there. If any goes further when the restored outpost first reaches the vault, it halts before it sends anything, and says to restore again. The advice in `status` now keeps the group that serves, and deletes nothing.

**Test.** `sim.TestARestoreHaltsIfItsVaultHasGainedCommandsSince`. The random restores' operator now obeys that alarm, since a frozen leader that wakes can ship one more object.

**Cost.** A new field in the restore command and the vault's part, in format 6. Any gain halts, even one with no payment in it, and costs a second restore.

**Wrong guess.** At first the restore still started if its vault could not be reached. [A tester lost the payment that way](restore-outwaits-newer-vault.md).
