# A move that was repeated as its refusal advised restored from nothing

**Found by** a tester, a model, who tried to break the fixes of [a move's vault](move-to-new-vault-skips-old.md) and [a repeated restore](repeated-restore-ends-kept-tokens.md) on real processes. The second of those brought in the bad advice.

**Cause.** After `--vault NEW`, nothing named the old vault, though NEW was still empty. The refusal of `--keep-tokens` then said to discard the unfinished restore, which was the only copy in sight.

**Fix.** The admin folder remembers the vaults that moves have left, and a later move reads them or demands their discard. The refusal advises a discard only if another copy reaches as far as the one that the restore began with.

**Wrong guess.** The restore at first recorded the ends of every vault that it read. The restored outpost then took its new vault for an emptied one, and waited. The tester's scripts showed that.

**Test.** `cli.TestAMoveThatIsRunAgainReadsTheVaultThatItLeft`. The refusal's other wording has no test.

**Cost.** Once an old vault has been deleted, the next move of that outpost needs `--discard` with its place.
