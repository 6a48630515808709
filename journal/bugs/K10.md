# A move or a restore of an outpost that is only dark lost all that it accepted in the dark

**Found by** the models that wrote the move, who listed it as a limit.

**Cause.** The move listened only to the links. But a running outpost writes to its vault several times a second, dark or not.

**Fix.** A move refuses if the vault gains anything while it waits, and it now [waits for a dark outpost too](move-takes-running-outpost.md). A restored outpost [halts](waiting-restore-ignores-newer-vault.md), before it sends anything, if its vault has gained since the restore.

**Test.** `cli.TestAMoveRefusesADarkOutpostThatStillWritesToItsVault`, on real processes.

**Cost.** Two more listings of the vault in a move.

**What is left, and why no fix exists.** The operator may discard the vault, or there may be none. A dark outpost and a destroyed one then send the same to every other machine, which is nothing, for any length of time. So a program that moves the second also moves the first.
Never moving would stop finality everywhere for good. Nor can the dark site's payments be merged afterwards: the new site may have spent the same money, and the others have made history final past their stamps. A lease would make the dark site stop first, but it must take payments through a conjunction.
The old site halts when it is heard again, and `backup compare` lists its payments. `sim.TestLimitARestoreOfAnOutpostThatIsOnlyDarkLosesItsPayments` shows the loss.
