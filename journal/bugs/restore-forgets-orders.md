# A restore forgets the orders and refusals that no copy has

A limit, which the manual states. **Found by** the models that wrote the restore, who listed it as a limit.

**What fails.** An outpost cancels a key, refuses a payment, freezes an account, revokes a token or cancels a planned conjunction. It then loses its disks before its vault, a backup or another outpost has that.
After the restore both keys can pay, the account is not frozen, and the conjunction is planned again. With `--keep-tokens` the token works again.

**Why no fix exists.** The argument is that for [a payment](K7.md). All that survives is the same as in a history where the order was never given.
To refuse every key or freeze every account after a restore would give wrong answers in that other history. Only tokens can all be ended at little cost, and a restore does that by default.

With a vault, the clients call no cancellation, freeze or revocation done [until the vault has it](K9.md).

**Test.** `sim.TestLimitARestoreForgetsTheOrdersAndRefusalsThatNoCopyHas` shows all five.
